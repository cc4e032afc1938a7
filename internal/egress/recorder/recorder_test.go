package recorder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

// fleet is one show with its storage, and the servers that record it, in virtual time.
type fleet struct {
	*testing.T
	objects        *egresstest.MemoryStorage
	catalog        *recording.Catalog
	stream         *media.Stream
	publishers     sync.WaitGroup
	isRegistryDown atomic.Bool
	cues           map[string]time.Duration // Those of the next generation.

	mutex     sync.Mutex
	shows     []Show
	endTime   time.Time
	frames    []*media.Frame
	announced []recording.Description
}

type server struct {
	*Recorder
	role atomic.Uint32
	stop func()
}

func runFleet(t *testing.T, test func(f *fleet)) {
	t.Parallel()
	objects := &egresstest.MemoryStorage{}
	catalog := recording.NewCatalog(objects) // Its caches have goroutines that outlive the test.
	synctest.Test(t, func(t *testing.T) { test(&fleet{T: t, objects: objects, catalog: catalog, stream: media.NewStream()}) })
}

func (f *fleet) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fleet) startServer(role Role, directory string, maxQueueSize int64) *server {
	s := &server{}
	s.role.Store(uint32(role))
	var err error
	s.Recorder, err = New(Options{
		Catalog: f.catalog, Source: func(string) (*media.Stream, func()) { return f.stream, func() {} },
		ListShows: func(yield func(Show) bool) {
			var shows []Show
			f.update(func() { shows = f.shows })
			slices.Values(shows)(yield)
		},
		FindRole: func(string) Role { return Role(s.role.Load()) },
		FindEndTime: func(string) (endTime time.Time) {
			f.update(func() { endTime = f.endTime })
			return endTime
		},
		AnnounceRecording: func(_ context.Context, _ string, description recording.Description) error {
			if f.isRegistryDown.Load() {
				return errors.New("no quorum")
			}
			f.update(func() { f.announced = append(f.announced, description) })
			return nil
		},
		QueueDirectory: directory, MaxQueueSize: maxQueueSize, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		f.Fatal(err)
	}
	ctx, cancel := context.WithCancel(f.Context())
	var task sync.WaitGroup
	task.Go(func() { s.Run(ctx) })
	s.stop = func() {
		cancel()
		task.Wait()
	}
	f.Cleanup(s.stop)
	return s
}

func (f *fleet) startPair() (primary, standby *server) {
	return f.startServer(RolePrimary, f.TempDir(), 1<<30), f.startServer(RoleStandby, f.TempDir(), 1<<30)
}

// publish starts a generation.
func (f *fleet) publish(duration time.Duration) { f.publishWithSetting(duration, true) }

func (f *fleet) publishWithSetting(duration time.Duration, hasRecord bool) {
	frames := egresstest.Generation{StartTime: time.Now(), Duration: duration, Sources: []source.Source{egresstest.NewSynthetic(f, 150)}, Cues: f.cues}.BuildFrames()
	f.update(func() {
		if f.shows = []Show{{Name: "show", Generation: frames[0].Generation, HasRecord: hasRecord}}; hasRecord {
			f.frames = append(f.frames, frames...)
		}
	})
	f.publishers.Go(func() {
		for _, frame := range frames {
			time.Sleep(time.Until(frame.ArrivalTime))
			f.stream.Append(frame)
		}
		f.stream.EndGeneration(frames[0].Generation)
		f.update(func() { f.shows = nil })
	})
}

func (f *fleet) requireAnnouncements(expectedCount int) (announced []recording.Description) {
	f.Helper()
	if f.update(func() { announced = f.announced }); len(announced) != expectedCount {
		f.Fatalf("announced %+v, expected %d recordings", announced, expectedCount)
	}
	return announced
}

// requireCompleteRecording waits for the end of the show.
func (f *fleet) requireCompleteRecording() recording.Description {
	f.Helper()
	f.publishers.Wait()
	time.Sleep(80 * time.Second)
	egresstest.RequireFrames(f, egresstest.LoadTimeline(f, f.catalog, "show"), f.frames)
	return f.requireAnnouncements(1)[0]
}

func TestOnlyThePrimaryUploads(t *testing.T) {
	runFleet(t, func(f *fleet) {
		primary, standby := f.startPair()
		f.publish(40 * time.Second)
		description := f.requireCompleteRecording()
		if count := f.objects.SegmentPutCount.Load(); count != 10 || testutil.ToFloat64(standby.metrics.uploadedBytes) > 0 || len(description.Gaps) > 0 {
			f.Errorf("%d uploads for 10 windows; gaps: %v", count, description.Gaps)
		}
		if size := primary.queue.getSize() + standby.queue.getSize(); size != 0 {
			f.Errorf("the queues have %d bytes", size)
		}
	})
}

func TestClipIsCompleteSoonAfterItsLastCue(t *testing.T) {
	runFleet(t, func(f *fleet) {
		f.cues = map[string]time.Duration{}
		const cueCount, cueInterval = 16, 8250 * time.Millisecond // The cues cover all phases of a window.
		for index := 1; index <= cueCount; index++ {
			f.cues[fmt.Sprint("sale-", index)] = time.Duration(index) * cueInterval
		}
		startTime := time.Now()
		_, standby := f.startPair()
		f.publish((cueCount + 1) * cueInterval)
		for index := 1; index <= cueCount; index++ {
			id := fmt.Sprint("sale-", index)
			time.Sleep(time.Until(startTime.Add(f.cues[id] + 2500*time.Millisecond)))
			if bounds, err := egresstest.LoadTimeline(f, f.catalog, "show").ResolveRange("", id); err != nil || !bounds.IsComplete {
				f.Errorf("range up to %s = %+v, expected a complete one: %v", id, bounds, err)
			}
		}
		description := f.requireCompleteRecording()
		if count := f.objects.SegmentPutCount.Load(); count > 36+cueCount || testutil.ToFloat64(standby.metrics.uploadedBytes) > 0 || len(description.Gaps) > 0 {
			f.Errorf("%d uploads for 36 windows and %d cues; gaps: %v", count, cueCount, description.Gaps)
		}
	})
}

func TestStandbyUploadsWithoutBeingPromoted(t *testing.T) {
	runFleet(t, func(f *fleet) {
		primary, standby := f.startPair()
		f.publish(60 * time.Second)
		time.Sleep(10 * time.Second)
		f.objects.IsDown.Store(true)
		time.Sleep(5 * time.Second)
		primary.stop() // Its queue is lost.
		time.Sleep(25 * time.Second)
		f.objects.IsDown.Store(false)
		time.Sleep(35 * time.Second)
		egresstest.RequireFrames(f, egresstest.LoadTimeline(f, f.catalog, "show"), f.frames)
		standby.role.Store(uint32(RolePrimary))
		f.requireCompleteRecording()
	})
}

func TestRestartedServerUploadsItsQueue(t *testing.T) {
	runFleet(t, func(f *fleet) {
		directory := f.TempDir()
		first := f.startServer(RolePrimary, directory, 1<<30)
		f.objects.IsDown.Store(true)
		f.publish(15 * time.Second)
		time.Sleep(20 * time.Second)
		first.stop()
		f.objects.IsDown.Store(false)
		f.startServer(RoleNone, directory, 1<<30)
		f.startServer(RolePrimary, f.TempDir(), 1<<30)
		time.Sleep(15 * time.Second)
		f.requireCompleteRecording()
	})
}

func TestHandoverAndDrainLoseNothing(t *testing.T) {
	runFleet(t, func(f *fleet) {
		first := f.startServer(RolePrimary, f.TempDir(), 1<<30)
		f.publish(50 * time.Second)
		time.Sleep(11 * time.Second)
		first.role.Store(uint32(RoleNone))
		time.Sleep(8 * time.Second)
		second := f.startServer(RolePrimary, f.TempDir(), 1<<30)
		time.Sleep(12 * time.Second)
		// With a GOP of 2 s, the successor's history reaches back only 1 s.
		time.AfterFunc(2*time.Second, func() { first.role.Store(uint32(RolePrimary)) })
		second.role.Store(uint32(RoleNone))
		if err := second.Drain(f.Context()); err != nil || second.queue.getSize() > 0 {
			f.Errorf("after the drain: %d bytes, %v", second.queue.getSize(), err)
		}
		second.stop()
		f.requireCompleteRecording()
	})
}

func TestFullQueueIsBoundedAndReportedAsAGap(t *testing.T) {
	runFleet(t, func(f *fleet) {
		const maxSize = 300_000
		only := f.startServer(RolePrimary, f.TempDir(), maxSize)
		f.objects.IsDown.Store(true)
		f.publish(40 * time.Second)
		time.Sleep(30 * time.Second)
		if size := only.queue.getSize(); size > maxSize || testutil.ToFloat64(only.metrics.droppedSegments) != 4 {
			f.Errorf("the queue has %d bytes, and has dropped %v segments", size, testutil.ToFloat64(only.metrics.droppedSegments))
		}
		f.objects.IsDown.Store(false)
		time.Sleep(90 * time.Second)
		gaps := f.requireAnnouncements(1)[0].Gaps
		if len(gaps) != 2 || gaps[0].FrameCount != 16*30 || gaps[1].FrameCount != 16*50 {
			f.Errorf("gaps = %+v, expected 16 s of video and of audio", gaps)
		}
	})
}

func TestReturnContinuesARecordingAndAnEndDoesNot(t *testing.T) {
	runFleet(t, func(f *fleet) {
		f.startPair()
		f.publish(10 * time.Second)
		time.Sleep(65 * time.Second)
		f.publish(10 * time.Second)
		time.Sleep(11 * time.Second)
		f.requireAnnouncements(0)
		f.update(func() { f.endTime = time.Now() })
		time.Sleep(time.Second)
		f.publish(40 * time.Second)
		time.Sleep(20 * time.Second)
		if first := f.requireAnnouncements(1)[0]; first.DurationSeconds != 20 || len(first.Gaps) != 1 {
			f.Errorf("first recording = %+v, expected 20 s and one gap", first)
		}
		f.isRegistryDown.Store(true)
		time.Sleep(2 * time.Minute)
		f.isRegistryDown.Store(false)
		time.Sleep(5 * time.Second)
		if second := f.requireAnnouncements(2)[1]; second.DurationSeconds != 40 || len(second.Gaps) != 0 {
			f.Errorf("second recording = %+v, expected 40 s and no gap", second)
		}
	})
}

func TestRecordingStopsWithItsSetting(t *testing.T) {
	runFleet(t, func(f *fleet) {
		f.startPair()
		f.publish(100 * time.Second)
		time.Sleep(10 * time.Second)
		f.update(func() { f.shows = []Show{{Name: "show"}} })
		f.publishers.Wait()
		if duration := f.requireAnnouncements(1)[0].DurationSeconds; duration < 10 || duration > 10.5 {
			f.Errorf("the recording has %v s, expected 10", duration)
		}
	})
}

func TestFramesKeepARecordingWithoutItsRoute(t *testing.T) {
	runFleet(t, func(f *fleet) {
		f.startPair()
		f.publish(100 * time.Second)
		time.Sleep(5 * time.Second)
		f.update(func() { f.shows = nil })
		f.requireCompleteRecording()
	})
}

func TestNextPublisherWithoutTheSettingIsNotRecorded(t *testing.T) {
	runFleet(t, func(f *fleet) {
		f.startPair()
		f.publish(10 * time.Second)
		time.Sleep(11_010 * time.Millisecond)
		f.publishWithSetting(10*time.Second, false)
		if duration := f.requireCompleteRecording().DurationSeconds; duration != 10 {
			f.Errorf("the recording has %v s, expected 10", duration)
		}
	})
}

func TestDamagedQueueReplacesNoStoredSegment(t *testing.T) {
	runFleet(t, func(f *fleet) {
		directory := f.TempDir()
		primary := f.startServer(RolePrimary, directory, 1<<30)
		f.startServer(RoleStandby, f.TempDir(), 1<<30)
		f.objects.IsDown.Store(true)
		f.publish(8 * time.Second)
		time.Sleep(12 * time.Second)
		primary.stop()
		f.objects.IsDown.Store(false)
		time.Sleep(15 * time.Second)

		paths, _ := filepath.Glob(filepath.Join(directory, "v1+*"))
		first, firstErr := os.ReadFile(paths[0])
		second, secondErr := os.ReadFile(paths[1])
		second[len(second)-100] ^= 1
		if err := errors.Join(firstErr, secondErr, os.WriteFile(paths[0], first[:len(first)/2], 0o600), os.WriteFile(paths[1], second, 0o600)); err != nil {
			f.Fatal(err)
		}
		restarted := f.startServer(RolePrimary, directory, 1<<30)
		f.requireCompleteRecording()
		if count := testutil.ToFloat64(restarted.metrics.droppedSegments); count != 2 {
			f.Errorf("the server has dropped %v segments, expected 2", count)
		}
	})
}

func TestEachEndSeparatesRecordingsDuringAStorageOutage(t *testing.T) {
	runFleet(t, func(f *fleet) {
		f.startPair()
		f.objects.IsDown.Store(true)
		for range 3 {
			f.publish(5 * time.Second)
			time.Sleep(6 * time.Second)
			f.update(func() { f.endTime = time.Now() })
			time.Sleep(time.Second)
		}
		f.objects.IsDown.Store(false)
		time.Sleep(30 * time.Second)
		f.requireAnnouncements(3)
	})
}
