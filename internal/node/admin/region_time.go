package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// storeClockTimeout covers a node's next poll of a store that has just returned.
const storeClockTimeout = 2 * time.Second

// readRegionTime returns the time for a new entry. Without the stores' clocks it fails, because an entry spreads even
// from a single store, and no request can lower its time.
func (r *Region) readRegionTime(ctx context.Context) (time.Time, error) {
	if r.WaitForStoreClocks != nil {
		ctx, cancel := context.WithTimeout(ctx, storeClockTimeout)
		defer cancel()
		if err := r.WaitForStoreClocks(ctx); err != nil {
			return time.Time{}, rpc.NewError(http.StatusServiceUnavailable, "nothing was stored, and a retry is safe: %v", err)
		}
	}
	return r.GetTime(), nil
}
