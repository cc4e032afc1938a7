package recording

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/seekablebuffer"
	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/audio"
)

const (
	boxHeaderSize = 8
	// entryBoxType is that of the box between moov and the first moof, which holds the Entry. Players skip it.
	entryBoxType = "free"
	// lastFrameDuration is the duration of a frame whose successor is not known.
	lastFrameDuration = 20 * sample.Millisecond
)

// EncodeSegment returns a fragmented MP4 file with samples, which are in order within each track and all in window.
// It has one fragment for each run, and its times are exact because its time scale is that of capture times.
func EncodeSegment(generation media.Generation, parent string, window int64, samples []sample.Sample, cues []sample.Cue) (Entry, []byte, error) {
	entry := Entry{Generation: generation, Window: window, Cues: cues, Parent: parent}
	slices.SortStableFunc(samples, func(a, b sample.Sample) int { return cmp.Compare(a.Track, b.Track) })
	var header fmp4.Init
	var parts fmp4.Parts
	size := 0
	for index, next := range samples {
		isNewTrack := index == 0 || next.Track != samples[index-1].Track
		if isNewTrack {
			header.Tracks = appendTrack(header.Tracks, next)
		}
		if isNewTrack || next.Position != samples[index-1].Position+1 || next.IsKeyframe && next.Track.IsVideo() {
			entry.startRun(next)
			parts = append(parts, &fmp4.Part{
				SequenceNumber: uint32(len(parts)), Tracks: []*fmp4.PartTrack{{ID: int(next.Track) + 1, BaseTime: uint64(next.Time)}},
			})
		}
		packed, track := &entry.Runs[len(entry.Runs)-1], parts[len(parts)-1].Tracks[0]
		packed[frameCountField]++
		packed[lastTimeField] = next.Time - window*WindowDuration
		packed[sizeField] += int64(len(next.Data))
		duration := lastFrameDuration
		if index+1 < len(samples) && samples[index+1].Track == next.Track {
			duration = samples[index+1].Time - next.Time
		}
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: uint32(duration), IsNonSyncSample: !next.IsKeyframe, Payload: next.Data})
		size += len(next.Data)
	}
	entry.Name = fmt.Sprintf("%d-%016x", window, xxhash.Sum64(fmt.Append(nil, entry.Runs)))

	const boxSizePerSample, headerSize = 16, 4096
	var output seekablebuffer.Buffer
	output.Grow(size + boxSizePerSample*len(samples) + headerSize)
	encodedEntry, err := cbor.Marshal(entry)
	err = errors.Join(err, entry.validate(), header.Marshal(&output))
	box := append(binary.BigEndian.AppendUint32(nil, uint32(boxHeaderSize+len(encodedEntry))), entryBoxType...)
	_, _ = output.Write(append(box, encodedEntry...)) // A buffer does not fail.
	err = errors.Join(err, parts.Marshal(&output))
	return entry, output.Bytes(), err
}

// appendTrack leaves out a track with an invalid format. Its samples are stored nevertheless.
func appendTrack(tracks []*fmp4.InitTrack, first sample.Sample) []*fmp4.InitTrack {
	track := &fmp4.InitTrack{ID: int(first.Track) + 1, TimeScale: uint32(sample.Second), Codec: &codecs.Opus{ChannelCount: audio.ChannelCount}}
	if first.Track.IsVideo() {
		video, err := first.Format.Parse()
		if err != nil {
			return tracks
		}
		track.Codec = video.Codec
	}
	return append(tracks, track)
}

func (e *Entry) startRun(first sample.Sample) {
	if !slices.Contains(e.Formats, first.Format) {
		e.Formats = append(e.Formats, first.Format)
	}
	packed := packedRun{
		trackField: int64(first.Track), positionField: int64(first.Position) - int64(e.Generation),
		startTimeField: first.Time - e.Window*WindowDuration, formatIndexField: int64(slices.Index(e.Formats, first.Format)),
	}
	if first.IsKeyframe {
		packed[keyframeField] = 1
	}
	e.Runs = append(e.Runs, packed)
}

// DecodeEntry returns a segment's Entry, and the fragments that follow it.
func DecodeEntry(segment []byte) (entry Entry, fragments []byte, _ error) {
	for len(segment) >= boxHeaderSize {
		size := int(binary.BigEndian.Uint32(segment))
		if size < boxHeaderSize || size > len(segment) {
			break
		}
		box := segment[:size]
		if segment = segment[size:]; string(box[4:boxHeaderSize]) == entryBoxType {
			err := cbor.Unmarshal(box[boxHeaderSize:], &entry)
			return entry, segment, cmp.Or(err, entry.validate())
		}
	}
	return entry, nil, errors.New("the segment has no box with its description")
}

func decodeSamples(segment []byte) (samples []sample.Sample, _ error) {
	entry, fragments, err := DecodeEntry(segment)
	if err != nil {
		return nil, err
	}
	var parts fmp4.Parts
	if err := parts.Unmarshal(fragments); err != nil {
		return nil, err
	}
	if len(parts) != len(entry.Runs) {
		return nil, fmt.Errorf("the segment has %d fragments, expected %d", len(parts), len(entry.Runs))
	}
	for index, part := range parts {
		described := entry.unpackRun(entry.Runs[index])
		if len(part.Tracks) != 1 || len(part.Tracks[0].Samples) != int(described.nextPosition-described.position) {
			return nil, fmt.Errorf("fragment %d of the segment differs from its description", index)
		}
		next := sample.Sample{Track: described.track, Position: described.position, Time: described.startTime, Format: described.format}
		for _, stored := range part.Tracks[0].Samples {
			next.IsKeyframe, next.Data = !stored.IsNonSyncSample, stored.Payload
			samples = append(samples, next)
			next.Position++
			next.Time += int64(stored.Duration)
		}
	}
	return samples, nil
}
