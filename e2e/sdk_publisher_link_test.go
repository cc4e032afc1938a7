package e2e

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/mobile"
)

var measuresPublisher = flag.Bool("measure-publisher", false, "run TestMeasureSDKPublisher, which only prints figures")

// The silence timeout is 1 s, so a publisher that could not change its address would need another session.
func TestSDKPublisherKeepsItsSessionAtANewAddress(t *testing.T) {
	t.Parallel()
	cluster, uplink := startSellerCluster(t), hostLink{networkNumber: new(atomic.Int64)}
	seller := cluster.startSeller(sellerOptions{gatewayURL: uplink.startGatewayProxy(t, cluster.GetGatewayURL()), maxBitrates: []int{200_000}})
	buyer := cluster.startBuyer()
	buyer.waitForMedia(0)
	for _, isReported := range []bool{true, false} {
		waitUntil(t, func() error { // A pause of a process on a busy machine can end a session too.
			sessionCount := seller.countSessions()
			if uplink.networkNumber.Add(1); isReported {
				seller.notifyNetworkChange()
			}
			if buyer.waitForMedia(0); seller.countSessions() != sessionCount {
				return fmt.Errorf("isReported = %t: the change has cost a session", isReported)
			}
			return nil
		})
	}
}

// startSlowProxy delays each request by the three round trips of TCP, TLS and HTTP.
func startSlowProxy(t *testing.T, targetURL string, roundTripTime time.Duration) string {
	target, err := url.Parse(targetURL)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(3 * roundTripTime)
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// TestMeasureSDKPublisher gives the figures of docs/publishing-sdk.md, as a viewer with the default delay sees them.
func TestMeasureSDKPublisher(t *testing.T) {
	if !*measuresPublisher {
		t.Skip("a measurement that needs idle cores: select it with -measure-publisher after a change of the publisher (journal/phone-publisher.md)")
	}
	const millisecond, phaseDuration = time.Millisecond, 6 * time.Second
	for name, parameters := range map[string]link.Parameters{
		"cell_good": {RTT: 55 * millisecond, Jitter: 10 * millisecond, LossPercent: 1, UpKbps: 3000, BufferBytes: 400_000},
		"cell_weak": {RTT: 110 * millisecond, Jitter: 20 * millisecond, LossPercent: 3, UpKbps: 1000, BufferBytes: 48_000},
	} {
		for api, usesMobile := range map[string]bool{"client": false, "mobile": true} {
			t.Run(name+"/"+api, func(t *testing.T) {
				t.Parallel()
				cluster, uplink := startSellerCluster(t), hostLink{parameters: parameters, networkNumber: new(atomic.Int64)}
				gatewayURL := startSlowProxy(t, uplink.startGatewayProxy(t, cluster.GetGatewayURL()), parameters.RTT)
				buyer, startTime := cluster.startBuyer(), time.Now()
				seller := cluster.startSeller(sellerOptions{usesMobile: usesMobile, gatewayURL: gatewayURL, maxBitrates: []int{250_000, 800_000, 2_000_000}})
				seller.waitForEvent(mobile.PublisherLive)
				figures := fmt.Sprintf("%s: live after %d ms", t.Name(), time.Since(startTime).Milliseconds())
				for _, phase := range []struct {
					name string
					run  func()
				}{
					{"start", func() {}},
					{"steady", func() { time.Sleep(2 * phaseDuration) }},
					{"reported change", func() { uplink.networkNumber.Add(1); seller.notifyNetworkChange() }},
					{"unreported change", func() { uplink.networkNumber.Add(1) }},
					{"origin's death", func() { cluster.GetNode(cluster.waitForOrigin("")).Kill() }},
				} {
					before, phaseTime := buyer.viewer.GetStatistics(), time.Now()
					phase.run()
					time.Sleep(phaseDuration)
					after := buyer.viewer.GetStatistics()
					buyer.mutex.Lock()
					audio, video := buyer.audio.Since(phaseTime.Add(-time.Second)), buyer.video.Since(phaseTime.Add(-time.Second))
					if phase.name == "start" && len(video) > 0 {
						figures += fmt.Sprintf(", first picture after %d ms", video[0].Time.Sub(startTime).Milliseconds())
					}
					buyer.mutex.Unlock()
					figures += fmt.Sprintf("\n%s: gap %d ms in the sound and %d ms in the picture, frozen for %d ms, delay %d ms, %.0f kbit/s, %d sessions",
						phase.name, audio.GetLongestGap().Milliseconds(), video.GetLongestGap().Milliseconds(), (after.FreezeTime - before.FreezeTime).Milliseconds(),
						video.GetDelay(0.5).Milliseconds(), video.CountBits()/time.Since(phaseTime).Seconds()/1000, seller.countSessions())
				}
				t.Log(figures)
			})
		}
	}
}
