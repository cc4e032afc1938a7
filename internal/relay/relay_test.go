package relay

import (
	"runtime"
	"testing"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/support/processors"
)

func TestShardCountIgnoresAReducedProcessorCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	count := chooseShardCount(membership.Member{Capacity: 2 * viewersPerShard})
	if expected := min(2, processors.InitialCount()); count != expected {
		t.Errorf("shard count = %d, expected %d", count, expected)
	}
}
