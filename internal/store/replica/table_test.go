package replica

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

// BenchmarkTableChurn adds 300 sessions of 10 minutes in each iteration, which stands for one second.
// The heap must not grow with -benchtime.
func BenchmarkTableChurn(b *testing.B) {
	sessions, random := newTable(BucketCount), rand.NewChaCha8([32]byte{})
	for second := 0; b.Loop(); second++ {
		for range 300 {
			var session ids.SessionID
			_, _ = random.Read(session[:])
			sessions.PutEntry(session, Entry{Record: protocol.Record{Expiry: int64(second + 600)}})
		}
		for index := second % 32; index < BucketCount; index += 32 {
			sessions.dropExpired(index, int64(second), 0)
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	b.ReportMetric(float64(sessions.entryCount), "entries")
}
