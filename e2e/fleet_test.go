package e2e

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

var (
	fleetShapes        = flag.String("fleet", "", "fleets for TestFleet as REGIONSxRELAYS, such as 1x10,1x50,1x150,10x15")
	fleetPhaseDuration = flag.Duration("fleet-phase", 15*time.Second, "duration of each phase of TestFleet")
)

// TestFleet reports what the control plane costs each real relay process as the fleet grows.
func TestFleet(t *testing.T) {
	if *fleetShapes == "" {
		t.Skip("a measurement that needs idle cores: select it with -fleet after a change of gossip (journal/cascade.md)")
	}
	for shape := range strings.SplitSeq(*fleetShapes, ",") {
		var regionCount, relayCount int
		if _, err := fmt.Sscanf(shape, "%dx%d", &regionCount, &relayCount); err != nil || regionCount < 1 || relayCount < 4 {
			t.Fatalf("-fleet has %q, expected REGIONSxRELAYS with at least 4 relays", shape)
		}
		t.Run(shape, func(t *testing.T) { measureFleet(t, regionCount, relayCount) })
	}
}

func measureFleet(t *testing.T, regionCount, relayCount int) {
	regions := make([]localcluster.Region, regionCount)
	for index := range regions {
		regions[index] = localcluster.Region{Name: fmt.Sprint("region", index+1), RelayCount: relayCount, GatewayCount: 1}
	}
	regions[0].OriginCount = 1
	startTime := time.Now()
	c := startTreeCluster(t, min(cascade.DefaultFanOut, relayCount/2), regions...)
	t.Logf("all nodes ready and known to each other after %v, on %d cores", time.Since(startTime).Round(100*time.Millisecond), runtime.NumCPU())
	c.measurePhase("idle", func() { time.Sleep(*fleetPhaseDuration) })

	c.startHost("host", "")
	c.startViewers()
	c.waitForPlayback("host")
	c.measurePhase("one show, one join/s per relay", c.churnViewers)
	c.checkContinuity("one show")

	root := c.killRoot(regions[regionCount-1].Name)
	killTime := time.Now()
	c.checkContinuity("root killed")
	for _, relay := range c.ListNodes(config.RoleRelay, root.Region) {
		if relay != root {
			requireNoError(t, relay.WaitForMetric(newContext(t), "liverelay_member_departures_total", 1))
		}
	}
	t.Logf("all relays removed the dead one after %v", time.Since(killTime).Round(100*time.Millisecond))

	c.measurePhase("the same with 4 busy threads per core", func() {
		defer saturateCPUs(4 * runtime.NumCPU())()
		c.churnViewers()
	})
	t.Logf("under CPU load: longest gap between rendered frames %v", c.waitForPlayback("host").longestGap.Round(time.Millisecond))
}

// churnViewers changes every relay's viewer count twice a second, which keeps load gossip at its maximum.
func (c *treeCluster) churnViewers() {
	ticks := time.Tick(time.Second / time.Duration(len(c.viewers)))
	for deadline := time.Now().Add(*fleetPhaseDuration); time.Now().Before(deadline); {
		for relay := range c.viewers {
			<-ticks
			ctx, cancel := context.WithCancel(c.t.Context())
			time.AfterFunc(500*time.Millisecond, cancel)
			c.startViewer(ctx, relay)
		}
	}
}

func saturateCPUs(threadCount int) (stop func()) {
	previousLimit := runtime.GOMAXPROCS(threadCount + runtime.NumCPU())
	var isStopped atomic.Bool
	for range threadCount {
		go func() {
			for !isStopped.Load() {
			}
		}()
	}
	return func() {
		isStopped.Store(true)
		runtime.GOMAXPROCS(previousLimit)
	}
}

// measurePhase logs the means over the serving relays. No node fails during run, so any departure is false.
func (c *treeCluster) measurePhase(phase string, run func()) {
	names := [...]string{
		"liverelay_gossip_sent_packets_total", "liverelay_gossip_sent_bytes_total", "process_cpu_seconds_total",
		"process_resident_memory_bytes", "liverelay_upstream_links_opened_total", "liverelay_member_departures_total",
	}
	relays := c.listServingRelays()
	// One scrape per relay, because a scrape costs the relay CPU time.
	fetchMeans := func() (means [len(names)]float64, startTime time.Time) {
		startTime = time.Now()
		for _, relay := range relays {
			body, err := relay.CallAdmin(c.t.Context(), http.MethodGet, "/metrics", nil)
			requireNoError(c.t, err)
			for index, name := range names {
				var value float64
				_, rest, _ := strings.Cut(string(body), "\n"+name+" ")
				_, err := fmt.Sscan(rest, &value)
				requireNoError(c.t, err)
				means[index] += value / float64(len(relays))
			}
		}
		return means, startTime
	}
	before, startTime := fetchMeans()
	run()
	after, endTime := fetchMeans()
	getIncrease := func(index int) float64 { return after[index] - before[index] }
	getRate := func(index int) float64 { return getIncrease(index) / endTime.Sub(startTime).Seconds() }
	c.t.Logf("%s: per relay %.1f gossip packets/s, %.2f kB/s, %.2f%% of a core, %.0f MB, %.2f new upstream links, %.2f false failure detections",
		phase, getRate(0), getRate(1)/1e3, 100*getRate(2), after[3]/1e6, getIncrease(4), getIncrease(5))
}

func (c *treeCluster) listServingRelays() []*localcluster.Node {
	return slices.DeleteFunc(c.ListNodes(config.RoleRelay, ""), func(relay *localcluster.Node) bool {
		return relay.Config.Relay.OriginOnly || !relay.IsRunning()
	})
}
