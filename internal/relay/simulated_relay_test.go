package relay

import (
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	simulatedShardCount = 2
	// socketQueueLength is the number of datagrams that a paused shard's socket keeps.
	socketQueueLength = 256
)

// simulatedRelay is one node across its restarts, and that node's membership list and store client.
// Its membership never changes, as if gossip were always stale, and it gets each frame directly.
type simulatedRelay struct {
	*simulation
	index  int
	member membership.Member

	process  *Relay // Nil while the process is down.
	registry *prometheus.Registry
	stream   *media.Stream
	handlers map[byte]func([]byte)

	clockOffset                     time.Duration
	pauseStart, pauseEnd, gossipEnd time.Time
	downtimeEnd, isolationEnd       time.Time
	accessUnknownEnd                time.Time
	partitionEnds                   [2]time.Time // By link.Direction.
	// isolationDetectionTime is zero unless the relay knows that it is isolated.
	isolationDetectionTime time.Time
}

func (s *simulation) addRelay() {
	index := len(s.relays)
	name, address := fmt.Sprint("relay-", index), netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 443)
	s.relays = append(s.relays, &simulatedRelay{simulation: s, index: index, member: membership.Member{
		Name: name, ID: ids.DeriveRelayID(name), Role: membership.RoleRelay, Capacity: s.capacity, MediaAddresses: []netip.AddrPort{address},
	}})
}

func (s *simulation) findRelay(address netip.AddrPort) *simulatedRelay {
	return s.relays[address.Addr().As4()[3]]
}

func (r *simulatedRelay) startProcess() {
	logger := slog.New(slog.DiscardHandler)
	r.handlers = map[byte]func([]byte){}
	r.registry = prometheus.NewRegistry()
	r.process = must(newWithoutShards(Options{
		SessionLifetime: r.sessionLifetime, TicketLifetime: r.ticketLifetime, Keyring: r.deployment.Keyring, Tokens: r.deployment.Verifier,
		Store: r, Members: r, Cascade: cascade.NewManagerWithoutParents(cascade.Options{Members: r, Registry: registrytest.UnreachableClient{}, Logger: logger, GetRegionTime: r.getWallTime}), Logger: logger,
		Registerer:      r.registry,
		CanCheckAccess:  r.canCheckAccess,
		GetAccessStatus: r.getAccessStatus,
		GetWallTime:     r.getWallTime,
	}, simulatedShardCount))
	for range simulatedShardCount {
		socket := &simulatedSocket{relay: r, process: r.process}
		socket.shard = r.process.addShard(r.GetTime(), socket)
		socket.timer = wakeTimer{simulation: r.simulation, run: socket.runStep}
	}
	r.stream = r.process.group.Cascade.Acquire(testShow).Stream
	r.stream.SetSettings(shows.Settings{PresentationDelayMillis: int(r.presentationDelay.Milliseconds())})
	r.updateIsolation()
}

// killProcess stops the process without any message, and starts another after downtime.
func (r *simulatedRelay) killProcess(downtime time.Duration) {
	if r.process != nil {
		r.audit.recordKill(r)
		r.process = nil
		r.extendFault(&r.downtimeEnd, downtime)
		r.ScheduleEvent(downtime, r.startProcess)
	}
}

// receiveDatagram picks the shard by source port, as a kernel without the steering program does.
func (r *simulatedRelay) receiveDatagram(path udpio.Path, data []byte) {
	if r.process != nil {
		socket := r.process.group.Shards()[path.Remote.Port()%simulatedShardCount].Conn().(*simulatedSocket)
		if len(socket.inbox) < socketQueueLength {
			r.audit.recordRelayInput(r, path, data)
			socket.Deliver(udpio.Datagram{Path: path, Data: data})
		}
	}
}

func (r *simulatedRelay) GetSelf() membership.Member                    { return r.member }
func (r *simulatedRelay) UpdateSelf(func(*membership.Member))           {}
func (r *simulatedRelay) GetSnapshot() *membership.Snapshot             { return r.snapshot }
func (r *simulatedRelay) HandleMessages(kind byte, handle func([]byte)) { r.handlers[kind] = handle }

