package recorder

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
)

const (
	// A window is complete when a later one has begun and it has had no frame for lateFrameTimeout, or when it has had
	// none for silenceTimeout. A frame that comes later still starts a further segment of the same window.
	lateFrameTimeout = 500 * time.Millisecond
	silenceTimeout   = 2 * time.Second
	// maxWindowSize bounds the memory for a publisher whose clock stands still. It holds 4 s at 64 Mbit/s.
	maxWindowSize = 32 << 20
	// A cue without a key may end a clip, so its segment ends as soon as that clip is complete, at a multiple of
	// cutInterval. Cues thus divide a window into at most 4 segments. Those with a key are too frequent for that.
	cutInterval = sample.Second
)

// window collects the frames of one segment.
type window struct {
	generation      media.Generation
	number          int64
	endTime         int64 // The capture time from which frames belong to the next segment.
	samples         []sample.Sample
	cues            []sample.Cue
	size            int
	lastArrivalTime time.Time
}

// segmenter divides frames by their capture times, so all recorders of a show get the same segments. It does no I/O.
type segmenter struct {
	converter sample.Converter
	// cueReader starts again with each page, which bounds its memory.
	cueReader cue.Reader
	cuePage   recording.PageID
	cutTime   int64 // Of the latest cue without a key.
	// windows is in the order of their first frames.
	windows []*window
}

func (s *segmenter) addFrame(now time.Time, frame *media.Frame) {
	number := frame.CaptureTime / recording.WindowDuration
	index := slices.IndexFunc(s.windows, func(w *window) bool {
		return w.generation == frame.Generation && w.number == number && frame.CaptureTime < w.endTime
	})
	if index < 0 {
		index, s.windows = len(s.windows), append(s.windows, &window{generation: frame.Generation, number: number, endTime: (number + 1) * recording.WindowDuration})
	}
	if page := recording.FindPage(frame.Generation, number); page != s.cuePage {
		s.cueReader, s.cuePage = cue.Reader{}, page
	}
	current := s.windows[index]
	current.samples = append(current.samples, s.converter.ConvertFrame(frame))
	cues := sample.ReadCues(&s.cueReader, frame)
	if slices.ContainsFunc(cues, func(read sample.Cue) bool { return read.Key == "" }) {
		s.cutTime = ((frame.CaptureTime+recording.CueMargin)/cutInterval + 1) * cutInterval
	}
	if frame.CaptureTime < s.cutTime {
		current.endTime = min(current.endTime, s.cutTime)
	}
	current.cues = append(current.cues, cues...)
	current.size += len(frame.Data) + media.FrameOverhead
	current.lastArrivalTime = now
}

// takeWindows removes the complete windows, or all.
func (s *segmenter) takeWindows(now time.Time, takesAll bool) (complete []*window) {
	var incomplete []*window
	for index, next := range s.windows {
		silence := now.Sub(next.lastArrivalTime)
		if takesAll || silence >= silenceTimeout || silence >= lateFrameTimeout && index < len(s.windows)-1 || next.size >= maxWindowSize {
			complete = append(complete, next)
		} else {
			incomplete = append(incomplete, next)
		}
	}
	s.windows = incomplete
	return complete
}
