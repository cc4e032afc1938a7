// Package packager builds what players fetch: fMP4 segments, HLS playlists and MP4 files, each with H.264 and AAC.
package packager

import (
	"context"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/seekablebuffer"

	"github.com/liverelay/liverelay/internal/egress/aac"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	audioTrackID = 1
	videoTrackID = 2
	// Lookahead is how far a segment's content depends on the samples after its end. A video frame that follows a
	// boundary within this time keeps its own time, and a later one moves to the boundary.
	Lookahead = max(100*sample.Millisecond, aac.TrailTime)
)

// Segment is an interval of one generation of a show, with its audio and at most one rendition.
type Segment struct {
	Generation media.Generation
	// Track is media.AudioTrack for a segment without video.
	Track              media.Track
	StartTime, EndTime int64
	// KeyframeTime is that of the keyframe on which the picture at StartTime depends. It is after StartTime only
	// while the video has not begun.
	KeyframeTime int64
	// IsIndependent is true if a player has not decoded the track's frames from KeyframeTime up to StartTime.
	IsIndependent bool
}

// Reader returns the samples of a generation's track from startTime up to endTime, in order.
type Reader func(ctx context.Context, generation media.Generation, track media.Track, startTime, endTime int64) ([]sample.Sample, error)

// BuildInitialization returns the initialization segment for a video format, or for audio alone if format is empty.
func BuildInitialization(format sample.Format) ([]byte, error) {
	header := fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: audioTrackID, TimeScale: uint32(media.AudioTrack.GetClockRate()), Codec: aac.Codec}}}
	if format != "" {
		video, err := format.Parse()
		if err != nil {
			return nil, err
		}
		header.Tracks = slices.Insert(header.Tracks, 0,
			&fmp4.InitTrack{ID: videoTrackID, TimeScale: uint32(media.FirstVideoTrack.GetClockRate()), Codec: video.Codec})
	}
	var output seekablebuffer.Buffer
	err := header.Marshal(&output)
	return output.Bytes(), err
}

// BuildSegment returns a media segment. Its timestamps are the capture times.
func BuildSegment(ctx context.Context, encoder *aac.Encoder, read Reader, segment Segment) ([]byte, error) {
	video, audio, err := buildTracks(ctx, encoder, read, segment)
	if err != nil {
		return nil, err
	}
	part := fmp4.Part{SequenceNumber: uint32(segment.StartTime / sample.Second)}
	for _, track := range []*fmp4.PartTrack{video, audio} {
		if len(track.Samples) > 0 {
			part.Tracks = append(part.Tracks, track)
		}
	}
	var output seekablebuffer.Buffer
	err = part.Marshal(&output)
	return output.Bytes(), err
}

// buildTracks fills the whole interval in both tracks, because players stall at a hole in either.
func buildTracks(ctx context.Context, encoder *aac.Encoder, read Reader, segment Segment) (video, audio *fmp4.PartTrack, _ error) {
	video, err := buildVideoTrack(ctx, read, segment)
	if err != nil {
		return nil, nil, err
	}
	packets, err := read(ctx, segment.Generation, media.AudioTrack, segment.StartTime-aac.LeadTime, segment.EndTime+aac.TrailTime)
	if err != nil {
		return nil, nil, err
	}
	frames, err := encoder.Encode(ctx, packets, segment.StartTime, segment.EndTime)
	audio = &fmp4.PartTrack{ID: audioTrackID, BaseTime: uint64(aac.FindFrameIndex(segment.StartTime) * aac.FrameSize)}
	for _, frame := range frames {
		audio.Samples = append(audio.Samples, &fmp4.Sample{Duration: aac.FrameSize, Payload: frame})
	}
	return video, audio, err
}
