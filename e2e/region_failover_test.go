package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/egress"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// failoverCluster has the clients' region "us", with two gateways, and the survivor "eu", with the voters.
type failoverCluster struct {
	sdkCluster
	// gatewayURLs are those of us, and then that of eu.
	gatewayURLs []string
}

// regionFaults are the roles that stop. The empty role stands for all.
var regionFaults = map[string]config.Role{"region": "", "relays": config.RoleRelay}

func startFailoverCluster(t *testing.T, egressCount int, configure func(*localcluster.Node)) failoverCluster {
	c := failoverCluster{sdkCluster: sdkCluster{t: t, Cluster: newCluster(t, localcluster.Options{Configure: configure, Regions: []localcluster.Region{
		{Name: "eu", RelayCount: 2, GatewayCount: 1, EgressCount: egressCount},
		{Name: "us", RelayCount: 2, GatewayCount: 2, EgressCount: egressCount},
	}})}}
	for _, name := range []string{"us-gateway-1", "us-gateway-2", "eu-gateway-1"} {
		c.gatewayURLs = append(c.gatewayURLs, c.GetNode(name).GetGatewayURL())
	}
	regions := c.GetNode("us-gateway-1").Config.Regions
	regions[0].Gateways, regions[1].Gateways = c.gatewayURLs[2:], c.gatewayURLs[:2]
	requireNoError(t, c.Start(newContext(t)))
	return c
}

// pauseNodes stops the nodes of us that have role. Unlike a crash, that sends no reset and no ICMP error.
func (c failoverCluster) pauseNodes(role config.Role) (resume func()) {
	nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *localcluster.Node) bool {
		return node.Region != "us" || role != "" && node.Role != role
	})
	for _, node := range nodes {
		requireNoError(c.t, node.Pause())
	}
	return func() {
		for _, node := range nodes {
			requireNoError(c.t, node.Resume())
		}
	}
}

// signShortToken returns a publisher's token that has expired when the region dies.
func (c failoverCluster) signShortToken(show, claim, value string) (token string, expiry time.Time) {
	expiry = time.Now().Add(10 * time.Second)
	token, err := c.Signer.SignToken(auth.Claims{
		Show: show, Role: auth.RolePublisher, ExpiresAt: expiry, Additional: map[string]json.RawMessage{claim: json.RawMessage(value)},
	})
	requireNoError(c.t, err)
	return token, expiry
}

// waitForOriginRegion waits until the show, which must have a viewer in eu, comes from an origin in region.
func (c failoverCluster) waitForOriginRegion(show, region string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		var response adminResponse
		body, err := c.GetNode("eu-gateway-1").CallAdmin(c.t.Context(), http.MethodGet, "/v1/shows/"+show, nil)
		if err != nil || json.Unmarshal(body, &response) != nil || !strings.HasPrefix(response.Origin, region) {
			return fmt.Errorf("the show is %s, expected an origin in %s: %w", body, region, err)
		}
		return nil
	})
}

// waitForPreviousSessionToEnd waits until all relays of us answer again, and have dropped the host's earlier session.
func (c failoverCluster) waitForPreviousSessionToEnd(show string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		for _, relay := range c.ListNodes(config.RoleRelay, "us") {
			body, err := relay.CallAdmin(c.t.Context(), http.MethodGet, "/v1/sessions?show="+show, nil)
			if err != nil || strings.Contains(string(body), `"whip"`) {
				return fmt.Errorf("the sessions are %s, expected no host: %w", body, err)
			}
		}
		return nil
	})
	c.waitForOriginRegion(show, "eu")
}

// waitForRecordingUntil waits until the show has one recording that began before startTime and reaches endTime.
func (c failoverCluster) waitForRecordingUntil(show string, startTime, endTime time.Time) (description []byte) {
	c.t.Helper()
	url := c.GetNode("eu-egress-1").GetEgressURL() + "/v1/shows/" + show + "/recordings"
	query := "?token=" + signToken(c.t, c.Cluster, show, auth.RoleViewer)
	waitUntil(c.t, func() error {
		var list egress.RecordingList
		body, err := fetchURL(c.t.Context(), url+query)
		if err != nil || json.Unmarshal(body, &list) != nil || len(list.Recordings) != 1 ||
			list.Recordings[0].StartTime.After(startTime) || list.Recordings[0].EndTime.Before(endTime) {
			return fmt.Errorf("the recordings are %s, expected one from %v to %v: %w", body, startTime, endTime, err)
		}
		description, err = fetchURL(c.t.Context(), url+"/"+list.Recordings[0].ID+query)
		return err
	})
	return description
}