// SendMessage drops the cascade's messages, whose handlers read the real clock.
func (r *simulatedRelay) SendMessage(to ids.RelayID, kind byte, payload []byte) {
	isReport := kind == membership.KindEpochReport && r.defect != defectDropsEpochReports
	isLiveness := kind == membership.KindLivenessQuery || kind == membership.KindLivenessReply
	if kind != membership.KindEpochStarted && !isReport && !isLiveness {
		return
	}
	for _, receiver := range r.relays {
		if receiver.member.ID == to && r.hasPassed(r.gossipEnd) && r.hasPassed(receiver.gossipEnd) {
			delay := time.Millisecond
			if isLiveness {
				delay = max(delay, receiver.pauseEnd.Sub(r.GetTime()))
			}
			r.ScheduleEvent(delay, func() {
				if receiver.process != nil {
					receiver.handlers[kind](payload)
				}
			})
		}
	}
}

func (r *simulatedRelay) Issue(request store.IssueRequest, done func(uint64, error)) {
	r.Simulated.Issue(r.index, request, func(generation uint64, err error) {
		if err == nil {
			r.audit.storedWindows[storedWindow{request.Session, request.ThroughEpoch, request.Expiry.Unix(), generation}] = true
		}
		done(generation, r.defect.alterStoreError(defectIgnoresFailedIssue, store.ErrNoQuorum, err))
	})
}

func (r *simulatedRelay) Redeem(request store.RedeemRequest, done func(error)) {
	r.Simulated.Redeem(r.index, request, func(err error) {
		if err == nil {
			r.audit.storedWindows[storedWindow{request.Session, request.ThroughEpoch, request.Expiry.Unix(), request.Generation}] = true
			r.audit.redeemers[sessionEpoch{request.Session, request.Epoch}] = r
		}
		err = r.defect.alterStoreError(defectIgnoresSpent, store.ErrSpent, err)
		done(r.defect.alterStoreError(defectIgnoresNoQuorum, store.ErrNoQuorum, err))
	})
}

// simulatedSocket drives one shard in place of Shard.Run.
type simulatedSocket struct {
	relay   *simulatedRelay
	process *Relay
	shard   *shard.Shard
	timer   wakeTimer
	inbox   []udpio.Datagram
	outbox  outbox
}

func (c *simulatedSocket) AppendDatagram(path udpio.Path, size int) []byte {
	return c.outbox.AppendDatagram(path, size)
}

func (*simulatedSocket) RequestPreciseWake(_, _ time.Time) {}

func (c *simulatedSocket) Wake() { c.timer.requestRun(c.relay.GetTime()) }

func (c *simulatedSocket) Deliver(datagram udpio.Datagram) {
	datagram.Data = slices.Clone(datagram.Data)
	c.inbox = append(c.inbox, datagram)
	c.Wake()
}

// Flush sorts by destination, because the order of a shard's sessions depends on map iteration.
func (c *simulatedSocket) Flush() {
	slices.SortStableFunc(c.outbox, func(a, b udpio.Datagram) int { return a.Path.Remote.Compare(b.Path.Remote) })
	for _, datagram := range c.outbox {
		for range c.relay.defect.countCopies(datagram.Data) {
			c.relay.audit.recordRelayOutput(c.relay, datagram.Path, datagram.Data)
			if viewer := c.relay.findViewer(datagram.Path); viewer != nil {
				viewer.sendDownlink(viewerRoute{c.relay, datagram.Path}, datagram.Data)
			} else if remote := datagram.Path.Remote; remote.Addr() == dishonestAddress {
				c.relay.dishonestClients[remote.Port()].receiveDatagram(datagram.Data)
			}
		}
	}
	c.outbox = c.outbox[:0]
}

func (c *simulatedSocket) runStep() {
	switch r := c.relay; {
	case r.process != c.process:
	case !r.hasPassed(r.pauseEnd):
		c.timer.requestRun(r.pauseEnd)
	default:
		datagrams := c.inbox
		c.inbox = nil
		c.timer.requestRun(c.shard.RunStep(r.GetTime(), datagrams))
		c.Flush()
	}
}

// checkIdle requires that no state of any viewer remains.
func (r *simulatedRelay) checkIdle() {
	group := r.process.group
	counts := map[string]int{
		"slots":         r.process.viewerCount(),
		"open sessions": group.SessionCount(),
		"feeds":         group.Cascade.ListShows()[0].ViewerCount - 1,
	}
	for _, shard := range group.Shards() {
		if !shard.IsIdle() {
			counts["shards with table entries, queue entries or timers"]++
		}
	}
	for name, count := range counts {
		if count != 0 {
			r.reportViolation(errLeak, "relay %d has %d %s", r.index, count, name)
		}
	}
}

func (r *simulatedRelay) getWallTime() time.Time { return r.GetTime().Add(r.clockOffset) }
