package e2e

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/mobile"
)

const (
	webhookSecret = "a secret of at least 24 bytes"
	readToken     = "a-read-only-admin-token"
	backendToken  = "the-token-of-a-backend"
	maxCueOffset  = 100 * time.Millisecond
)

// eventLog holds the events of one player.
type eventLog struct {
	mutex  sync.Mutex
	events []string
}

func (l *eventLog) addEvent(event string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, event)
}

func (l *eventLog) String() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return strings.Join(l.events, ",")
}

// showRecorder is a mobile.ShowListener.
type showRecorder struct{ states, cues eventLog }

func (r *showRecorder) OnShowStateChange(state string)    { r.states.addEvent(state) }
func (r *showRecorder) OnCue(id, data string, _, _ int64) { r.cues.addEvent(id + "=" + data) }

// webhookReceiver verifies signatures and that repetitions are equal, and fails the first attempt of each event.
type webhookReceiver struct {
	t               *testing.T
	mutex           sync.Mutex
	isDown          atomic.Bool
	attemptedTypes  eventLog
	bodiesByID      map[string]string
	typesBySequence map[uint64]string
}

func (r *webhookReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	id := request.Header.Get("Webhook-Id")
	mac := hmac.New(sha256.New, []byte(webhookSecret))
	mac.Write([]byte(id + "." + request.Header.Get("Webhook-Timestamp") + "." + string(body)))
	isSigned := request.Header.Get("Webhook-Signature") == "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))
	var event struct {
		Type string
		Data struct {
			Show     string
			Sequence uint64
		}
	}
	if err := json.Unmarshal(body, &event); err != nil || !isSigned || event.Data.Show != sdkShow {
		r.t.Errorf("invalid webhook %s with headers %v", body, request.Header)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.attemptedTypes.addEvent(event.Type)
	previousBody, isRepeated := r.bodiesByID[id]
	r.bodiesByID[id] = string(body)
	if isRepeated && previousBody != string(body) {
		r.t.Errorf("webhook %s was repeated as %s", previousBody, body)
	}
	if !isRepeated || r.isDown.Load() {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	r.typesBySequence[event.Data.Sequence] = event.Type
}

func (r *webhookReceiver) String() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var types []string
	for _, sequence := range slices.Sorted(maps.Keys(r.typesBySequence)) {
		types = append(types, r.typesBySequence[sequence])
	}
	return strings.Join(types, ",")
}

type textSource func() string

func (s textSource) String() string { return s() }

func watchExpression(page *browser.Page, expression string) textSource {
	return func() string {
		text, err := browser.Evaluate[string](page, "String("+expression+")")
		if err != nil {
			return err.Error()
		}
		return text
	}
}

// openShopPage opens an empty page on another origin than the gateway's.
func openShopPage(t *testing.T) *browser.Page {
	shop := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "<!doctype html><body></body>")
	}))
	t.Cleanup(shop.Close)
	return openPage(t, shop.URL)
}

func waitForPattern(t *testing.T, pattern string, values ...fmt.Stringer) {
	t.Helper()
	expression := regexp.MustCompile("^(" + pattern + ")$")
	waitUntil(t, func() error {
		for index, value := range values {
			if text := value.String(); !expression.MatchString(text) {
				return fmt.Errorf("value %d is %q, expected %s", index, text, expression)
			}
		}
		return nil
	})
}

// startShoppingCluster starts the hosts' region, and a second region for a remote viewer and backend.
// That has no voter, unless there are further regions.
func startShoppingCluster(t *testing.T, further ...localcluster.Region) (sdkCluster, *webhookReceiver) {
	cluster, webhooks := newShoppingCluster(t, further...)
	requireNoError(t, cluster.Start(newContext(t)))
	return cluster, webhooks
}

