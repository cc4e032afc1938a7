package isolation

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/fileio"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const departureFileName = "departures.v1.json.gz"

// DepartureFile keeps across a restart the members that a node has lost without an exit notice. It is safe for
// concurrent use.
type DepartureFile struct {
	path    string
	members ContactMembership
	logger  *slog.Logger
	// saved is the content of the latest read or write. Only Run uses it.
	saved []membership.Departure

	mutex    sync.Mutex
	restored []membership.Departure
}

// OpenDepartureFile reads the file in directory, and ignores a damaged one. Call Run next.
func OpenDepartureFile(directory string, members ContactMembership, logger *slog.Logger) *DepartureFile {
	path := filepath.Join(directory, departureFileName)
	saved, err := fileio.ReadCompressedJSON[[]membership.Departure](path)
	if err != nil {
		logger.Warn("ignoring the saved departures", "error", err)
	}
	return &DepartureFile{path: path, members: members, logger: logger, saved: saved, restored: slices.Clone(saved)}
}

// ListRestoredDepartures returns the unexpired departures from before this start, without the members that have been
// seen since. It still has one that returned and drained while this node was down.
func (f *DepartureFile) ListRestoredDepartures() []membership.Departure {
	snapshot := f.members.GetSnapshot()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.restored = slices.DeleteFunc(f.restored, func(departure membership.Departure) bool {
		return snapshot.FindMember(ids.DeriveRelayID(departure.Name)) != nil ||
			time.Since(departure.Time).Abs() > membership.DepartureRetention
	})
	return slices.Clone(f.restored)
}

// HasRestoredGatewayDeparture reports whether ListRestoredDepartures includes a gateway.
func (f *DepartureFile) HasRestoredGatewayDeparture() bool {
	return slices.ContainsFunc(f.ListRestoredDepartures(), isGatewayDeparture)
}

// Run writes the file after each change until ctx ends.
func (f *DepartureFile) Run(ctx context.Context) {
	periodic.Run(ctx, contactInterval, func() {
		departures := slices.DeleteFunc(append(f.ListRestoredDepartures(), f.members.ListDepartures()...),
			func(departure membership.Departure) bool { return departure.HasStopped })
		if slices.Equal(departures, f.saved) {
			return
		}
		f.saved = departures
		if err := fileio.WriteCompressedJSON(f.path, departures); err != nil {
			f.logger.Warn("departures were not saved", "error", err)
		}
	})
}
