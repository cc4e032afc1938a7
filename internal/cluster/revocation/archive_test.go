package revocation

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/replicated/replicatedtest"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

// makeEnds returns ends of the shows from firstIndex, at random times within period before endTime.
func makeEnds(firstIndex, count int, endTime time.Time, period time.Duration) (entries []Entry) {
	random := rand.New(rand.NewPCG(1, uint64(firstIndex)))
	for index := range count {
		age := time.Duration(random.Int64N(int64(period)))
		entries = append(entries, NewEndEntry(fmt.Sprint("show-", firstIndex+index), "", endTime.Add(-age)))
	}
	return entries
}

func TestArchivedEndsCoverTheSameTokens(t *testing.T) {
	options, now := replicated.Options{IsStore: true, Directory: t.TempDir()}, time.Now()
	ends := makeEnds(0, minArchivedCount+10, now.Add(-time.Hour), 20*24*time.Hour)
	ends[0].RevokedAt += 8 * 3600                                     // The issuer has the wrong time zone.
	ends[1].Expiry += 365 * 86400                                     // A token has extended it.
	ends[2].RevokedAt, ends[2].ExemptSeconds = ends[2].RevokedAt+5, 1 // No record can hold it.
	ends[3] = NewEndEntry("show-3", "fraud", now)                     // It is too recent.
	list := openList(t, options)
	requireNoError(t, list.AddEntries(ends))
	requireNoError(t, list.RemoveExpired(now))
	// The next compaction adds an end whose absence from the archive a check has seen.
	later := makeEnds(len(ends), minArchivedCount, now.Add(-time.Hour), time.Hour)
	if list.IsShowEnded(later[0].Show, auth.Identity{}) {
		t.Fatalf("%s has ended early", later[0].Show)
	}
	requireNoError(t, list.AddEntries(later))
	requireNoError(t, list.RemoveExpired(now))
	ends = slices.Insert(ends, 0, later[0])
	for _, list := range []*List{list, openList(t, options)} {
		if count := list.countEntriesLike(KindShow); count != 2 {
			t.Errorf("%d ends are not archived, expected 2", count)
		}
		for _, entry := range ends {
			for issuedAt, expected := range map[int64]bool{0: true, entry.RevokedAt: true, entry.RevokedAt + 1: false} {
				if list.IsShowEnded(entry.Show, auth.Identity{IssuedAt: issuedAt}) != expected {
					t.Fatalf("%+v and iat %d: expected ended = %t", entry, issuedAt, expected)
				}
			}
			if found, _ := list.findCurrentEntry(entry.Key()); found.RequestTime != entry.RequestTime || found.Expiry < entry.Expiry {
				t.Fatalf("entry = %+v, expected the times of %+v", found, entry)
			}
			if list.IsShowEnded("other-"+entry.Show, auth.Identity{}) {
				t.Fatalf("other-%s has ended", entry.Show)
			}
		}
		if end, _ := list.FindShowEnd("show-3"); end.Message != "fraud" {
			t.Errorf("end = %+v, expected its reason", end)
		}
	}
}

func TestExpiredArchivedEndCoversOnlyEarlierTokens(t *testing.T) {
	list, now := openList(t, replicated.Options{IsStore: true, Directory: t.TempDir()}), time.Now()
	ends := makeEnds(0, minArchivedCount, now.Add(-2*DefaultLifetime), time.Hour)
	requireNoError(t, list.AddEntries(ends))
	requireNoError(t, list.RemoveExpired(now.Add(-2*DefaultLifetime+time.Hour)))
	requireNoError(t, list.RemoveExpired(now))
	for issuedAt, expected := range map[int64]bool{0: false, ends[0].RevokedAt: true, ends[0].RevokedAt + 1: false} {
		if list.IsShowEnded("show-0", auth.Identity{IssuedAt: issuedAt}) != expected {
			t.Errorf("iat %d: expected ended = %t", issuedAt, expected)
		}
	}
	requireNoError(t, list.RemoveExpired(now.Add(segmentRetention)))
	if list.GetEntryCount() != 0 || list.archive.recordCount.Load() != 0 {
		t.Errorf("%d entries remain after segmentRetention, expected none", list.GetEntryCount())
	}
}

