package recording

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

// Entry describes a segment, in an index page and in the segment itself.
type Entry struct {
	Generation media.Generation `cbor:"generation"`
	// Name is the window's number and a hash of Runs.
	Name    string          `cbor:"name"`
	Window  int64           `cbor:"window"`
	Runs    []packedRun     `cbor:"runs"`
	Formats []sample.Format `cbor:"formats"`
	Cues    []sample.Cue    `cbor:"cues,omitempty"`
	// Parent is the show of which the generation is a guest.
	Parent string `cbor:"parent,omitempty"`
}

// PageID selects the index pages, one for each writer, that have the entries of some windows.
type PageID struct {
	Generation media.Generation
	Number     int64
}

// FindPage returns the page of a window.
func FindPage(generation media.Generation, window int64) PageID {
	return PageID{generation, window / windowsPerPage}
}

func findPageNumber(captureTime int64) int64 { return captureTime / WindowDuration / windowsPerPage }

// run is consecutive frames of one track in one segment. A video run has no keyframe except as its first frame.
type run struct {
	track                  media.Track
	isKeyframe             bool
	position, nextPosition media.Position
	startTime, lastTime    int64
	size                   int64
	format                 sample.Format
	segmentName            string
}

// packedRun is the stored form of a run. Its position is relative to the generation, and its times to the window.
type packedRun [packedFieldCount]int64

const (
	trackField = iota
	keyframeField
	positionField
	frameCountField
	startTimeField
	lastTimeField
	sizeField
	formatIndexField
	packedFieldCount
)

func (e *Entry) unpackRun(packed packedRun) run {
	position, windowTime := media.Position(int64(e.Generation)+packed[positionField]), e.Window*WindowDuration
	return run{
		track: media.Track(packed[trackField]), isKeyframe: packed[keyframeField] == 1,
		position: position, nextPosition: position + media.Position(packed[frameCountField]),
		startTime: windowTime + packed[startTimeField], lastTime: windowTime + packed[lastTimeField],
		size: packed[sizeField], format: e.Formats[packed[formatIndexField]], segmentName: e.Name,
	}
}

func (e *Entry) validate() error {
	for _, packed := range e.Runs {
		if uint64(packed[trackField]) > uint64(media.LastVideoTrack) || uint64(packed[formatIndexField]) >= uint64(len(e.Formats)) ||
			packed[frameCountField] < 1 || packed[startTimeField] < 0 || packed[startTimeField] > packed[lastTimeField] ||
			packed[lastTimeField] >= WindowDuration {
			return fmt.Errorf("segment %.64q has the invalid run %v", e.Name, packed)
		}
	}
	if len(e.Runs) == 0 {
		return fmt.Errorf("segment %.64q has no run", e.Name)
	}
	return nil
}

func decodePage(data []byte) (entries []Entry, _ error) {
	if err := cbor.Unmarshal(data, &entries); err != nil {
		return nil, err
	}
	for index := range entries {
		if err := entries[index].validate(); err != nil {
			return nil, err
		}
	}
	return entries, nil
}
