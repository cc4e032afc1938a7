package relay

import (
	"bytes"
	"context"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/overload"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/storesim"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// fleetRelayCapacity exceeds what a relay's CPU can serve, as in scenarios/brownout.toml.
	fleetRelayCapacity = 2000 / viewerScale
	// linkPort is the source port of a relay's links to its parents.
	linkPort = 40_000
)

// fleetRelay is one node across its restarts.
type fleetRelay struct {
	*fleet
	region *fleetRegion
	index  int
	member membership.Member
	cpu    simulatedCPU
	// process is nil while the node is down.
	process *relayProcess
	usage   usageMonitor
	// isUpstreamCut drops all datagrams from the relay's parents.
	isUpstreamCut bool
}

// relayProcess is a real Relay with one shard, and the drivers that replace Relay.Run and Manager.RunLinks.
type relayProcess struct {
	*Relay
	node                    *fleetRelay
	endpoint                *controlEndpoint
	shard                   *shard.Shard
	links                   *relaylink.Client
	shardSocket, linkSocket fleetSocket
	stop                    context.CancelFunc

	// isInStep lasts until the work of the shard's latest step is paid for.
	isInStep bool

	publishTime, hostSampleTime time.Time
	hostSampleUsedTime          time.Duration
}

func (r *fleetRelay) address() netip.AddrPort { return r.member.MediaAddresses[0] }

func (r *fleetRelay) startProcess() {
	ctx, stop := context.WithCancel(r.ctx)
	p := &relayProcess{
		node: r, endpoint: r.network.addEndpoint(ctx, r.address()), stop: stop,
		hostSampleTime: r.Now(), hostSampleUsedTime: r.cpu.usedTime,
	}
	r.joinGossip(ctx, r.region, r.member, p.endpoint, func(members *membership.List) { p.startRelay(ctx, members) })
}

func (p *relayProcess) startRelay(ctx context.Context, members *membership.List) {
	r := p.node
	p.shardSocket.batchSize, p.linkSocket.batchSize = shard.SocketBatchSize/viewerScale, shard.SocketBatchSize
	p.shardSocket.send = func(datagrams []udpio.Datagram) { p.sendDatagrams(r.address().Port(), datagrams) }
	p.linkSocket.send = func(datagrams []udpio.Datagram) { p.sendDatagrams(linkPort, datagrams) }

	keyring, logger := r.region.keyring, r.logger.With("node", r.member.Name)
	peerRegions := map[string][]string{}
	for _, peer := range r.relays {
		peerRegions[peer.region.name] = append(peerRegions[peer.region.name], peer.member.NodeAddress)
	}
	delete(peerRegions, r.region.name)
	p.links = relaylink.NewClient(relaylink.ClientOptions{
		Keyring: keyring, Output: &p.linkSocket, Wake: p.linkSocket.Wake, Logger: logger,
	})
	manager := cascade.NewManagerWithLinks(cascade.Options{
		Members: members, Registry: registrytest.UnreachableClient{}, Keyring: keyring, PeerRegions: peerRegions,
		RPCClient: p.endpoint.Client, Routes: r.startRoutes(ctx, members, p.endpoint, peerRegions), Logger: logger,
	}, p.links)
	manager.RegisterHandlers(p.endpoint.Mux)
	r.workers.Go(func() { manager.Run(ctx) })

	p.Relay = must(newWithoutShards(Options{
		SessionLifetime: time.Hour, TicketLifetime: 10 * time.Minute, Keyring: keyring, Tokens: r.deployment.Verifier,
		Store: r, Members: members, Cascade: manager, Registerer: prometheus.NewRegistry(), Logger: logger,
		GetAccessStatus: func(auth.Identity, string) control.Status { return control.StatusOK },
		CanCheckAccess:  func() bool { return true }, GetWallTime: time.Now,
	}, 1))
	p.group.BatchSize = p.shardSocket.batchSize
	p.group.ReadCPUTime = func() time.Duration { return r.cpu.usedTime }
	p.shard = p.group.AddShard(r.Now(), &p.shardSocket, func(added *shard.Shard) shard.Handler {
		return &scaledHandler{Handler: p.newHandler(added), cpu: &r.cpu}
	})
	p.shardSocket.Wake()
	r.process = p
}

// killProcess stops the process without any message.
func (r *fleetRelay) killProcess() {
	r.process.endpoint.isDown.Store(true)
	r.process.stop()
	r.process, r.cpu.pendingWork = nil, 0
}

func (r *fleetRelay) isRunning() bool {
	return r.process != nil && r.process.endpoint.getRemainingPause() == 0
}

func (r *fleetRelay) Issue(request store.IssueRequest, done func(uint64, error)) {
	r.region.store.Issue(r.index%storesim.ClientCount, request, done)
}

