package consensus_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/consensus"
)

// largeState has a snapshot of 450 MB that cannot be compressed.
type largeState struct{ isWriting atomic.Bool }

func (*largeState) Apply(consensus.Entry) any { return nil }
func (*largeState) Restore(io.Reader) error   { return nil }

func (s *largeState) Snapshot() func(io.Writer) error {
	return func(output io.Writer) error {
		s.isWriting.Store(true)
		_, err := io.CopyN(output, rand.NewChaCha8([32]byte{}), 450e6)
		return err
	}
}

// BenchmarkLargeSnapshot times the commits, and another file's fsyncs, before and during one snapshot on a real disk.
func BenchmarkLargeSnapshot(b *testing.B) {
	for b.Loop() {
		disk, diskErr := consensus.OpenDirectory(b.TempDir())
		other, err := os.Create(filepath.Join(b.TempDir(), "tickets"))
		if err := errors.Join(diskErr, err); err != nil {
			b.Fatal(err)
		}
		machine := &largeState{}
		group := consensus.New(consensus.Options{Voters: []string{"a"}, Address: "a", Disk: disk, StateMachine: machine, SegmentSize: 1 << 20})
		ctx, cancel := context.WithCancel(b.Context())
		var tasks sync.WaitGroup
		tasks.Go(func() { _ = group.Run(ctx) })
		for name, operation := range map[string]func(){
			"commit": func() { _, _ = group.Propose(ctx, make([]byte, 10_000)) },
			"fsync":  func() { _, _ = other.Write(make([]byte, 100)); _ = other.Sync() },
		} {
			tasks.Go(func() {
				durations := map[string][]time.Duration{}
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					phase, startTime := map[bool]string{false: "before", true: "during"}[machine.isWriting.Load()], time.Now()
					operation()
					durations[phase] = append(durations[phase], time.Since(startTime))
				}
				for phase, values := range durations {
					slices.Sort(values)
					b.Logf("%s %s: count %d, p50 %v, p99 %v, max %v", name, phase, len(values), values[len(values)/2], values[len(values)*99/100], values[len(values)-1])
				}
			})
		}
		for group.GetStatus().SnapshotCount == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
		tasks.Wait()
		_ = other.Close()
	}
}
