package viewer

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// This file is for the load generator's background viewers. The public client must never call it.

// EnterBackground ends the playback for good. The Engine keeps its session, feedback and recovery. It returns false,
// and does nothing, during a join or a recovery.
func (e *Engine) EnterBackground(now time.Time) bool {
	if e.err != nil || e.current == nil || e.join != nil || e.recovery != nil {
		return false
	}
	e.playout.EnterBackground(now)
	return true
}

// HandleUnauthenticatedHeader replaces HandleDatagram for a chunk.TypeChunk packet or a bundle's shard after EnterBackground.
func (e *Engine) HandleUnauthenticatedHeader(now time.Time, path udpio.Path, rtpHeader []byte) {
	id := control.ConnectionID(binary.BigEndian.Uint32(rtpHeader[8:]))
	if c := e.current; e.err == nil && c != nil && c.subject.Connection == id {
		e.acceptPacket(now, c, path, rtpHeader)
	}
}
