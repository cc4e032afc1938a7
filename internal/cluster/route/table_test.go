package route

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

func TestShowCountsEqualTheLiveRoutes(t *testing.T) {
	random, table, now := rand.New(rand.NewPCG(1, 0)), NewTable(makeMembers(0, 1)[0]), time.Now()
	for generation := range media.Generation(2000) {
		now = now.Add(time.Duration(random.Int64N(int64(Lifetime / 2))))
		if generation%500 == 499 {
			now = now.Add(2 * Retention)
			table.removeExpired(now)
		}
		id := OriginID(random.IntN(4))
		if table.origins[id] == nil {
			table.origins[id] = &originState{Origin: &Origin{ID: id}}
		}
		table.origins[id].aliveTime = now
		table.mergeEntry(Entry{Route: Route{
			Show: fmt.Sprint(random.IntN(20)), Origin: table.origins[id].Origin,
			Generation: 10 + generation - media.Generation(random.IntN(10)), HasEnded: random.IntN(3) == 0,
		}})
		expected := map[*Origin]int{}
		for _, entry := range table.ListLive(now) {
			expected[entry.Origin]++
		}
		if actual := table.CountLiveShows(now); !maps.Equal(actual, expected) {
			t.Fatalf("step %d: counts = %v, expected %v", generation, actual, expected)
		}
	}
}
