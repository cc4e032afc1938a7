package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// throttledBitrate carries a show's sound, and not its video.
const throttledBitrate = 100_000

// throttlingProxy forwards UDP to a relay. While isThrottled is set, each client receives at most throttledBitrate.
type throttlingProxy struct {
	listener    *net.UDPConn
	isThrottled atomic.Bool
}

func startThrottlingProxy(t *testing.T, target netip.AddrPort) *throttlingProxy {
	listener, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	proxy := &throttlingProxy{listener: listener}
	go proxy.forwardUplink(target)
	return proxy
}

func (p *throttlingProxy) forwardUplink(target netip.AddrPort) {
	upstreams := map[netip.AddrPort]*net.UDPConn{}
	for buffer := make([]byte, 1500); ; {
		size, source, err := p.listener.ReadFromUDPAddrPort(buffer)
		if err != nil {
			break
		}
		if upstreams[source] == nil {
			upstream, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(target))
			if err != nil {
				continue
			}
			upstreams[source] = upstream
			go p.forwardDownlink(upstream, source)
		}
		_, _ = upstreams[source].Write(buffer[:size]) // A failure is a lost packet.
	}
	for _, upstream := range upstreams {
		upstream.Close()
	}
}

func (p *throttlingProxy) forwardDownlink(upstream *net.UDPConn, destination netip.AddrPort) {
	var idleTime time.Time
	for buffer := make([]byte, 1500); ; {
		size, err := upstream.Read(buffer)
		if err != nil {
			return
		}
		if now := time.Now(); !p.isThrottled.Load() || now.After(idleTime) {
			idleTime = now.Add(time.Duration(8*size) * time.Second / throttledBitrate)
			_, _ = p.listener.WriteToUDPAddrPort(buffer[:size], destination)
		}
	}
}

// sumSessions returns the subject's newest session, with the playback totals of all its sessions.
func (c sdkCluster) sumSessions(subject, state string) (sum admin.Session) {
	for index, session := range c.callAdmin("GET", "/v1/sessions?state="+state+"&subject="+subject, nil).Sessions {
		if index == 0 {
			sum = session
			continue
		}
		sum.FirstFrameMillis += session.FirstFrameMillis
		sum.WatchMillis += session.WatchMillis
		sum.StallCount += session.StallCount
		sum.StallMillis += session.StallMillis
	}
	return sum
}

// measureStallsScript measures the stalls on the screen, independently of the player.
const measureStallsScript = `{
	const video = document.querySelector("video");
	Object.assign(window, { frameTime: performance.now(), stallMs: 0 });
	const recordFrame = () => {
		if (performance.now() - frameTime > 500) stallMs += performance.now() - frameTime;
		frameTime = performance.now();
		video.requestVideoFrameCallback(recordFrame);
	};
	recordFrame();
}`

func TestStallsOfThrottledViewersAreFoundBySubject(t *testing.T) {
	var proxy *throttlingProxy
	region := localcluster.Region{Name: localcluster.DefaultRegion, RelayCount: 1, OriginCount: 1, GatewayCount: 1}
	c := sdkCluster{t: t, Cluster: startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{region},
		Configure: func(node *localcluster.Node) {
			if relay := &node.Config.Relay; node.Name == "relay-1" {
				proxy = startThrottlingProxy(t, relay.Listen.AddrPort)
				relay.Advertise = []config.Address{{AddrPort: proxy.listener.LocalAddr().(*net.UDPAddr).AddrPort()}}
			}
		},
	})}
	c.startClient("publish", auth.RolePublisher)
	browserToken, err := c.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: "whep-user"})
	requireNoError(t, err)
	page := openPage(t, gateway.BuildPlayerURL(c.GetGatewayURL(), sdkShow, browserToken))
	waitForMovingVideo(t, page)
	waitUntil(t, func() error {
		if open := c.sumSessions("whep-user", "open"); open.FirstFrameMillis == 0 || open.WatchMillis == 0 {
			return fmt.Errorf("the open session is %+v, expected the player's periodic report", open)
		}
		return nil
	})
	smooth := c.sumSessions("whep-user", "all")
	viewer := c.playAsSubject("sdk-user")

	// Both viewers have just reported, so the show usually ends before their next periodic reports.
	requireNoError(t, page.Run(measureStallsScript))
	proxy.isThrottled.Store(true)
	waitForValue(t, page, "performance.now() - frameTime > 1000", "true")
	waitUntil(t, func() error {
		if freezeTime := viewer.GetStatistics().FreezeTime; freezeTime < time.Second {
			return fmt.Errorf("FreezeTime = %v, expected 1 s", freezeTime)
		}
		return nil
	})
	proxy.isThrottled.Store(false)
	viewer.waitForFrames()
	waitForMovingVideo(t, page)
	screenStallMillis, err := browser.Evaluate[int64](page, "Math.round(stallMs)")
	requireNoError(t, err)
	c.callAdmin(http.MethodPost, "/v1/shows/"+sdkShow+"/end", nil)
	viewer.waitForError(client.ErrShowEnded)

	relay, totalStallMillis := c.GetNode("relay-1"), int64(0)
	records := map[string]admin.Session{}
	for _, kind := range []string{"sdk", "whep"} {
		var line string
		waitUntil(t, func() error { // A record is final once it has been logged.
			for line = range strings.Lines(relay.ReadLogTail(1000)) {
				if strings.Contains(line, "kind="+kind) && strings.Contains(line, "end_reason=show_ended") {
					return nil
				}
			}
			return fmt.Errorf("the relay has not logged the end of the %s session", kind)
		})
		record := c.sumSessions(kind+"-user", "ended")
		records[kind] = record
		t.Logf("%s%+v", line, record)
		requireContains(t, line, "viewer session ended", "subject_hash="+record.SubjectHash)
		if record.Kind != kind || record.FirstFrameMillis == 0 || record.StallCount == 0 {
			t.Errorf("record = %+v, expected kind %s, a first frame and stalls", record, kind)
		}
		totalStallMillis += record.StallMillis
		var lostPacketCount uint64
		var renditions []admin.RenditionUse
		for _, session := range c.callAdmin("GET", "/v1/sessions?state=ended&subject="+kind+"-user", nil).Sessions {
			lostPacketCount += session.LostPacketCount
			renditions = append(renditions, session.Renditions...)
		}
		if lostPacketCount == 0 || len(renditions) == 0 {
			t.Errorf("%s: %d lost packets and renditions %v, expected both", kind, lostPacketCount, renditions)
		}
	}
	statistics, sdk, whep := viewer.GetStatistics(), records["sdk"], records["whep"]
	difference := statistics.FreezeTime - time.Duration(sdk.StallMillis)*time.Millisecond
	if int(sdk.StallCount) != statistics.FreezeCount || difference.Abs() > 10*time.Millisecond {
		t.Errorf("the SDK's record is %+v, expected the freezes of %+v", sdk, statistics)
	}
	if whep.StallMillis < screenStallMillis/2 || whep.WatchMillis-whep.StallMillis < smooth.WatchMillis/2 {
		t.Errorf("the browser's record is %+v, expected about %d ms of stalls", whep, screenStallMillis)
	}
	seconds := float64(totalStallMillis) / 1000
	waitForMetricRange(t, relay, "liverelay_viewer_freeze_seconds_total", seconds-0.01, seconds+0.01)
	if log := relay.ReadLogTail(1000); strings.Contains(log, browserToken) || strings.Contains(log, viewer.token) {
		t.Error("the relay's log has a token")
	}
}
