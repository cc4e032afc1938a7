package doctor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/config"
)

// checkZones compares the node.zone of the running stores and voters. For one that does not answer, which another check
// reports, it takes the zone from this node's configuration.
func (l *checklist) checkZones(ctx context.Context) error {
	stores := l.config.ListStores()
	stated := slices.Concat(stores, l.config.ListVoters())
	running := slices.Clone(stated)
	var calls sync.WaitGroup
	for index := range running {
		calls.Go(func() {
			if status, err := admin.FetchNodeStatus(ctx, l.rpcClient, running[index].Address); err == nil {
				running[index].Zone = status.Zone
			}
		})
	}
	calls.Wait()
	warnings := config.DescribeSharedZones(running[:len(stores)], running[len(stores):])
	for index, store := range running {
		warning := fmt.Sprintf("%s has node.zone %q, and this configuration states %q", store.GetName(), store.Zone, stated[index].Zone)
		if stated[index].Zone != "" && stated[index].Zone != store.Zone && !slices.Contains(warnings, warning) {
			warnings = append(warnings, warning)
		}
	}
	if warnings != nil {
		return newWarning("%s", strings.Join(warnings, "; "))
	}
	return nil
}
