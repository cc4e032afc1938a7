package membership

import (
	"cmp"
	"slices"

	"github.com/liverelay/liverelay/internal/ids"
)

// FindSuccessorRelay returns the first relay at or after position on the ring of relay IDs, for consistent hashing.
// It returns false if the region has no relay.
func (s *Snapshot) FindSuccessorRelay(position ids.RelayID) (ids.RelayID, bool) {
	firstIndex, _ := slices.BinarySearchFunc(s.Members, position, func(member Member, position ids.RelayID) int {
		return cmp.Compare(member.ID, position)
	})
	for offset := range s.Members {
		if member := &s.Members[(firstIndex+offset)%len(s.Members)]; member.Role == RoleRelay {
			return member.ID, true
		}
	}
	return 0, false
}