func newShoppingCluster(t *testing.T, further ...localcluster.Region) (sdkCluster, *webhookReceiver) {
	webhooks := &webhookReceiver{t: t, bodiesByID: map[string]string{}, typesBySequence: map[uint64]string{}}
	backend := httptest.NewServer(webhooks)
	t.Cleanup(backend.Close)
	writeSecret := func(text string) string {
		path := filepath.Join(t.TempDir(), "secret")
		requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	secretPath := writeSecret("whsec_" + base64.StdEncoding.EncodeToString([]byte(webhookSecret)))
	readTokenPath, backendTokenPath := writeSecret(readToken), writeSecret(backendToken)
	return sdkCluster{newCluster(t, localcluster.Options{
		Regions: append([]localcluster.Region{
			{Name: "eu", RelayCount: 1, OriginCount: 2, GatewayCount: 2},
			{Name: "us", RelayCount: 1, GatewayCount: 1},
		}, further...),
		Configure: func(node *localcluster.Node) {
			node.Config.Admin.ReadTokenFile, node.Config.Admin.BackendTokenFile = readTokenPath, backendTokenPath
			node.Config.Gateway.WebhookURL = backend.URL
			node.Config.Gateway.WebhookSecretFile = secretPath
		},
	}), t}, webhooks
}

// recordSDKShow also checks that each cue fires at the first frame whose bytes contain its ID.
func (c sdkCluster) recordSDKShow() (*client.Viewer, *showRecorder) {
	recorder := &showRecorder{}
	var frames []client.Frame
	viewer, err := client.New(client.Options{
		Bootstrap:         c.fetchBootstrap(),
		Region:            c.getFirstRegion(),
		Show:              sdkShow,
		Token:             signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer),
		OnShowStateChange: func(state client.ShowState) { recorder.OnShowStateChange(string(state)) },
		OnVideo: func(frame client.VideoFrame) {
			frame.Data = bytes.Clone(frame.Data)
			frames = append(frames, frame.Frame)
		},
		OnCue: func(cue client.Cue) {
			hasID := func(frame client.Frame) bool { return bytes.Contains(frame.Data, []byte(`"`+cue.ID+`"`)) }
			offset := frames[len(frames)-1].CaptureTime.Sub(frames[slices.IndexFunc(frames, hasID)].CaptureTime)
			if offset > maxCueOffset {
				recorder.cues.addEvent(fmt.Sprint("late by ", offset))
			}
			recorder.OnCue(cue.ID, string(cue.Data), 0, 0)
		},
	})
	requireNoError(c.t, err)
	go func() { _ = viewer.Run(c.t.Context()) }() // A failure shows as a missing state.
	return viewer, recorder
}

// showScript starts a player that posts an offer, and one that has a pass. When a cue fires, it records the media time
// from the cue's frame to the last two frames on screen. A busy machine may drop the frames between those.
const showScript = `(async () => {
	const gateway = %q, show = %q, token = %q;
	const { Player } = await import(gateway + "/assets/player.js");
	window.logs = [];
	window.startPlayer = async (usesPass) => {
		const log = { states: [], cues: [], offsetsMs: [] }, timestamps = [];
		logs.push(log);
		const video = Object.assign(document.createElement("video"), { autoplay: true, muted: true });
		video.style.width = "160px";
		document.body.prepend(video);
		video.requestVideoFrameCallback(function recordFrame(_now, { rtpTimestamp }) {
			timestamps.push(rtpTimestamp);
			video.requestVideoFrameCallback(recordFrame);
		});
		const onCue = ({ id, data, rtpTimestamp }) => {
			const [previousMs, currentMs] = timestamps.slice(-2).map((other) => ((other - rtpTimestamp) | 0) / 90);
			log.offsetsMs.push([previousMs, currentMs]);
			log.cues.push(id + "=" + JSON.stringify(data));
		};
		const onShowStateChange = (state) => log.states.push(state);
		const player = new Player({ gateway, show, token, video, onCue, onShowStateChange });
		if (usesPass) await player.prepare();
		player.start();
	};
	await startPlayer(false);
	await startPlayer(true);
})()`

