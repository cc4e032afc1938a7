// Package live keeps the last seconds of each show that is watched over HLS.
package live

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
)

const (
	// SegmentDuration keeps a player, which stays three segments behind the playlist's end, within 5 s of the capture.
	SegmentDuration = sample.Second
	// playlistLength lets a player start at the keyframe of a GOP of 8 s.
	playlistLength = 12
	// RetainedCount segments can be fetched, so each outlasts the playlists that list it by their duration.
	RetainedCount = 2 * playlistLength
	// trackTimeout is how long the playlist waits for a track's frames.
	trackTimeout = time.Second
	// maxClockStep is the most by which a frame's time may be ahead of its arrival's. A new feed's history is shorter.
	maxClockStep = 5 * sample.Second
	// maxGOPSize bounds a track without keyframes. It is the limit of a relay's cache.
	maxGOPSize = 16 << 20
	// maxKnownCues bounds the memory of the cue reader, which then starts again.
	maxKnownCues = 10_000
)

type track struct {
	// samples starts with a keyframe. It keeps the last GOP however old it is.
	samples         []sample.Sample
	lastArrivalTime time.Time
	gopSize         int
}

// second holds the segments that start at number*SegmentDuration, by the track of their variant.
type second struct {
	number int64
	items  [media.LastVideoTrack + 1]packager.Item
	// lastPositions is that of each item's last video frame, or of the one that it repeats.
	lastPositions [media.LastVideoTrack + 1]media.Position
}

// channel divides a show into segments of one second of capture time, so that all servers number them alike. Its
// timeline has no discontinuity: without frames it continues with the last picture and silence. It does no I/O.
type channel struct {
	converter sample.Converter
	tracks    [media.LastVideoTrack + 1]track
	seconds   []second

	generation media.Generation
	// offset moves the capture times of a generation that would not continue the timeline.
	offset int64
	// The newest frame has latestTime, and arrived at latestArrivalTime.
	latestTime        int64
	latestArrivalTime time.Time

	cueReader     cue.Reader
	knownCueCount int
	// cues has those of the retained seconds.
	cues []sample.Cue
}

func (c *channel) addFrame(now time.Time, frame *media.Frame) {
	added := c.converter.ConvertFrame(frame)
	if c.generation != 0 {
		expectedTime := c.latestTime + now.Sub(c.latestArrivalTime).Microseconds()
		isNew := frame.Generation != c.generation
		if isNew {
			c.offset = 0
		}
		if mapped := added.Time + c.offset; mapped > expectedTime+maxClockStep && (isNew || len(c.seconds) > 0) ||
			isNew && mapped < max(c.latestTime, c.findNextNumber()*SegmentDuration) {
			c.offset = expectedTime - added.Time
		}
	}
	c.generation = frame.Generation
	added.Time += c.offset
	own := &c.tracks[frame.Track]
	if len(own.samples) > 0 {
		added.Time = max(added.Time, own.samples[len(own.samples)-1].Time+1)
	}
	if added.IsKeyframe {
		own.gopSize = 0
	}
	if own.gopSize += len(added.Data); own.gopSize > maxGOPSize {
		return
	}
	own.samples, own.lastArrivalTime = append(own.samples, added), now
	if added.Time > c.latestTime {
		c.latestTime, c.latestArrivalTime = added.Time, now
	}
	if c.knownCueCount > maxKnownCues {
		c.cueReader, c.knownCueCount = cue.Reader{}, 0
	}
	for _, found := range sample.ReadCues(&c.cueReader, frame) {
		c.knownCueCount++
		if found.Time = added.Time; !slices.ContainsFunc(c.cues, func(other sample.Cue) bool { return other.ID == found.ID }) {
			c.cues = append(c.cues, found)
		}
	}
}

// findCompleteTime returns the time up to which no more frames are expected.
func (c *channel) findCompleteTime(now time.Time) int64 {
	silence := now.Sub(c.latestArrivalTime)
	completeTime := c.latestTime + max(silence-trackTimeout, 0).Microseconds()
	for _, next := range c.tracks {
		if len(next.samples) > 0 && now.Sub(next.lastArrivalTime) < trackTimeout {
			completeTime = min(completeTime, next.samples[len(next.samples)-1].Time)
		}
	}
	return max(completeTime, c.latestTime-media.MaxTrackDelay.Microseconds())
}

// completeSegments adds the seconds that are complete.
func (c *channel) completeSegments(now time.Time) {
	if c.generation == 0 {
		return
	}
	completeTime := c.findCompleteTime(now)
	for number := c.findNextNumber(); (number+1)*SegmentDuration+packager.Lookahead <= completeTime; number++ {
		c.seconds = append(c.seconds, c.planSecond(number))
		if len(c.seconds) > RetainedCount {
			c.seconds = c.seconds[1:]
			c.removeBefore(c.seconds[0].number * SegmentDuration)
		}
	}
}

// findNextNumber starts with the first second that has a picture, if the show has video.
func (c *channel) findNextNumber() int64 {
	if len(c.seconds) > 0 {
		return c.seconds[len(c.seconds)-1].number + 1
	}
	firstTime := c.latestTime
	for _, variant := range c.listVariants() {
		firstTime = min(firstTime, c.tracks[variant.Track].samples[0].Time)
	}
	return max(firstTime/SegmentDuration, c.latestTime/SegmentDuration-RetainedCount)
}

