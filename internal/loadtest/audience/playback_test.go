package audience

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/playout"
)

func newCellularGroup(t *testing.T) *group {
	definition, err := scenario.Load("../../../scenarios/cellular.toml")
	if err != nil {
		t.Fatal(err)
	}
	start := time.Unix(1000, 0)
	options := Options{Scenario: definition, ShowNames: []string{"show"}}
	return &group{Audience: &Audience{Options: options, startTime: start, endTime: start.Add(time.Minute)}}
}

func TestSkipsAndDecodingErrorsComeFromTheHostsLabels(t *testing.T) {
	v := &viewer{group: newCellularGroup(t), show: 1, presence: &presence{tap: &record.Tap{Show: 1}}}
	v.startPlayback()
	// Every third frame is a keyframe. The renditions share a track, as they do over WHEP.
	var frames [2][]*media.Frame
	for rendition := range uint8(len(frames)) {
		options := source.SyntheticOptions{Show: "show", Rendition: rendition, GOP: time.Second / 10}
		encoder, _ := source.NewSynthetic(options)
		encoder.Restart(v.startTime)
		for range 7 {
			frame, _ := encoder.ReadFrame(v.endTime)
			frames[rendition] = append(frames[rendition], frame)
		}
	}
	for _, frame := range []*media.Frame{
		frames[0][0], frames[1][1], frames[0][1], frames[0][2], frames[1][3], frames[1][6],
	} {
		v.presentVideo(frame.ArrivalTime, playout.VideoFrame{Frame: frame, PresentationTime: frame.ArrivalTime})
	}
	v.decodeAudio(make([]byte, 160))
	if v.tap.UndecodableFrameCount != 1 || v.tap.CorruptFrameCount != 1 || len(v.tap.Frames) != 5 {
		t.Errorf("tap = %+v, expected 1 undecodable, 1 corrupt and 5 rendered frames", v.tap)
	}
	var skipTimes []time.Duration
	for _, impairment := range v.playback.scorer.Finish(time.Second).Impairments {
		if impairment.Cause == experience.VideoSkipped {
			skipTimes = append(skipTimes, impairment.Start)
		}
	}
	if len(skipTimes) != 1 || skipTimes[0] != 200*time.Millisecond {
		t.Errorf("skip times = %v, expected [200ms]", skipTimes)
	}
}

func TestViewerEntersTheFirstCellWithCapacity(t *testing.T) {
	const cityClass, venueClass, cellSize = 0, 3, 10
	shared := newCellularGroup(t)
	viewers := make([]viewer, cellSize+2)
	for index := range viewers {
		viewers[index] = viewer{group: shared, presence: &presence{}}
	}
	for index := range cellSize + 1 {
		viewers[index].enterCell(venueClass)
	}
	first := viewers[0].cell
	if viewers[cellSize-1].cell != first || viewers[cellSize].cell == first {
		t.Errorf("the first cell has %d viewers, expected %d", first.viewerCount, cellSize)
	}
	if viewers[0].enterCell(cityClass) != nil || viewers[cellSize+1].enterCell(venueClass) != first.bottleneck {
		t.Error("a network switch left no capacity in the first cell")
	}
}