// measureGap waits for 60 more frames, and returns the longest time between two frames since the one at firstIndex.
func measureGap(t *testing.T, listFrames func(media.Track) []*media.Frame, firstIndex int) (gap time.Duration) {
	waitForFrames(t, listFrames, media.FirstVideoTrack, len(listFrames(media.FirstVideoTrack))+60)
	frames := listFrames(media.FirstVideoTrack)[firstIndex:]
	for index, frame := range frames[1:] {
		gap = max(gap, frame.ArrivalTime.Sub(frames[index].ArrivalTime))
	}
	return gap
}

func TestPublishAndIngestSurviveTheirRegion(t *testing.T) {
	t.Parallel()
	testtool.FindProgram(t, "ffmpeg")
	for name, role := range regionFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startFailoverCluster(t, 1, func(node *localcluster.Node) {
				if role == "" { // No server of eu records before the move.
					node.Config.Egress.Regions = []string{node.Region}
				}
			})
			ingest := c.startIngestAt(c.gatewayURLs)
			rtmpToken, _ := c.signShortToken("rtmp", "record", "true")
			ingest.startRTMPHost("rtmp", testPattern, "rtmp?token="+rtmpToken)
			token, expiry := c.signShortToken("command", "record", "true")
			_, readLog := startProcess(t, getBinaryPath("liverelay"),
				append([]string{"publish", "--show", "command", "--token", token, "--kbps", "300"}, formatGatewayFlags(c.gatewayURLs)...)...)
			viewers, frameCounts := map[string]func(media.Track) []*media.Frame{}, map[string]int{}
			for _, show := range []string{"command", "rtmp"} {
				viewers[show] = mediaShow{t, c.Cluster, show}.startViewer()
				c.waitForOriginRegion(show, "us")
				waitForFrames(t, viewers[show], media.FirstVideoTrack, 30)
			}
			for show := range viewers {
				c.waitForRecordingUntil(show, time.Now().Add(time.Hour), time.Time{})
			}
			time.Sleep(time.Until(expiry))

			for show, listFrames := range viewers {
				frameCounts[show] = len(listFrames(media.FirstVideoTrack))
			}
			faultTime, resume := time.Now(), c.pauseNodes(role)
			for show, listFrames := range viewers {
				c.waitForOriginRegion(show, "eu")
				t.Logf("%s: a viewer in eu had no frame for %v", show, measureGap(t, listFrames, frameCounts[show]-1))
			}
			moveTime := time.Now()
			for show := range viewers {
				t.Logf("%s: the recording is %s", show, c.waitForRecordingUntil(show, faultTime, moveTime))
			}

			resume()
			for show, listFrames := range viewers {
				c.waitForPreviousSessionToEnd(show)
				measureGap(t, listFrames, 0)
				c.waitForRecordingUntil(show, faultTime, moveTime)
			}
			if log := string(readLog()) + string(ingest.readLog()); strings.Contains(log, "replaced") || strings.Contains(log, "host disconnected") {
				t.Errorf("a host has lost its show:\n%s", log)
			}
		})
	}
}