func TestShoppingShowFromStartToEnd(t *testing.T) {
	cluster, webhooks := startShoppingCluster(t)
	ingest := cluster.startIngest()
	remoteGateway := cluster.GetNode("us-gateway-1")
	postCue := func(id string, price int) {
		waitUntil(t, func() error {
			request := map[string]any{"id": id, "data": fmt.Sprint(price, "€")}
			_, err := remoteGateway.CallAdmin(newContext(t), http.MethodPost, sdkShowPath+"/cues", request)
			return err
		})
	}
	viewer, sdk := cluster.recordSDKShow()
	token := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	page := openShopPage(t)
	requireNoError(t, page.Run(fmt.Sprintf(showScript, cluster.GetGatewayURL(), sdkShow, token)))
	states := []fmt.Stringer{&sdk.states}
	cues := []fmt.Stringer{&sdk.cues}
	for _, log := range []string{"logs[0]", "logs[1]"} {
		states = append(states, watchExpression(page, log+".states"))
		cues = append(cues, watchExpression(page, log+".cues"))
	}
	waitForPattern(t, "not_started", states...)

	streamKey := sdkShow + "?token=" + signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher)
	ingest.startRTMPHost("rtmp", testPattern, streamKey)
	// A busy machine can stall the encoder for 2 s, which viewers see as host_reconnecting.
	const livePattern = "not_started,live(,host_reconnecting,live)*"
	waitForPattern(t, livePattern, states...)
	waitForPattern(t, "show.live", webhooks)
	postCue("hat", 5)
	postCue("hat", 5)
	waitForPattern(t, `hat="5€"`, cues...)

	// The SDK viewer is away during two cues and the origin's death.
	viewer.Pause()
	postCue("bag", 6)
	postCue("cup", 7)
	const earlierCues = `hat="5€",bag="6€",cup="7€"`
	waitForPattern(t, earlierCues, cues[1:]...)
	var show adminResponse
	body, err := cluster.GetNode("eu-gateway-1").CallAdmin(newContext(t), http.MethodGet, sdkShowPath, nil)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(body, &show))
	cluster.GetNode(show.Origin).Kill()
	// The backend hears of the loss only if the ingest server needs over 5 s to reconnect.
	const recoveryPattern = "show.live(,show.host_reconnecting,show.live)?"
	waitUntil(t, func() error {
		var current adminResponse
		body, err := cluster.GetNode("eu-gateway-1").CallAdmin(newContext(t), http.MethodGet, sdkShowPath, nil)
		if err != nil || json.Unmarshal(body, &current) != nil || current.Origin == "" || current.Origin == show.Origin {
			return errors.Join(fmt.Errorf("show = %s, expected a new origin", body), err)
		}
		return nil
	})
	waitForPattern(t, recoveryPattern, webhooks)
	viewer.Resume()
	waitForPattern(t, earlierCues, cues...)

	lateJoiner := &showRecorder{}
	options := &mobile.Options{
		Bootstrap: string(cluster.fetchBootstrap()), Region: "us", Show: sdkShow, Token: token,
		ShowListener: lateJoiner,
	}
	player, err := mobile.StartPlayer(options, &mobileApp{})
	requireNoError(t, err)
	defer player.Stop()
	requireNoError(t, page.Run("startPlayer(true)"))
	lateCues := []fmt.Stringer{&lateJoiner.cues, watchExpression(page, "logs[2].cues")}
	waitForPattern(t, earlierCues, lateCues...)
	postCue("sale", 8)
	waitForPattern(t, earlierCues+`,sale="8€"`, cues...)
	waitForPattern(t, earlierCues+`,sale="8€"`, lateCues...)
	offsets, err := browser.Evaluate[[][2]float64](page, "logs.map((log) => log.offsetsMs.at(-1))")
	requireNoError(t, err)
	t.Logf("ms from the cue's frame to Chromium's previous and current frame: %v; states: %v", offsets, states)
	for _, offsetMs := range offsets {
		if limitMs := float64(maxCueOffset.Milliseconds()); offsetMs[0] > limitMs || offsetMs[1] < -limitMs {
			t.Errorf("the cue fired between the frames at %v ms, expected within %s", offsetMs, maxCueOffset)
		}
	}

	showURL := remoteGateway.GetAdminURL() + sdkShowPath
	requireResponse(t, http.StatusForbidden, http.MethodPost, showURL+"/end", readToken, "")
	audience := textSource(func() string {
		_, text := requireResponse(t, http.StatusOK, http.MethodGet, showURL+"/audience", readToken, "")
		return text
	})
	waitForPattern(t, `{"viewer_count":5,"is_complete":true,"state":"live",.*"us":{"viewer_count":1,.*\n`, audience)
	_, err = remoteGateway.CallAdmin(newContext(t), http.MethodPost, sdkShowPath+"/end", nil)
	requireNoError(t, err)
	waitForPattern(t, livePattern+",ended", states...)
	waitForPattern(t, "live(,host_reconnecting,live)*,ended", &lateJoiner.states)
	requireNoError(t, page.Run("startPlayer(false)"))
	waitForPattern(t, "ended", watchExpression(page, "logs[3].states"))
	waitForPattern(t, recoveryPattern+",show.ended", webhooks)
	waitForPattern(t, earlierCues+`,sale="8€"`, cues...)
}

func TestPlayerPlaysIfThePageForbidsTheCueWorker(t *testing.T) {
	show := startMediaShow(t)
	show.startFFmpeg(ffmpegDefaults)
	shop := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Security-Policy", "worker-src 'self'")
		_, _ = io.WriteString(writer, "<!doctype html><video autoplay muted></video>")
	}))
	t.Cleanup(shop.Close)
	page := openPage(t, shop.URL)
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const gateway = %q;
		const { Player } = await import(gateway + "/assets/player.js");
		window.events = [];
		console.warn = () => events.push("warning");
		const video = document.querySelector("video"), onFirstFrame = () => events.push("frame");
		new Player({ gateway, show: %q, token: %q, video, onFirstFrame, onCue() {} }).start();
	})()`, show.cluster.GetGatewayURL(), show.name, signToken(t, show.cluster, show.name, auth.RoleViewer))))
	waitForValue(t, page, "events", "warning,frame")
}
