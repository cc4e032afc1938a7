package packager

import (
	"context"
	"slices"
	"sort"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/liverelay/liverelay/internal/egress/sample"
)

// buildVideoTrack copies the segment's frames. Frames cannot be repeated singly, so a segment that has to be
// independent or has no frame starts with a lead-in: the earlier frames of its GOP, each one tick long. A decoder then
// has the state that the next frame needs, and a player shows the last of them.
func buildVideoTrack(ctx context.Context, read Reader, segment Segment) (*fmp4.PartTrack, error) {
	track := &fmp4.PartTrack{ID: videoTrackID}
	if !segment.Track.IsVideo() {
		return track, nil
	}
	frames, err := read(ctx, segment.Generation, segment.Track, segment.StartTime, segment.EndTime+Lookahead)
	if err != nil {
		return nil, err
	}
	frameCount := sort.Search(len(frames), func(index int) bool { return frames[index].Time >= segment.EndTime })
	startTime, endTime := alignBoundary(segment.StartTime, frames), alignBoundary(segment.EndTime, frames[frameCount:])
	frames = frames[:frameCount]

	var leadIn []sample.Sample
	if frameCount == 0 || segment.IsIndependent && (!frames[0].IsKeyframe || frames[0].Time > startTime) {
		leadIn, err = read(ctx, segment.Generation, segment.Track, segment.KeyframeTime, max(segment.StartTime, segment.KeyframeTime+1))
		if err != nil {
			return nil, err
		}
		if frameCount > 0 && len(leadIn) > 0 && leadIn[0].Time >= segment.StartTime {
			leadIn = nil
		}
	}

	if segment.IsIndependent {
		startTime = segment.StartTime
	}
	tick := segment.Track.ConvertToTicks(startTime)
	track.BaseTime = uint64(tick)
	frames = slices.Concat(leadIn, frames)
	for index, frame := range frames {
		nextTime := endTime
		if index+1 < len(frames) {
			nextTime = frames[index+1].Time
		}
		if index+1 < len(leadIn) {
			nextTime = startTime
		}
		duration := max(segment.Track.ConvertToTicks(nextTime)-tick, 1)
		tick += duration
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: uint32(duration), IsNonSyncSample: !frame.IsKeyframe, Payload: frame.Data})
	}
	return track, nil
}

// alignBoundary returns the time at which one segment's video ends and the next one's starts. Both compute it from
// the frames that follow boundary.
func alignBoundary(boundary int64, following []sample.Sample) int64 {
	if len(following) > 0 && following[0].Time < boundary+Lookahead {
		return following[0].Time
	}
	return boundary
}
