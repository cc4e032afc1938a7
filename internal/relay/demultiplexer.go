package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/relay/native"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/relay/webrtc"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// demultiplexer is the shard.Handler that divides a shard's datagrams between the two protocols. Only the native
// protocol runs handshakes on the shard; WebRTC has a worker pool for them.
type demultiplexer struct {
	*native.Handler
	webrtc *webrtc.Server
	shard  *shard.Shard
}

func (r *Relay) addShard(now time.Time, conn shard.Conn) *shard.Shard {
	return r.group.AddShard(now, conn, func(added *shard.Shard) shard.Handler {
		return &demultiplexer{Handler: r.native.NewHandler(added), webrtc: r.webrtc, shard: added}
	})
}

func (d *demultiplexer) HandleDatagram(now time.Time, datagram *udpio.Datagram) {
	if native.IsNativeDatagram(datagram.Data) {
		d.Handler.HandleDatagram(now, datagram)
	} else {
		d.webrtc.HandleDatagram(now, d.shard, datagram)
	}
}
