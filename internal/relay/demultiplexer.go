package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/relay/children"
	"github.com/liverelay/liverelay/internal/relay/native"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/relay/webrtc"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// demultiplexer is the shard.Handler that divides a shard's datagrams between the protocols. Only the native
// protocol queues handshakes on the shard; WebRTC has a worker pool for them.
type demultiplexer struct {
	*native.Handler
	webrtc   *webrtc.Server
	children *children.Handler
	shard    *shard.Shard
}

func (r *Relay) addShard(now time.Time, conn shard.Conn) *shard.Shard {
	return r.group.AddShard(now, conn, r.newHandler)
}

func (r *Relay) newHandler(added *shard.Shard) shard.Handler {
	return &demultiplexer{
		Handler: r.native.NewHandler(added), webrtc: r.webrtc, children: r.children.NewHandler(added), shard: added,
	}
}

func (d *demultiplexer) HandleDatagram(now time.Time, datagram *udpio.Datagram) {
	switch {
	case native.IsNativeDatagram(datagram.Data):
		d.Handler.HandleDatagram(now, datagram)
	case relaylink.IsDatagram(datagram.Data):
		d.children.HandleDatagram(now, datagram)
	default:
		d.webrtc.HandleDatagram(now, d.shard, datagram)
	}
}
