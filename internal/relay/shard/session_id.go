package shard

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/liverelay/liverelay/internal/ids"
)

// registrarOffset is where a session ID holds the high 32 bits of the ID of the relay that drew it. The 11 bytes before
// it are random.
const registrarOffset = 12

// generateID replaces the bytes of the session's ID from offset on.
func (s *Session) generateID(offset int) {
	rand.Read(s.ID[offset:])
	binary.BigEndian.PutUint32(s.ID[registrarOffset:], uint32(s.shard.group.RelayID>>32))
}

// RegistrarPosition returns the position on the ring of relay IDs whose successor is the session's registrar. That is
// the relay that drew id, as long as it is a member.
func RegistrarPosition(id ids.SessionID) ids.RelayID {
	return ids.RelayID(binary.BigEndian.Uint32(id[registrarOffset:])) << 32
}
