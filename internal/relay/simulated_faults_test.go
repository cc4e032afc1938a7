package relay

import (
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/forge"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// simulatedFault acts on a viewer, on its relay or on the store.
type simulatedFault struct {
	name   string
	inject func(*simulatedViewer)
}

// interruptions are the faults that make a viewer recover, without needing a full handshake.
var interruptions = []simulatedFault{
	{"switch_network", func(v *simulatedViewer) { v.dropTraffic(v.drawMilliseconds(0, 1500)); v.switchNetwork(0) }},
	{"switch_with_overlap", func(v *simulatedViewer) { v.switchNetwork(v.drawMilliseconds(100, 2000)) }},
	{"nat_rebind", func(v *simulatedViewer) { v.port++ }},
	{"outage", func(v *simulatedViewer) {
		v.dropTraffic(v.drawMilliseconds(200, 8000))
		v.port += uint16(v.random.IntN(2))
	}},
	{"uplink_outage", func(v *simulatedViewer) { v.extendFault(&v.outageEnds[link.Uplink], v.drawMilliseconds(200, 8000)) }},
	{"app_suspend", func(v *simulatedViewer) { v.extendFault(&v.suspendEnd, v.drawMilliseconds(200, 8000)) }},
	{"udp_block", func(v *simulatedViewer) { v.extendFault(&v.udpBlockEnd, v.drawDowntime()) }},
	{"flap", func(v *simulatedViewer) { v.runFlap(2 + v.random.IntN(4)) }},
	{"lost_reply", func(v *simulatedViewer) {
		v.blockRelay(v.relay, 5*time.Second)
		v.replyGap = v.drawMilliseconds(200, 2000)
	}},
	{"relay_kill", func(v *simulatedViewer) { v.relay.killProcess(v.drawDowntime()) }},
	{"relay_restart", func(v *simulatedViewer) { v.relay.killProcess(v.drawMilliseconds(1, 500)) }},
	{"relay_stop", func(v *simulatedViewer) { v.relay.drainProcess() }},
	{"relay_pause", func(v *simulatedViewer) {
		v.relay.pauseStart = v.GetTime()
		v.extendFault(&v.relay.pauseEnd, v.drawMilliseconds(100, 7000))
	}},
	{"relay_partition", func(v *simulatedViewer) { v.relay.partitionViewers(link.Uplink, link.Downlink) }},
	{"partition_from_viewers", func(v *simulatedViewer) { v.relay.partitionViewers(link.Uplink) }},
	{"partition_to_viewers", func(v *simulatedViewer) { v.relay.partitionViewers(link.Downlink) }},
}

// backgroundFaults matter only together with an interruption, or must have no effect at all.
var backgroundFaults = []simulatedFault{
	{"partition_from_store", func(v *simulatedViewer) { v.IsolateClient(v.pickRelay().index, v.registerFault(v.drawDowntime())) }},
	{"partition_from_relays", func(v *simulatedViewer) { v.extendFault(&v.relay.gossipEnd, v.drawDowntime()) }},
	{"store_partition", (*simulatedViewer).removeQuorum},
	{"store_faults", func(v *simulatedViewer) {
		for range 4 {
			v.ScheduleEvent(v.drawMilliseconds(0, 1000), v.InjectRandomFault)
		}
	}},
	{"clock_step", func(v *simulatedViewer) {
		step := v.drawMilliseconds(1000, 7_200_000)
		v.pickRelay().clockOffset = pickRandom(v.random, step, -step)
	}},
	{"late_datagrams", func(v *simulatedViewer) { v.extendFault(&v.replayEnd, v.drawDowntime()) }},
	{"concurrent_redeem", func(v *simulatedViewer) { v.redeemRepeatedly(0, 2) }},
	{"spent_ticket", func(v *simulatedViewer) { v.redeemRepeatedly(100, 5000) }},
	{"wrong_session_token", func(v *simulatedViewer) { v.sendUnboundRequest(v.tokens[v.index+1], false) }},
	{"missing_session_token", func(v *simulatedViewer) { v.sendUnboundRequest("", false) }},
	{"damaged_request", func(v *simulatedViewer) { v.sendUnboundRequest(v.tokens[v.index], true) }},
}

// longOutage outlasts the relay's memory of a connection in half of the cases.
var longOutage = simulatedFault{"long_outage", func(v *simulatedViewer) { v.dropTraffic(v.drawMilliseconds(26_000, 34_000)) }}

var killWithoutQuorum = simulatedFault{"kill_without_quorum", func(v *simulatedViewer) {
	v.removeQuorum()
	v.relay.killProcess(v.drawDowntime())
}}

func (s *simulation) drawDowntime() time.Duration { return s.drawMilliseconds(2000, 6000) }

func (s *simulation) pickRelay() *simulatedRelay { return pickRandom(s.random, s.relays...) }

// registerFault postpones the liveness check until duration has passed, and returns duration.
func (s *simulation) registerFault(duration time.Duration) time.Duration {
	s.faultEnd = pickLater(s.faultEnd, s.GetTime().Add(duration))
	return duration
}

func (s *simulation) extendFault(end *time.Time, duration time.Duration) {
	*end = pickLater(*end, s.GetTime().Add(s.registerFault(duration)))
}

func (v *simulatedViewer) dropTraffic(duration time.Duration) {
	v.extendFault(&v.outageEnds[link.Uplink], duration)
	v.extendFault(&v.outageEnds[link.Downlink], duration)
}

func (v *simulatedViewer) blockRelay(relay *simulatedRelay, duration time.Duration) {
	v.unreachableEnds[relay] = v.GetTime().Add(v.registerFault(duration))
}

func (v *simulatedViewer) removeQuorum() {
	first, duration := v.random.IntN(store.ReplicaCount), v.registerFault(v.drawDowntime())
	v.IsolateReplica(first, duration)
	v.IsolateReplica((first+1)%store.ReplicaCount, duration)
}

func (v *simulatedViewer) switchNetwork(overlap time.Duration) {
	v.lastLink++
	added := v.lastLink
	v.ScheduleEvent(v.registerFault(overlap), func() { v.firstLink = max(v.firstLink, added) })
	v.ScheduleEvent(v.registerFault(v.drawMilliseconds(10, 100)), func() {
		v.engine.NotifyNetworkChange(v.GetTime(), v.lastLink)
		v.timer.requestRun(v.GetTime())
	})
}

// runFlap alternates between the relays of even and of odd index until the last switch.
func (v *simulatedViewer) runFlap(switchCount int) {
	v.switchNetwork(0)
	if switchCount == 1 {
		v.dropTraffic(0) // Recovery time counts from the end of the last outage.
		return
	}
	interval := v.drawMilliseconds(100, 1000)
	for index := switchCount % 2; index < len(v.relays); index += 2 {
		v.blockRelay(v.relays[index], interval)
	}
	v.ScheduleEvent(interval, func() { v.runFlap(switchCount - 1) })
}

func (r *simulatedRelay) partitionViewers(directions ...link.Direction) {
	duration := r.drawDowntime()
	for _, direction := range directions {
		r.extendFault(&r.partitionEnds[direction], duration)
	}
}

func (r *simulatedRelay) drainProcess() {
	process := r.process
	if process == nil {
		return
	}
	process.group.Admission.StartDrain()
	r.ScheduleEvent(r.registerFault(r.drawMilliseconds(200, 3000)), func() {
		if r.process == process {
			for _, drained := range process.group.Shards() {
				drained.CloseSessions(r.GetTime())
			}
			r.killProcess(r.drawMilliseconds(100, 2000))
		}
	})
}

// sendBadInput delivers datagram from a new address.
func (s *simulation) sendBadInput(relay *simulatedRelay, address netip.Addr, datagram []byte) {
	s.badInputCount++
	relay.receiveDatagram(udpio.Path{Remote: netip.AddrPortFrom(address, s.badInputCount)}, datagram)
}

var (
	// Requests from unboundAddress must be rejected. Those from ticketAddress have a valid ticket.
	unboundAddress = netip.MustParseAddr("198.51.100.1")
	ticketAddress  = netip.MustParseAddr("198.51.100.2")
)

// redeemRepeatedly presents one ticket at every relay, after delays within the given milliseconds.
func (v *simulatedViewer) redeemRepeatedly(minDelay, maxDelay float64) {
	if ticket, ok := v.engine.TakeTicket(); ok {
		for _, relay := range v.relays {
			request := forge.BuildResume(ticket, relay.member.ID, v.tokens[v.index])
			v.ScheduleEvent(v.registerFault(v.drawMilliseconds(minDelay, maxDelay)), func() { v.sendBadInput(relay, ticketAddress, request.Datagram) })
		}
	}
}

func (v *simulatedViewer) sendUnboundRequest(token string, isDamaged bool) {
	state, isConnected := v.engine.ExportSession()
	if !isConnected {
		return
	}
	if v.defect == defectIgnoresToken {
		token = v.tokens[v.index]
	}
	relay, datagram := v.relay, forge.BuildRestart(state, token).Datagram
	if ticket, ok := v.engine.PeekTicket(); ok && v.random.IntN(2) == 0 {
		relay = v.pickRelay()
		datagram = forge.BuildResume(ticket, relay.member.ID, token).Datagram
	}
	// Most of a request is padding, so the offset favours its start.
	offset := v.random.IntN(len(datagram) >> v.random.IntN(6))
	if isDamaged && v.random.IntN(2) == 0 {
		datagram = datagram[:offset]
	} else if isDamaged {
		datagram[offset] ^= 1 << v.random.IntN(8)
	}
	v.audit.counts["unbound requests"]++
	v.sendBadInput(relay, unboundAddress, datagram)
}
