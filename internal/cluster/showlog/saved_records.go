package showlog

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/fileio"
)

// A store saves the announced records in a file. That file lacks what happened while the store was down, and may be from
// a backup, so a lookup uses it only together with the records of a majority of the stores.

const (
	recordFileName = "origins.v1.json.gz"
	// savedRecordsPath is the node RPC by which a store reads another's records of a list of shows.
	savedRecordsPath = "/v1/origin/saved"
	// savedRecordsTimeout ends before the caller of HandleRecordLookup tries the next store. lastStoreTimeout is the wait
	// for further answers after a majority's.
	savedRecordsTimeout, lastStoreTimeout = 150 * time.Millisecond, 20 * time.Millisecond
	// The file shares a disk with the tickets, so the interval between its writes grows with its size.
	minSaveInterval, saveIntervalPerRecord = time.Second, time.Millisecond
)

// recordFile is the content of recordFileName. The times of Records are relative to SaveTime.
type recordFile struct {
	SaveTime time.Time             `json:"time"`
	Records  []origin.Announcement `json:"records"`
}

// Run replicates the log until ctx ends. A store also saves the announced records.
func (l *Log) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if l.announcedRecords.options.IsStore {
		tasks.Go(func() { l.announcedRecords.saveChanges(ctx) })
	}
	l.Log.Run(ctx)
}

func (r *announcedRecords) readFile() {
	file, err := fileio.ReadCompressedJSON[recordFile](filepath.Join(r.options.Directory, recordFileName))
	if err != nil {
		r.options.Logger.Warn("ignoring the saved origin records", "error", err)
	}
	// This keeps the monotonic reading of startTime.
	saveTime := r.startTime.Add(-max(0, r.startTime.Sub(file.SaveTime)))
	r.restored.addAnnouncements(saveTime, file.Records)
}

// saveChanges writes the file after each change until ctx ends, and then once more if necessary.
func (r *announcedRecords) saveChanges(ctx context.Context) {
	for interval := minSaveInterval; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
		shows := r.takeShowsToSave()
		if interval = minSaveInterval + time.Duration(len(shows))*saveIntervalPerRecord; len(shows) == 0 {
			continue
		}
		now := time.Now()
		file := recordFile{now, r.makeAnnouncements(now, shows)}
		if err := fileio.WriteCompressedJSON(filepath.Join(r.options.Directory, recordFileName), file); err != nil {
			r.options.Logger.Warn("origin records were not saved", "error", err)
		}
	}
}

// takeShowsToSave returns all shows if hasUnsavedChange, and clears that.
func (r *announcedRecords) takeShowsToSave() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.hasUnsavedChange {
		return nil
	}
	r.hasUnsavedChange = false
	return slices.AppendSeq(slices.Collect(maps.Keys(r.byShow)), maps.Keys(r.restored))
}

func (r *announcedRecords) handleSavedRecords(_ context.Context, shows []string) ([]origin.Announcement, error) {
	return r.makeAnnouncements(time.Now(), shows), nil
}

// fetchAnnouncedRecords returns the records of shows. It asks the stores for those that may predate this one's start.
func (l *Log) fetchAnnouncedRecords(ctx context.Context, shows []string) recordTable {
	records, missingShows := l.announcedRecords.findRecords(time.Now(), shows)
	if l.announcedRecords.options.IsStore && len(missingShows) > 0 && time.Since(l.announcedRecords.startTime) < origin.RecordRetention {
		maps.Copy(records, l.fetchSavedRecords(ctx, missingShows))
	}
	return records
}

// fetchSavedRecords returns the stores' newest records of shows, or nil unless a majority answers.
func (l *Log) fetchSavedRecords(ctx context.Context, shows []string) recordTable {
	ctx, cancel := context.WithTimeout(ctx, savedRecordsTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	records, answerCount := recordTable{}, 0
	for _, address := range l.storeAddresses {
		calls.Go(func() {
			announcements, err := rpc.Call[[]string, []origin.Announcement](ctx, l.rpcClient, address, savedRecordsPath, shows)
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			records.addAnnouncements(time.Now(), announcements)
			if answerCount++; answerCount == l.QuorumSize() {
				time.AfterFunc(lastStoreTimeout, cancel)
			}
		})
	}
	calls.Wait()
	if answerCount < l.QuorumSize() {
		return nil
	}
	return records
}