func (c *channel) removeBefore(startTime int64) {
	for index := range c.tracks {
		own := &c.tracks[index]
		own.samples = slices.Delete(own.samples, 0, own.findKeyframe(startTime-SegmentDuration))
	}
	c.cues = slices.DeleteFunc(c.cues, func(found sample.Cue) bool { return found.Time < startTime })
}

// findIndex returns the index of the first sample from captureTime on.
func (t *track) findIndex(captureTime int64) int {
	return sort.Search(len(t.samples), func(index int) bool { return t.samples[index].Time >= captureTime })
}

// findKeyframe returns the index of the last keyframe up to captureTime, or else 0.
func (t *track) findKeyframe(captureTime int64) int {
	index := max(t.findIndex(captureTime+1)-1, 0)
	for index > 0 && !t.samples[index].IsKeyframe {
		index--
	}
	return index
}

func (c *channel) planSecond(number int64) second {
	result := second{number: number}
	startTime, endTime := number*SegmentDuration, (number+1)*SegmentDuration
	variants := c.listVariants()
	for variantTrack := range result.items {
		item := packager.Item{Segment: packager.Segment{StartTime: startTime, EndTime: endTime}}
		tracks := packager.RankTracks(variants, media.Track(variantTrack))
		if tracks == nil {
			tracks = packager.RankTracks(variants, variants[0].Track)
		}
		if variantTrack != int(media.AudioTrack) && variants[0].Track.IsVideo() {
			item.Track = c.selectTrack(tracks, endTime)
			own := &c.tracks[item.Track]
			keyframe := own.samples[own.findKeyframe(startTime)]
			item.KeyframeTime, item.Format = keyframe.Time, keyframe.Format
			// The player lacks a frame if that came too late for the previous second.
			item.IsIndependent = true
			if len(c.seconds) > 0 {
				previous := c.seconds[len(c.seconds)-1]
				item.IsIndependent = previous.items[variantTrack].Track != item.Track || previous.items[variantTrack].Format != item.Format ||
					previous.lastPositions[variantTrack] != own.findLastSample(startTime).Position
			}
			result.lastPositions[variantTrack] = own.findLastSample(endTime).Position
		}
		result.items[variantTrack] = item
	}
	return result
}

// findLastSample returns the last sample before captureTime, or else the first.
func (t *track) findLastSample(captureTime int64) sample.Sample {
	return t.samples[max(t.findIndex(captureTime)-1, 0)]
}

// selectTrack returns the first of tracks that has begun and not stopped at captureTime.
func (c *channel) selectTrack(tracks []media.Track, captureTime int64) media.Track {
	getLastTime := func(index media.Track) int64 {
		if last := c.tracks[index].findLastSample(captureTime); last.Time < captureTime {
			return last.Time
		}
		return 0
	}
	newest := slices.MaxFunc(tracks, func(a, b media.Track) int { return cmp.Compare(getLastTime(a), getLastTime(b)) })
	return tracks[slices.IndexFunc(tracks, func(index media.Track) bool {
		return getLastTime(newest)-getLastTime(index) <= packager.RenditionTimeout
	})]
}

// listVariants returns the renditions, sorted, or else the audio. The channel has at least one sample.
func (c *channel) listVariants() (variants []packager.Variant) {
	for index := media.FirstVideoTrack; index <= media.LastVideoTrack; index++ {
		samples, size := c.tracks[index].samples, 0
		for _, next := range samples {
			size += len(next.Data)
		}
		if len(samples) > 0 {
			last := samples[len(samples)-1]
			bitrate := 8 * int64(size) * sample.Second / max(last.Time-samples[0].Time, SegmentDuration)
			variants = append(variants, packager.Variant{Track: index, Format: last.Format, Bitrate: int(bitrate)})
		}
	}
	if len(variants) == 0 {
		return []packager.Variant{{Track: media.AudioTrack}}
	}
	packager.SortVariants(variants)
	return variants
}

// buildPlaylist leaves the URIs empty.
func (c *channel) buildPlaylist(variantTrack media.Track) packager.MediaPlaylist {
	seconds := c.seconds[max(len(c.seconds)-playlistLength, 0):]
	result := packager.MediaPlaylist{TargetDuration: int(SegmentDuration / sample.Second), MediaSequence: int(seconds[0].number)}
	for _, next := range seconds {
		result.Items = append(result.Items, next.items[variantTrack])
	}
	for _, found := range c.cues {
		if found.Time >= result.Items[0].StartTime && found.Time < result.Items[len(seconds)-1].EndTime {
			result.Cues = append(result.Cues, found)
		}
	}
	return result
}

// findSegment returns a retained segment, and a reader of a copy of its samples.
func (c *channel) findSegment(variantTrack media.Track, number int64) (segment packager.Segment, read packager.Reader, isFound bool) {
	index := slices.IndexFunc(c.seconds, func(next second) bool { return next.number == number })
	if index < 0 {
		return segment, nil, false
	}
	segment = c.seconds[index].items[variantTrack].Segment
	copies := map[media.Track]*track{
		media.AudioTrack: {samples: slices.Clone(c.tracks[media.AudioTrack].samples)},
		segment.Track:    {samples: slices.Clone(c.tracks[segment.Track].samples)},
	}
	return segment, func(_ context.Context, _ media.Generation, index media.Track, startTime, endTime int64) ([]sample.Sample, error) {
		own := copies[index]
		return own.samples[own.findIndex(startTime):own.findIndex(endTime)], nil
	}, true
}
