package showlog

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
)

func TestRecordFileSurvivesACrashUnlessDamagedOrExpired(t *testing.T) {
	options := replicated.Options{IsStore: true, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	path := filepath.Join(options.Directory, recordFileName)
	synctest.Test(t, func(t *testing.T) {
		var running announcedRecords
		running.open(options)
		go running.saveChanges(t.Context())
		_, _ = running.handleAnnouncements(t.Context(), []origin.Announcement{{Record: origin.Record{Show: "shop", Generation: 7}}})
		time.Sleep(2 * minSaveInterval)
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		readRecords := func() []origin.Announcement {
			if err := os.WriteFile(path, content, 0o600); err != nil {
				t.Fatal(err)
			}
			var restarted announcedRecords
			restarted.open(options)
			return restarted.makeAnnouncements(time.Now(), []string{"shop"})
		}
		if records := readRecords(); len(records) != 1 || records[0].ExpiredDuration != 2*minSaveInterval {
			t.Errorf("records = %+v, expected one with ExpiredDuration = %v", records, 2*minSaveInterval)
		}
		checksumIndex := len(content) - 8
		content[checksumIndex] ^= 1
		if records := readRecords(); len(records) != 0 {
			t.Errorf("records with a wrong checksum = %+v, expected none", records)
		}
		content[checksumIndex] ^= 1
		time.Sleep(origin.RecordRetention)
		if records := readRecords(); len(records) != 0 {
			t.Errorf("records after RecordRetention = %+v, expected none", records)
		}
	})
}
