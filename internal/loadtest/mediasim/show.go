package mediasim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

const (
	frameInterval  = time.Second / 30
	audioInterval  = 20 * time.Millisecond
	audioFrameSize = 160
	// opusHeader announces one CELT frame of audioInterval.
	opusHeader = 31 << 3
)

// origin is the wall time of offset 0.
var origin = time.Unix(1_800_000_000, 0)

var getRandomBytes = sync.OnceValue(func() []byte {
	data := make([]byte, 2*media.MaxFrameSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

// Rendition is one video track at 30 frames a second.
type Rendition struct {
	// Kbps is the mean, keyframes included.
	Kbps, KeyframeBytes int
	// GOP, unless it is 0, replaces Generation.GOPs.
	GOP time.Duration
	// Delay is the time from capture to the relay.
	Delay time.Duration
	// End stops the rendition early, unless it is 0.
	End time.Duration
}

// Generation is one connection of a host, from Start to End.
type Generation struct {
	Start, End time.Duration
	Renditions []Rendition
	// GOPs lists the keyframe intervals, which repeat.
	GOPs  []time.Duration
	Audio bool
	// SurgeFactor, unless it is 0, multiplies the size of delta frames during 1 s of every 8 s.
	SurgeFactor float64
}

type publication struct {
	time  time.Duration
	frame *media.Frame
}

// Show is a recorded stream. Concurrent trials may share one.
type Show struct {
	publications []publication
	frames       map[chunk.FrameID]*media.Frame
	// audioFrames is indexed by capture time.
	audioFrames map[int64]*media.Frame
	// timestampErrors holds what WithDefects has added to capture times.
	timestampErrors map[chunk.FrameID]time.Duration
}

func newEmptyShow() *Show {
	return &Show{
		frames: map[chunk.FrameID]*media.Frame{}, audioFrames: map[int64]*media.Frame{},
		timestampErrors: map[chunk.FrameID]time.Duration{},
	}
}

func (s *Show) addFrame(publicationTime time.Duration, frame *media.Frame) {
	frame.ArrivalTime = origin.Add(publicationTime)
	s.publications = append(s.publications, publication{publicationTime, frame})
	s.frames[chunk.FrameID{Track: frame.Track, Position: frame.Position}] = frame
	if frame.Track == media.AudioTrack {
		s.audioFrames[frame.CaptureTime] = frame
	}
}

// RecordShow returns the first duration of encoder's output.
func RecordShow(encoder source.Source, duration time.Duration) *Show {
	show := newEmptyShow()
	var frameCounts [media.TrackCount]media.Position
	end := origin.Add(duration)
	encoder.Restart(origin)
	for frame, _ := encoder.ReadFrame(end); frame != nil; frame, _ = encoder.ReadFrame(end) {
		frame.Generation = media.Generation(origin.UnixMilli())
		frame.Position = media.Position(frame.Generation) + frameCounts[frame.Track]
		frameCounts[frame.Track]++
		show.addFrame(frame.ArrivalTime.Sub(origin), frame)
	}
	return show
}

// NewShow generates the frames of generations, which must be in order.
func NewShow(generations ...Generation) *Show {
	show := newEmptyShow()
	random := rand.New(rand.NewPCG(1, 2))
	for _, generation := range generations {
		number := media.Generation(origin.Add(generation.Start).UnixMilli())
		addFrame := func(track media.Track, index int, captureTime, delay time.Duration, size float64, keyframe bool) {
			frame := &media.Frame{
				Track: track, Keyframe: keyframe, Generation: number, Position: media.Position(number) + media.Position(index),
				CaptureTime: origin.Add(captureTime).UnixMicro(),
				Data:        getRandomBytes()[random.IntN(media.MaxFrameSize):][:min(int(size), media.MaxFrameSize)],
			}
			if track == media.AudioTrack {
				frame.Data = append([]byte{opusHeader}, frame.Data[1:]...)
			}
			show.addFrame(captureTime+delay, frame)
		}
		for renditionIndex, rendition := range generation.Renditions {
			track, end := media.FirstVideoTrack+media.Track(renditionIndex), cmp.Or(rendition.End, generation.End)
			keyframeIndex, gopCount, deltaSize := 0, 0, 0.0
			for index := range int((end - generation.Start) / frameInterval) {
				captureTime := generation.Start + time.Duration(index)*frameInterval
				if index == keyframeIndex {
					gop := cmp.Or(rendition.GOP, generation.GOPs[gopCount%len(generation.GOPs)])
					size := float64(rendition.KeyframeBytes) * (5 + 2*random.Float64()) / 6
					keyframeIndex, gopCount = index+int(gop/frameInterval), gopCount+1
					deltaSize = max(125*float64(rendition.Kbps)*gop.Seconds()-size, 0) / float64(gop/frameInterval-1)
					addFrame(track, index, captureTime, rendition.Delay, size, true)
					continue
				}
				size := deltaSize * (0.8 + 0.4*random.Float64())
				if generation.SurgeFactor > 0 && captureTime%(8*time.Second) < time.Second {
					size *= generation.SurgeFactor
				}
				addFrame(track, index, captureTime, rendition.Delay, size, false)
			}
		}
		for index := 0; generation.Audio && index < int((generation.End-generation.Start)/audioInterval); index++ {
			addFrame(media.AudioTrack, index, generation.Start+time.Duration(index)*audioInterval, 0, audioFrameSize*(0.8+0.4*random.Float64()), true)
		}
	}
	slices.SortStableFunc(show.publications, func(first, second publication) int { return cmp.Compare(first.time, second.time) })
	return show
}

// WithUpstreamDelay returns a show whose frames reach the relay later, in order within each track. It calls getDelay in
// the order of the frames' former times.
func (s *Show) WithUpstreamDelay(getDelay func(frame *media.Frame, formerTime time.Duration) time.Duration) *Show {
	show := newEmptyShow()
	var latestTimes [media.TrackCount]time.Duration
	for _, entry := range s.publications {
		latestTime := &latestTimes[entry.frame.Track]
		*latestTime = max(*latestTime, entry.time+getDelay(entry.frame, entry.time))
		show.addFrame(*latestTime, entry.frame.Clone())
	}
	slices.SortStableFunc(show.publications, func(first, second publication) int { return cmp.Compare(first.time, second.time) })
	return show
}

// CountBytes returns the size of the frames of all tracks that reach a relay from start to end.
func (s *Show) CountBytes(start, end time.Duration) (byteCount int) {
	for _, entry := range s.publications {
		if entry.time >= start && entry.time < end {
			byteCount += len(entry.frame.Data)
		}
	}
	return byteCount
}

// feed fills one relay's cache from a show.
type feed struct {
	stream    *media.Stream
	remaining []publication
	// Frames arrive lag late, and not before startTime.
	lag, startTime time.Duration
}

// appendFrames appends the frames that are due and returns when the next one is.
func (f *feed) appendFrames(now time.Duration) (appended bool, next time.Duration) {
	for ; len(f.remaining) > 0; f.remaining = f.remaining[1:] {
		if next = max(f.remaining[0].time+f.lag, f.startTime); next > now {
			return appended, next
		}
		appended = f.stream.Append(f.remaining[0].frame) || appended
	}
	return appended, Never
}
