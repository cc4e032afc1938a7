package mediasim

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/virtualtime"
)

// downloadSegmentSize is close to the size of a media datagram, so that equal packet rates are equal byte rates.
const downloadSegmentSize = 1200

// Download is a TCP flow that always has data to send.
type Download struct {
	Seed               uint64
	Link               link.Parameters
	StartTime, EndTime time.Duration
	// ByteCount is set by RunGroup.
	ByteCount int
	flow      *link.TCPFlow
}

// Kbps returns the mean goodput.
func (d *Download) Kbps() float64 {
	return float64(d.ByteCount) / 125 / (d.EndTime - d.StartTime).Seconds()
}

func (d *Download) step(now time.Duration) time.Duration {
	if now < d.StartTime {
		return d.StartTime
	}
	if now >= d.EndTime {
		return Never
	}
	wallTime := origin.Add(now)
	if d.flow == nil {
		d.flow = link.NewTCPFlow(link.NewShaper(wallTime, d.Link, d.Seed), link.Downlink)
	}
	for data, ok := d.flow.ReadSegment(wallTime); ok; data, ok = d.flow.ReadSegment(wallTime) {
		d.ByteCount += len(data)
	}
	for d.flow.Poll(wallTime, link.Route{}); d.flow.CountUnsentSegments() == 0; d.flow.Poll(wallTime, link.Route{}) {
		d.flow.WriteSegment(padding[:downloadSegmentSize])
	}
	return now + time.Millisecond
}

// RunGroup simulates trials and downloads on one clock, so that their links can share a link.Bottleneck.
func RunGroup(trials []Trial, downloads ...*Download) []*Result {
	var results []*Result
	var steps []virtualtime.Step
	for _, trial := range trials {
		s := newSimulation(trial)
		defer s.finish()
		results = append(results, s.result)
		steps = append(steps, s.step)
	}
	for _, download := range downloads {
		steps = append(steps, download.step)
	}
	virtualtime.New(origin).RunSteps(Never, steps...)
	return results
}