func (r *fleetRelay) Redeem(request store.RedeemRequest, done func(error)) {
	r.region.store.Redeem(r.index%storesim.ClientCount, request, done)
}

// runTick runs as many steps as the CPU has time for.
func (p *relayProcess) runTick(now time.Time) {
	cpu := &p.node.cpu
	for cpu.startTick(now); cpu.finishWork(); {
		wasInStep := p.isInStep
		if p.isInStep = false; wasInStep {
			p.shard.EndStep(cpu.now)
		}
		p.runPeriodicTasks(now)
		if p.linkSocket.isReadable(cpu.now, true) {
			p.runLinkStep(cpu.now)
		}
		if p.isInStep = p.shardSocket.isReadable(cpu.now, !wasInStep); p.isInStep {
			p.shardSocket.deadline = p.shard.RunStep(cpu.now, p.readBatch(&p.shardSocket))
			p.shardSocket.Flush()
		}
		if cpu.pendingWork == 0 {
			return
		}
	}
}

func (p *relayProcess) runPeriodicTasks(now time.Time) {
	if now.Sub(p.publishTime) >= membership.LoadGossipInterval {
		p.publishTime = now
		p.publishLoad()
	}
	if elapsed, usedTime := now.Sub(p.hostSampleTime), p.node.cpu.usedTime; elapsed >= hostSampleInterval {
		usedCores := float64(usedTime-p.hostSampleUsedTime) / float64(elapsed)
		p.group.Admission.Overload.RecordHostSample(overload.HostSample{UsedCores: usedCores})
		p.hostSampleTime, p.hostSampleUsedTime = now, usedTime
	}
}

func (p *relayProcess) runLinkStep(now time.Time) {
	datagrams := p.readBatch(&p.linkSocket)
	for _, datagram := range datagrams {
		p.links.HandleDatagram(now, datagram.ReceiveTime, datagram.Data)
	}
	if len(datagrams) >= p.linkSocket.batchSize {
		p.linkSocket.Wake()
	}
	p.linkSocket.deadline = p.links.Poll(now)
	p.linkSocket.Flush()
}

// chargeWork adds the cost of an operation for the viewer or relay at remote.
func (p *relayProcess) chargeWork(remote netip.AddrPort, cost time.Duration) {
	if isViewerAddress(remote) {
		cost *= viewerScale
	}
	p.node.cpu.pendingWork += cost
}

func (p *relayProcess) readBatch(socket *fleetSocket) []udpio.Datagram {
	p.node.cpu.pendingWork += stepCost
	datagrams := socket.readBatch(p.node.cpu.now)
	for _, datagram := range datagrams {
		p.chargeWork(datagram.Path.Remote, receivedDatagramCost)
	}
	return datagrams
}

func (p *relayProcess) sendDatagrams(sourcePort uint16, datagrams []udpio.Datagram) {
	source := netip.AddrPortFrom(p.node.address().Addr(), sourcePort)
	for index, datagram := range datagrams {
		path := datagram.Path
		p.chargeWork(path.Remote, sentDatagramCost)
		if index == 0 || path.TCP || path != datagrams[index-1].Path {
			p.chargeWork(path.Remote, sendCost)
		}
		if isViewerAddress(path.Remote) {
			p.node.findViewer(path.Remote).sendDownlink(udpio.Path{Remote: source, TCP: path.TCP}, datagram.Data)
		} else {
			p.node.sendToRelay(source, path.Remote, bytes.Clone(datagram.Data))
		}
	}
}

// scaledHandler makes each handshake take as many steps, and as much time, as viewerScale real ones.
type scaledHandler struct {
	shard.Handler
	cpu *simulatedCPU
	// remainingCount real handshakes are not charged yet.
	remainingCount int
}

func (h *scaledHandler) RunHandshakes(now time.Time, quota admission.HandshakeQuota) bool {
	singleQuota := admission.HandshakeQuota{TotalCount: 1, JoinCount: min(quota.JoinCount, 1)}
	if h.remainingCount == 0 && h.Handler.RunHandshakes(now, singleQuota) {
		h.remainingCount = viewerScale
	}
	count := min(h.remainingCount, quota.TotalCount)
	h.remainingCount -= count
	h.cpu.pendingWork += time.Duration(count) * handshakeCost
	return count > 0
}

func (f *fleet) sendToRelay(source, destination netip.AddrPort, data []byte) {
	f.ScheduleEvent(getNodeDelay(source, destination), func() {
		datagram := udpio.Datagram{Path: udpio.Path{Remote: source}, Data: data, ReceiveTime: f.Now()}
		switch receiver := f.findRelay(destination).process; {
		case receiver == nil, destination.Port() == linkPort && receiver.node.isUpstreamCut:
		case destination.Port() == linkPort:
			receiver.linkSocket.Deliver(datagram)
		default:
			receiver.shardSocket.Deliver(datagram)
		}
	})
}