func TestNewRelayCopiesTheArchivesOfDifferentStores(t *testing.T) {
	nodes, now := replicatedtest.NewNodes(t, authtest.New(t).Keyring, 4), time.Now()
	ends := makeEnds(0, minArchivedCount+2, now.Add(-time.Hour), time.Hour)
	var list *List
	for index, node := range nodes {
		if list = openList(t, node.Options); node.Options.IsStore {
			requireNoError(t, list.AddEntries(ends[index:][:minArchivedCount]))
			requireNoError(t, list.RemoveExpired(now))
		} else {
			requireNoError(t, list.AddEntries(ends[:10]))
		}
		node.Start(t, list)
	}
	storetest.WaitUntil(t, "a synchronized list", list.IsSynchronized)
	requireNoError(t, list.RemoveExpired(now))
	if count := list.archive.recordCount.Load(); count != int64(len(ends)) || list.countEntriesLike(KindShow) != 0 {
		t.Errorf("the relay has %d records and %d other ends, expected %d and 0", count, list.countEntriesLike(KindShow), len(ends))
	}
}

func TestEndsTakeNoRoomFromBans(t *testing.T) {
	list := startRegion(t)[0]
	list.archive.unarchivedCount.Store(MaxEntryCount)
	if err := list.Revoke(t.Context(), NewEndEntry("shoes", "", time.Now())); err == nil {
		t.Error("an end beyond the limit was accepted")
	}
	requireNoError(t, list.Revoke(t.Context(), NewEntry(KindSubject, nameHash, time.Now(), DefaultLifetime)))
}

func TestSegmentsMergeByUnion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var series [3][]byte // The last is the union of the others.
		for value := range byte(12) {
			members := random.IntN(4)
			for index, mask := range []int{1, 2, 3} {
				if members&mask != 0 {
					series[index] = append(series[index], bytes.Repeat([]byte{value}, recordSize)...)
				}
			}
		}
		if merged := mergeRecords(series[0], series[1]); !slices.Equal(merged, series[2]) {
			t.Fatalf("mergeRecords(%v, %v) = %v", series[0], series[1], merged)
		}
	}
}

// BenchmarkMonthOfEnds reports what 3,000,000 ends cost a relay, and times the check of one of 1,000 other shows.
func BenchmarkMonthOfEnds(b *testing.B) {
	const dayCount, dailyCount = 30, 100_000
	options := replicated.Options{IsStore: true, Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	readHeapSize := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The first keeps the buffers of each sync.Pool.
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	initialSize := readHeapSize()
	list, err := Open(options)
	for day := 0; day < dayCount && err == nil; day++ {
		endTime := time.Now().Add(time.Duration(day+1-dayCount)*24*time.Hour - time.Hour)
		if err = list.AddEntries(makeEnds(day*dailyCount, dailyCount, endTime, 24*time.Hour)); err == nil {
			err = list.RemoveExpired(endTime.Add(time.Hour))
		}
	}
	if err != nil || list.archive.recordCount.Load() != dayCount*dailyCount {
		b.Fatalf("%d records, %v", list.archive.recordCount.Load(), err)
	}
	heapSize, startTime := readHeapSize()-initialSize, time.Now()
	runtime.KeepAlive(list)
	if list, err = Open(options); err != nil {
		b.Fatal(err)
	}
	openTime, index := time.Since(startTime), 0
	for b.Loop() {
		if index++; list.IsShowEnded(fmt.Sprint("live-", index%1000), auth.Identity{IssuedAt: 1}) {
			b.Fatal("a show without an end has ended")
		}
	}
	b.ReportMetric(heapSize/1e6, "heap-MB")
	b.ReportMetric(openTime.Seconds(), "open-s")
	b.ReportMetric(float64(list.countEntriesLike(KindSubject)), "entries-beside-bans")
}
