package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/udpio"
)

func (s *shard) routeWebRTCDatagram(_ time.Time, _ *udpio.Datagram) {
	s.countDrop(dropUnknownConnection)
}