// failoverScript starts a camera's Publisher and two players beside the page's own. It takes the gateways and the tokens.
const failoverScript = `(async () => {
	const [{ Publisher }, { Player }] = await Promise.all([import("/assets/publisher.js"), import("/assets/player.js")]);
	const [gateway, show, publisherToken, token] = [%s, %q, %q, %q];
	window.watchFrames = (video) => {
		const times = [], recordFrame = () => (times.push(performance.now()), video.requestVideoFrameCallback(recordFrame));
		video.requestVideoFrameCallback(recordFrame);
		return times;
	};
	window.frameTimes = { "viewer moves": watchFrames(document.querySelector("video")) };
	window.cues = { publisher: [] }, window.players = {}, window.showStates = [];
	const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 320, height: 180 } });
	window.publisher = new Publisher({ gateway, show, token: publisherToken, stream, onCue: ({ id }) => cues.publisher.push(id) });
	publisher.start();
	for (const [name, list] of [["host moves", gateway.slice(-1)], ["both move", gateway]]) {
		const video = Object.assign(document.createElement("video"), { autoplay: true, muted: true });
		video.style = "position: fixed; top: 0; width: 100px";
		document.body.append(video);
		frameTimes[name] = watchFrames(video), cues[name] = [];
		const onCue = ({ id }) => cues[name].push(id), onShowStateChange = (state) => showStates.push(state);
		(players[name] = new Player({ gateway: list, show, token, video, onCue, onShowStateChange })).start();
	}
	window.countFrames = () => Object.values(frameTimes).map(({ length }) => length);
	window.isAt = (client, index) => client.state === "connected" && client.connection?.resource.url.origin === gateway[index];
	window.getHostId = () => publisher.connection.reconnectValue.split(".")[1];
})()`

func TestChromiumViewerAndHostSurviveTheirRegion(t *testing.T) {
	for name, role := range regionFaults {
		t.Run(name, func(t *testing.T) {
			c := startFailoverCluster(t, 0, nil)
			mediaShow{t, c.Cluster, "demo"}.startPublisher("")
			page := openPage(t, gateway.BuildPlayerURL(c.gatewayURLs[0], "demo", signToken(t, c.Cluster, "demo", auth.RoleViewer)))
			waitForMovingVideo(t, page)
			gatewayList, _ := json.Marshal(c.gatewayURLs)
			token, expiry := c.signShortToken(sdkShow, "presentation_delay_ms", "400")
			requireNoError(t, page.Run(fmt.Sprintf(failoverScript, gatewayList, sdkShow, token, signToken(t, c.Cluster, sdkShow, auth.RoleViewer))))
			waitForFramesAndCue := func(id, expectedIDs string) {
				t.Helper()
				requireNoError(t, page.Run("window.counts = countFrames()"))
				waitForValue(t, page, "countFrames().every((count, index) => count > counts[index] + 40)", "true")
				c.requireCueStored(c.GetNode("eu-gateway-1"), id, "0", 600)
				waitForValue(t, page, "[...new Set(Object.values(cues).map(String))].join(' and ')", expectedIDs)
				waitForValue(t, page, "Object.values(players).map((player) => player.presentationDelayMs)", "400,400")
			}
			waitForFramesAndCue("before", "before")
			c.waitForOriginRegion(sdkShow, "us")
			waitForValue(t, page, `players["both move"].isPrepared`, "true")
			time.Sleep(time.Until(expiry))

			requireNoError(t, page.Run("window.hostId = getHostId(), window.faultCounts = countFrames()"))
			resume := c.pauseNodes(role)
			waitForValue(t, page, `[isAt(publisher, 2), isAt(players["both move"], 2), getHostId() === hostId]`, "true,true,true")
			waitForFramesAndCue("after", "before,after")
			gaps, err := browser.Evaluate[string](page, `Object.entries(frameTimes).map(([name, all], index) => {
				const times = all.slice(faultCounts[index] - 1);
				return name + " " + Math.round(Math.max(...times.slice(1).map((time, index) => time - times[index])));
			}).join(", ")`)
			requireNoError(t, err)
			t.Log("the longest freezes in ms:", gaps)
			waitForValue(t, page, `players["both move"].isPrepared`, "true")

			// A busy machine must not cause the reconnections that the region's return must not cause.
			requireNoError(t, page.Run(`window.clients = [publisher, ...Object.values(players)];
				for (const client of clients) client.silenceTimeoutMs *= 1000`))
			waitForValue(t, page, `(window.peers = clients.map((client) => client.state === "connected" && client.peerConnection)).every(Boolean)`, "true")
			resume()
			c.waitForPreviousSessionToEnd(sdkShow)
			waitForFramesAndCue("return", "before,after,return")
			waitForValue(t, page, `[clients.every((client, index) => client.peerConnection === peers[index]), showStates.includes("ended")]`, "true,false")
		})
	}
}
