// Package showlog moves the stored show log of an earlier release into the registry.
package showlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/support/fileio"
)

const (
	logName = "shows"
	// The file markerName has the size and time of the log that was imported. The log stays, for a rollback.
	markerName = "imported"
	// stageDelivered follows the backend's confirmation. An earlier stage fixes an event's time.
	stageDelivered = 2
	// A call has up to maxPartCount parts of shows, each with up to maxPartSize cues and as many events.
	maxPartCount, maxPartSize = 100, 20
)

// entry is one line of the log. It has either an Event or a Cue.
type entry struct {
	Show  string   `json:"show"`
	Event *event   `json:"event"`
	Cue   *cue.Cue `json:"cue"`
}

// event has its times in Unix milliseconds.
type event struct {
	Sequence uint64            `json:"sequence"`
	State    control.ShowState `json:"state"`
	Reason   string            `json:"reason"`
	Time     int64             `json:"time_ms"`
	Expiry   int64             `json:"expiry_ms"`
	Stage    int               `json:"stage"`
}

// Validate implements replicated.Validator.
func (e entry) Validate() error {
	if (e.Event == nil) == (e.Cue == nil) {
		return fmt.Errorf("entry of show %.80q needs exactly one of event and cue", e.Show)
	}
	return ids.ValidateShowName(e.Show)
}

// Log is a show log that has not been imported.
type Log struct {
	directory string
	marker    []byte
}

// FindLog returns nil if directory has no log, or one that has been imported.
func FindLog(directory string) (*Log, error) {
	info, err := os.Stat(filepath.Join(directory, logName+".log"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	marker := fmt.Appendf(nil, "1 %d %d\n", info.Size(), info.ModTime().UnixNano())
	if stored, _ := os.ReadFile(filepath.Join(directory, markerName)); slices.Equal(stored, marker) {
		return nil, nil
	}
	return &Log{directory, marker}, nil
}

// Import passes the log's content at now to importShows, and then marks the log. It may be repeated after an error.
func (l *Log) Import(
	ctx context.Context, now time.Time, logger *slog.Logger, importShows func(context.Context, []state.ImportedShow) error,
) error {
	entries, isDamaged, err := replicated.ReadFile[entry](l.directory, logName)
	if err != nil {
		return err
	}
	if isDamaged {
		logger.Warn("the show log is damaged; the other nodes' copies supply the rest", "directory", l.directory, "kept", len(entries))
	}
	entriesByShow := map[string][]entry{}
	for _, entry := range entries {
		entriesByShow[entry.Show] = append(entriesByShow[entry.Show], entry)
	}
	parts, err := readReplacements(l.directory)
	if err != nil {
		logger.Warn("cannot read "+originsName+"; the other stores' copies supply it", "directory", l.directory, "error", err)
	}
	for show, entries := range entriesByShow {
		parts = append(parts, convertShow(show, entries, now)...)
	}
	for chunk := range slices.Chunk(parts, maxPartCount) {
		if err := importShows(ctx, chunk); err != nil {
			return err
		}
	}
	logger.Info("imported the show log of an earlier release", "directory", l.directory, "shows", len(entriesByShow))
	return fileio.WriteAtomically(filepath.Join(l.directory, markerName), l.marker, 0o600)
}

func convertShow(show string, entries []entry, now time.Time) (parts []state.ImportedShow) {
	var cues []cue.Cue
	var events []event
	for _, entry := range entries {
		if entry.Cue != nil && now.Sub(time.UnixMilli(entry.Cue.PostTime)) < cue.MaxLifetime {
			cues = append(cues, *entry.Cue)
		} else if entry.Event != nil && now.UnixMilli() < entry.Event.Expiry {
			events = append(events, *entry.Event)
		}
	}
	// The first post of an ID counts. Of an event's versions, that is the highest stage, and then the earliest time.
	slices.SortFunc(cues, cue.Compare)
	slices.SortFunc(events, func(a, b event) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(b.Stage, a.Stage), cmp.Compare(a.Time, b.Time))
	})
	var latest state.Event
	var undelivered []state.Event
	for _, e := range slices.CompactFunc(events, func(a, b event) bool { return a.Sequence == b.Sequence }) {
		if latest = (state.Event{Type: state.FormatEventType(e.State), Time: e.Time, Sequence: e.Sequence, Reason: e.Reason}); e.Stage < stageDelivered {
			undelivered = append(undelivered, latest)
		}
	}
	for chunk := range slices.Chunk(cues, maxPartSize) {
		parts = append(parts, state.ImportedShow{Show: show, Cues: chunk})
	}
	for chunk := range slices.Chunk(undelivered, maxPartSize) {
		parts = append(parts, state.ImportedShow{Show: show, Undelivered: chunk})
	}
	if len(events) > 0 {
		parts = append(parts, state.ImportedShow{Show: show, Latest: latest})
	}
	return parts
}
