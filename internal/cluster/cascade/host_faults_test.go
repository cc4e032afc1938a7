package cascade

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
)

var hostSeedCount = flag.Uint64("host-seeds", 20, "number of seeds of TestLatestHostPlaysOnceFaultsEnd")

// reconnectingHost models `liverelay publish` whose requests for a session's end reason all fail.
type reconnectingHost struct {
	first       origin.Host
	relay       *node
	publication *origin.Publication
	frameCount  int
	// The host sends nothing before returnTime, and then reconnects.
	returnTime time.Time
	isReplaced bool
}

func (h *reconnectingHost) advance(pickRelay func() *node) {
	state := h.publication.State()
	switch {
	case h.isReplaced || time.Now().Before(h.returnTime):
	case !h.returnTime.IsZero() || h.relay.ctx.Err() != nil || state.IsFinal() && state != origin.StateReplaced:
		h.relay, h.frameCount, h.returnTime = pickRelay(), 0, time.Time{}
		h.publication = h.relay.AddHost(testShow, makeReconnection(h.first))
	case state == origin.StateReplaced:
		h.isReplaced = true
	default:
		h.publication.AppendFrame(&media.Frame{
			Track: media.FirstVideoTrack, Keyframe: h.frameCount%gopFrameCount == 0, Data: []byte(h.relay.member.Name),
			CaptureTime: time.Now().UnixMicro(),
		})
		h.frameCount++
	}
}

func TestLatestHostPlaysOnceFaultsEnd(t *testing.T) {
	for seed := range *hostSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runFleet(t, 3, []int{3, 3}[:1+seed%2], func(t *testing.T, f *fleet) {
				runHostFaults(t, f, rand.New(rand.NewPCG(seed, 0)))
			})
		})
	}
}

func runHostFaults(t *testing.T, f *fleet, random *rand.Rand) {
	pickRelay := func() *node { return f.regions[random.IntN(len(f.regions))][random.IntN(3)] }
	var hosts []*reconnectingHost
	addHost := func(host origin.Host) *reconnectingHost {
		relay := pickRelay()
		hosts = append(hosts, &reconnectingHost{first: host, relay: relay, publication: relay.AddHost(testShow, host)})
		return hosts[len(hosts)-1]
	}
	runFor := func(duration time.Duration) {
		for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(frameInterval) {
			for _, host := range hosts {
				host.advance(pickRelay)
			}
		}
	}
	latest := addHost(makeHost(1))
	runFor(time.Second)
	standby := addHost(makeStandby(2))
	for step := range byte(12) {
		runFor(time.Duration(200+random.IntN(6000)) * time.Millisecond)
		action := random.IntN(7)
		t.Logf("%s: action %d", time.Now().Format("04:05.000"), action)
		switch host, relay := hosts[random.IntN(len(hosts))], pickRelay(); action {
		case 0:
			latest = addHost(makeHost(3 + step))
		case 1:
			host.returnTime = time.Now().Add(time.Duration(1+random.IntN(20)) * time.Second)
		case 2:
			if !host.publication.State().IsFinal() {
				host.publication.Close()
			}
		case 3:
			f.isBlocked.Store(new(func(a, b *node) bool { return a == relay && b != relay }))
		case 4:
			f.isBlocked.Store(new(func(a, b *node) bool { return a.member.Region != b.member.Region }))
		case 5:
			f.isBlocked.Store(nil)
		case 6:
			relay.kill()
			for _, region := range f.regions {
				if index := slices.Index(region, relay); index >= 0 {
					region[index] = f.startNode(relay.member, relay.GetSnapshot())
				}
			}
		}
	}
	f.isBlocked.Store(nil)
	runFor(40 * time.Second)
	viewers := startObservers(slices.Concat(f.regions...)...)
	runFor(2 * time.Second)
	viewers.checkPlayback("faults ended", latest.relay, time.Second)
	checkState(t, "latest host", latest.publication, origin.StateActive)
	checkState(t, "standby", standby.publication, origin.StateWaiting)
}
