package cascade

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
)

var hostSeedCount = flag.Uint64("host-seeds", 20, "number of seeds of TestLatestHostPlaysOnceFaultsEnd")

// reconnectingPublisher models `liverelay publish` whose requests for a session's end reason all fail.
type reconnectingPublisher struct {
	host        origin.Host
	relay       *process
	publication *origin.Publication
	frameCount  int
	// The publisher sends nothing before returnTime, and then reconnects.
	returnTime time.Time
	isReplaced bool
}

func (p *process) startReconnectingPublisher(host origin.Host) *reconnectingPublisher {
	return &reconnectingPublisher{host: host, relay: p, publication: p.connectSilently(host)}
}

func (h *reconnectingPublisher) advance(pickRelay func() *process) {
	state := h.publication.State()
	switch {
	case h.isReplaced || time.Now().Before(h.returnTime):
	case !h.returnTime.IsZero() || h.relay.ctx.Err() != nil || state.IsFinal() && state != origin.StateReplaced:
		*h = *pickRelay().startReconnectingPublisher(h.host)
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
	t.Parallel()
	for seed := range *hostSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runRelays(t, 1+int(seed%2), 3, func(r *relayRun) { r.runPublisherFaults(rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func (d *deployment) runPublisherFaults(random *rand.Rand) {
	pickRelay := func() *process { return d.getRelay(random.IntN(d.regionCount), random.IntN(3)) }
	var publishers []*reconnectingPublisher
	addPublisher := func(host origin.Host) *reconnectingPublisher {
		publishers = append(publishers, pickRelay().startReconnectingPublisher(host))
		return publishers[len(publishers)-1]
	}
	runFor := func(duration time.Duration) {
		for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(frameInterval) {
			for _, publisher := range publishers {
				publisher.advance(pickRelay)
			}
		}
	}
	latest := addPublisher(makePublisher(1))
	runFor(time.Second)
	standby := addPublisher(makeStandby(2))
	for step := range byte(12) {
		runFor(time.Duration(200+random.IntN(6000)) * time.Millisecond)
		action := random.IntN(7)
		publisher, relay := pickRandom(random, publishers), pickRelay()
		d.t.Logf("%s: action %d, token %d, %s", formatClock(), action, publisher.host.Identity.TokenHash[0], relay.member.Name)
		switch action {
		case 0:
			latest = addPublisher(makePublisher(3 + step))
		case 1:
			publisher.returnTime = time.Now().Add(time.Duration(1+random.IntN(20)) * time.Second)
		case 2:
			if !publisher.publication.State().IsFinal() {
				publisher.publication.Close()
			}
		case 3:
			d.cutOffProcesses(func(p *process) bool { return p == relay })
		case 4:
			d.cutOffProcesses(matchRegionsBelow(1))
		case 5:
			d.healNetwork()
		case 6:
			d.stopProcesses(relay.sharesAddress)()
		}
	}
	d.healNetwork()
	runFor(40 * time.Second)
	viewers := observers{}
	for _, relay := range d.listProcesses(isRelay) {
		viewers[relay.node] = relay.startObserver(testShow)
	}
	runFor(2 * time.Second)
	viewers.checkPlayback("faults ended", latest.relay.node, time.Second)
	checkState(d.t, "latest publisher", latest.publication, origin.StateActive)
	checkState(d.t, "standby", standby.publication, origin.StateWaiting)
}
