package recording

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// An item ends at the first keyframe after minItemDuration. A GOP that exceeds MaxItemDuration is divided.
	minItemDuration = 3500 * sample.Millisecond
	MaxItemDuration = 10 * sample.Second
	// keyframeSkew exceeds the difference between the renditions' times of one keyframe.
	keyframeSkew = 100 * sample.Millisecond
	// uploadSkew is how far before the end of a running recording all tracks, with their lookahead, are uploaded.
	uploadSkew = 2 * packager.Lookahead

	itemURIFormat = "segments/%d-%d-%d-%d-%t.m4s"
)

// PlanItems divides a range into items that play the first available of tracks. The first item starts at the keyframe
// before the range.
func (t *Timeline) PlanItems(tracks []media.Track, bounds Range) (items []packager.Item) {
	var planned *generationIndex
	var gops []*run
	for _, next := range t.periods {
		startTime := next.startTime + max(bounds.Start-next.offset, 0)
		endTime := min(next.endTime, next.startTime+bounds.End-next.offset)
		if startTime >= endTime {
			continue
		}
		if planned != next.generationIndex {
			planned, gops = next.generationIndex, next.selectGOPs(tracks)
		}
		firstGOP := findGOP(gops, startTime)
		if keyframeTime := gops[firstGOP].startTime; keyframeTime < startTime && startTime-keyframeTime <= MaxItemDuration {
			startTime = max(keyframeTime, next.startTime)
		}
		firstIndex := len(items)
		items = append(items, divideGOPs(next.generation, gops[firstGOP:], startTime, endTime)...)
		items[firstIndex].IsIndependent, items[firstIndex].IsDiscontinuity = true, firstIndex > 0
	}
	for index := range items {
		item := &items[index]
		item.URI = fmt.Sprintf(itemURIFormat, item.Generation, item.Track, item.StartTime, item.EndTime, item.IsIndependent)
	}
	return items
}

// RemoveUnfinishedItems returns the items of a running recording that further uploads do not change.
func (t *Timeline) RemoveUnfinishedItems(items []packager.Item) []packager.Item {
	return slices.DeleteFunc(items, func(item packager.Item) bool {
		return item.Generation == t.getLastPeriod().generation && item.EndTime+uploadSkew > t.getLastPeriod().endTime
	})
}

// findGOP returns the index of the GOP that is on the screen at captureTime, or 0 before the first.
func findGOP(gops []*run, captureTime int64) int {
	return max(sort.Search(len(gops), func(index int) bool { return gops[index].startTime > captureTime })-1, 0)
}

// selectGOPs returns the GOPs that a variant plays, each until the next one starts. It changes to a better track at
// its keyframe, and to a worse one once the current track has stopped. Without video, the result is one run of audio.
func (g *generationIndex) selectGOPs(tracks []media.Track) (selected []*run) {
	var candidates []*run
	for _, track := range tracks {
		for index := range g.gops[track] {
			if track.IsVideo() {
				candidates = append(candidates, &g.gops[track][index])
			}
		}
	}
	if len(candidates) == 0 {
		return []*run{{track: media.AudioTrack}}
	}
	slices.SortStableFunc(candidates, func(a, b *run) int { return cmp.Compare(a.startTime, b.startTime) })
	selected = append(selected, candidates[0])
	for _, next := range candidates[1:] {
		current := selected[len(selected)-1]
		switch isBetter := slices.Index(tracks, next.track) < slices.Index(tracks, current.track); {
		case isBetter && next.startTime-current.startTime < keyframeSkew:
			selected[len(selected)-1] = next
		case isBetter || next.track == current.track || next.startTime-current.lastTime > packager.RenditionTimeout:
			selected = append(selected, next)
		}
	}
	return selected
}

// divideGOPs returns at least one item.
func divideGOPs(generation media.Generation, gops []*run, startTime, endTime int64) []packager.Item {
	items := make([]packager.Item, 0, min(int64(len(gops)), (endTime-startTime)/minItemDuration+1))
	for index := 0; startTime < endTime; index++ {
		gop, gopEndTime := gops[index], endTime
		if index+1 < len(gops) {
			gopEndTime = min(gops[index+1].startTime, endTime)
		}
		if len(items) > 0 {
			last := &items[len(items)-1]
			if last.Track == gop.track && last.Format == gop.format &&
				last.EndTime-last.StartTime < minItemDuration && gopEndTime-last.StartTime <= MaxItemDuration {
				last.EndTime, startTime = gopEndTime, gopEndTime
			}
		}
		for startTime < gopEndTime {
			item := packager.Item{Format: gop.format, Segment: packager.Segment{
				Generation: generation, Track: gop.track, StartTime: startTime, EndTime: gopEndTime, KeyframeTime: gop.startTime,
			}}
			if gopEndTime-startTime > MaxItemDuration {
				item.EndTime = startTime + WindowDuration
			}
			items, startTime = append(items, item), item.EndTime
		}
	}
	return items
}

// ParseItemURI returns the segment of an item's URI, if the recording can have it.
func (t *Timeline) ParseItemURI(uri string) (segment packager.Segment, isValid bool) {
	_, err := fmt.Sscanf(uri, itemURIFormat, &segment.Generation, &segment.Track, &segment.StartTime, &segment.EndTime, &segment.IsIndependent)
	index := t.generations[segment.Generation]
	if err != nil || index == nil || segment.Track > media.LastVideoTrack || segment.StartTime < 0 ||
		segment.StartTime >= segment.EndTime || segment.EndTime-segment.StartTime > MaxItemDuration ||
		segment.StartTime > index.getEndTime() {
		return segment, false
	}
	if gops := index.gops[segment.Track]; len(gops) > 0 {
		following := sort.Search(len(gops), func(index int) bool { return gops[index].startTime > segment.StartTime })
		segment.KeyframeTime = gops[max(following-1, 0)].startTime
	}
	return segment, true
}

func (g *generationIndex) getEndTime() (endTime int64) {
	for _, gops := range g.gops {
		if len(gops) > 0 {
			endTime = max(endTime, gops[len(gops)-1].lastTime+lastFrameDuration)
		}
	}
	return endTime
}

// ListCues returns the cues of a range.
func (t *Timeline) ListCues(bounds Range) (cues []sample.Cue) {
	for _, cue := range t.Cues {
		if cue.Offset >= bounds.Start && cue.Offset < bounds.End {
			cues = append(cues, cue.Cue)
		}
	}
	return cues
}
