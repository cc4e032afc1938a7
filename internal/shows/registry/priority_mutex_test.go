package registry

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// A violation is a deadlock.
func TestRaftDoesNotWaitBehindTheClients(t *testing.T) {
	service, entryTime := NewService(ServiceOptions{GetRegionTime: time.Now}), time.Now().Add(time.Hour).Truncate(time.Second)
	service.mutex.queue.Lock() // A client waits.
	service.Apply(consensus.Entry{Time: entryTime, Command: state.Encode(state.Command{AdvanceTime: true})})
	service.mutex.queue.Unlock()
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if now := service.GetTime(); !now.Equal(entryTime) {
		t.Errorf("GetTime = %v, expected the latest entry's %v", now, entryTime)
	}
}
