package linkshare

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// testLink has a host and four guests, whose senders obey their caps.
type testLink struct {
	allocator Allocator
	now       time.Time
	host      Usage
	guests    []Usage
	// guestBitrate is that of each guest's only rendition.
	guestBitrate int
}

func newTestLink(capacity, hostBitrate, guestBitrate int) *testLink {
	l := &testLink{now: time.Unix(1e9, 0), guestBitrate: guestBitrate}
	l.host = Usage{Capacity: capacity, Age: time.Minute, AudioBitrate: minAudioBitrate, VideoBitrate: hostBitrate}
	for index := range 4 {
		l.guests = append(l.guests, Usage{Name: fmt.Sprint(index), NeedsVideo: true, Age: time.Minute, AudioBitrate: minAudioBitrate})
	}
	return l
}

// run returns the last cap of the host, and which guests have a picture.
func (l *testLink) run(duration time.Duration) (hostCap int, hasVideo []bool) {
	for endTime := l.now.Add(duration); l.now.Before(endTime); l.now = l.now.Add(100 * time.Millisecond) {
		var caps []int
		hostCap, caps = l.allocator.Allocate(l.now, &l.host, l.guests)
		hasVideo = nil
		for index := range l.guests {
			guest := &l.guests[index]
			if guest.HasVideo, guest.VideoBitrate = caps[index] >= l.guestBitrate, 0; guest.HasVideo {
				guest.VideoBitrate = l.guestBitrate
			}
			hasVideo = append(hasVideo, guest.HasVideo)
		}
	}
	return hostCap, hasVideo
}

func TestSoundPrecedesTheHostAndTheHostPrecedesTheGuests(t *testing.T) {
	for _, test := range []struct{ capacity, hostBitrate, guestBitrate, expectedCount int }{
		{1_000_000, 270_000, 250_000, 0},
		{2_000_000, 850_000, 250_000, 1},
		{5_000_000, 2_100_000, 250_000, 4},
		{5_000_000, 2_100_000, 1_500_000, 1}, // No equal share fits a rendition.
	} {
		hostCap, hasVideo := newTestLink(test.capacity, test.hostBitrate, test.guestBitrate).run(15 * time.Second)
		pictureCount := len(slices.DeleteFunc(hasVideo, func(isShown bool) bool { return !isShown }))
		if pictureCount != test.expectedCount || hostCap < test.hostBitrate || hostCap > test.capacity-5*minAudioBitrate {
			t.Errorf("%+v: %d pictures, and the host's cap is %d", test, pictureCount, hostCap)
		}
	}
}

func TestOnlyACommonQueueStopsPictures(t *testing.T) {
	l := newTestLink(5_000_000, 2_100_000, 250_000)
	l.run(5 * time.Second)
	l.host.QueueDelay = time.Second // The host's uplink is slow.
	if _, hasVideo := l.run(5 * time.Second); slices.Contains(hasVideo, false) {
		t.Fatalf("hasVideo = %v beside a late host, expected all pictures", hasVideo)
	}
	setQueueDelay := func(delay time.Duration) {
		for index := range l.guests {
			l.guests[index].QueueDelay = delay
		}
	}
	setQueueDelay(time.Second)
	if _, hasVideo := l.run(3 * time.Second); slices.Contains(hasVideo, true) {
		t.Fatalf("hasVideo = %v on a full link, expected no picture", hasVideo)
	}
	setQueueDelay(0)
	if _, hasVideo := l.run(time.Minute); slices.Contains(hasVideo, false) {
		t.Fatalf("hasVideo = %v after the queue, expected all pictures", hasVideo)
	}
}

func TestMeterSeparatesBitrateFromQueueing(t *testing.T) {
	const interval, bitrate = 20 * time.Millisecond, 400_000
	var meter Meter
	startTime := time.Unix(1e9, 0)
	addFrames := func(first, count int, getArrivalTime func(captureTime time.Time) time.Time) (usage Usage) {
		for index := first; index < first+count; index++ {
			captureTime := startTime.Add(time.Duration(index) * interval)
			frame := &media.Frame{Track: media.FirstVideoTrack, CaptureTime: captureTime.UnixMicro(), Data: make([]byte, 1000-packetOverhead)}
			meter.AddFrame(getArrivalTime(captureTime), frame)
			usage = meter.GetUsage(getArrivalTime(captureTime))
		}
		return usage
	}
	backlog := addFrames(0, 150, func(time.Time) time.Time { return startTime.Add(149 * interval) })
	queued := addFrames(150, 50, func(captureTime time.Time) time.Time { return captureTime.Add(300 * time.Millisecond) })
	for _, usage := range []Usage{backlog, queued} {
		if usage.VideoBitrate < bitrate*95/100 || usage.VideoBitrate > bitrate*105/100 {
			t.Errorf("usage = %+v, expected %d bit/s", usage, bitrate)
		}
	}
	if backlog.QueueDelay != 0 || queued.QueueDelay < 250*time.Millisecond {
		t.Errorf("QueueDelay = %v and %v, expected 0 and about 300 ms", backlog.QueueDelay, queued.QueueDelay)
	}
}
