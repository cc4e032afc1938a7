package recording

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

// maxPause is the longest time without any frame that a replay keeps. It leaves out a longer one.
const maxPause = 3 * sample.Second

// The reasons of a Gap.
const (
	// ReasonPublisherAbsent is for a time without any frames.
	ReasonPublisherAbsent = "publisher_absent"
	// ReasonNotRecorded is for frames of one track that the origin had.
	ReasonNotRecorded = "not_recorded"
)

// Gap is an interval that a recording lacks.
type Gap struct {
	StartTime, EndTime int64
	Reason             string
	// Track and FrameCount are for ReasonNotRecorded.
	Track      media.Track
	FrameCount int
}

// Cue is a cue at its offset, which is the time from the start of the replay.
type Cue struct {
	sample.Cue
	Offset int64
}

// Timeline is the immutable, merged index of a recording.
type Timeline struct {
	// Duration is that of the replay.
	Duration int64
	Cues     []Cue
	Gaps     []Gap
	// Variants is sorted.
	Variants []packager.Variant

	catalog     *Catalog
	show        string
	generations map[media.Generation]*generationIndex
	periods     []period
	runCount    int
}

type generationIndex struct {
	generation media.Generation
	// runs has the decodable runs of each track in order. They overlap where recorders have written different segments.
	runs [media.LastVideoTrack + 1][]run
	// gops joins those runs: into GOPs, and for audio up to each gap.
	gops [media.LastVideoTrack + 1][]run
}

// period is an interval of a generation without a pause. offset is the sum of the earlier periods' durations.
type period struct {
	*generationIndex
	startTime, endTime, offset int64
}

func buildTimeline(catalog *Catalog, show string, entries []Entry) *Timeline {
	t := &Timeline{catalog: catalog, show: show, generations: map[media.Generation]*generationIndex{}}
	runCounts := map[media.Generation]*[media.LastVideoTrack + 1]int{}
	for _, entry := range entries {
		counts := runCounts[entry.Generation]
		if counts == nil {
			counts = new([media.LastVideoTrack + 1]int)
			runCounts[entry.Generation] = counts
		}
		for _, packed := range entry.Runs {
			counts[packed[trackField]]++
		}
	}
	for generation, counts := range runCounts {
		t.generations[generation] = &generationIndex{generation: generation}
		for track, count := range counts {
			t.generations[generation].runs[track] = make([]run, 0, count)
		}
	}
	for _, entry := range entries {
		index := t.generations[entry.Generation]
		for _, packed := range entry.Runs {
			index.runs[packed[trackField]] = append(index.runs[packed[trackField]], entry.unpackRun(packed))
		}
		t.runCount += len(entry.Runs)
	}
	for _, generation := range slices.Sorted(maps.Keys(t.generations)) {
		index := t.generations[generation]
		for track := range index.runs {
			t.Gaps = append(t.Gaps, index.mergeRuns(media.Track(track))...)
		}
		t.addPeriods(index)
	}
	slices.SortStableFunc(t.Gaps, func(a, b Gap) int { return cmp.Compare(a.StartTime, b.StartTime) })
	t.addCues(entries)
	t.addVariants()
	return t
}

// mergeRuns drops the video that follows a gap up to the next keyframe, and returns the gaps.
func (g *generationIndex) mergeRuns(track media.Track) (gaps []Gap) {
	runs := g.runs[track]
	slices.SortFunc(runs, func(a, b run) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(b.nextPosition, a.nextPosition))
	})
	if g.runs[track] = runs[:0]; track.IsVideo() {
		g.gops[track] = make([]run, 0, len(runs))
	}
	last := &run{nextPosition: media.Position(g.generation)}
	var firstUndecodable, lastUndecodable run
	for _, next := range runs {
		hasStarted := len(g.gops[track]) > 0
		switch {
		case hasStarted && next.nextPosition <= last.nextPosition:
			continue
		case hasStarted && next.position <= last.nextPosition && (!next.isKeyframe || !track.IsVideo()):
			last.size += next.size * int64(next.nextPosition-last.nextPosition) / int64(next.nextPosition-next.position)
			last.nextPosition, last.lastTime = next.nextPosition, next.lastTime
		case next.isKeyframe:
			if next.position > last.nextPosition {
				startTime := cmp.Or(last.lastTime, firstUndecodable.startTime, next.startTime)
				gaps = append(gaps, Gap{startTime, next.startTime, ReasonNotRecorded, track, int(next.position - last.nextPosition)})
			}
			g.gops[track] = append(g.gops[track], next)
			last = &g.gops[track][len(g.gops[track])-1]
		default:
			firstUndecodable, lastUndecodable = cmp.Or(firstUndecodable, next), next
			continue
		}
		g.runs[track] = append(g.runs[track], next)
	}
	if lastUndecodable.nextPosition > last.nextPosition {
		startTime, frameCount := cmp.Or(last.lastTime, firstUndecodable.startTime), int(lastUndecodable.nextPosition-last.nextPosition)
		gaps = append(gaps, Gap{startTime, lastUndecodable.lastTime, ReasonNotRecorded, track, frameCount})
	}
	return gaps
}

func (t *Timeline) addPeriods(index *generationIndex) {
	var intervals [][2]int64
	for _, runs := range index.runs {
		for runIndex, next := range runs {
			if endTime := next.lastTime + lastFrameDuration; runIndex > 0 && next.startTime-intervals[len(intervals)-1][1] <= maxPause {
				intervals[len(intervals)-1][1] = endTime
			} else {
				intervals = append(intervals, [2]int64{next.startTime, endTime})
			}
		}
	}
	slices.SortFunc(intervals, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	for _, interval := range intervals {
		if len(t.periods) == 0 || t.getLastPeriod().generationIndex != index || interval[0]-t.getLastPeriod().endTime > maxPause {
			t.addPause(index, interval[0])
			t.periods = append(t.periods, period{index, interval[0], interval[0], t.Duration})
		}
		last := t.getLastPeriod()
		last.endTime = max(last.endTime, interval[1])
		t.Duration = last.offset + last.endTime - last.startTime
	}
}

func (t *Timeline) getLastPeriod() *period { return &t.periods[len(t.periods)-1] }

// addPause reports the time before a new period, unless a gap in the positions explains it.
func (t *Timeline) addPause(index *generationIndex, endTime int64) {
	if len(t.periods) == 0 {
		return
	}
	previous := t.getLastPeriod()
	isExplained := previous.generationIndex == index &&
		slices.ContainsFunc(t.Gaps, func(gap Gap) bool { return gap.StartTime <= previous.endTime && gap.EndTime >= endTime })
	if !isExplained && endTime > previous.endTime {
		t.Gaps = append(t.Gaps, Gap{StartTime: previous.endTime, EndTime: endTime, Reason: ReasonPublisherAbsent})
	}
}

// addCues keeps the first frame of each ID. Later frames repeat a cue until it expires.
func (t *Timeline) addCues(entries []Entry) {
	for _, entry := range entries {
		for _, found := range entry.Cues {
			index := sort.Search(len(t.periods), func(index int) bool {
				next := t.periods[index]
				return next.generation > entry.Generation || next.generation == entry.Generation && next.endTime > found.Time
			})
			if index < len(t.periods) {
				t.Cues = append(t.Cues, Cue{found, t.periods[index].offset + max(found.Time-t.periods[index].startTime, 0)})
			}
		}
	}
	slices.SortStableFunc(t.Cues, func(a, b Cue) int { return cmp.Compare(a.Offset, b.Offset) })
	isKnown := map[string]bool{}
	t.Cues = slices.DeleteFunc(t.Cues, func(next Cue) bool {
		isRepeated := isKnown[next.ID]
		isKnown[next.ID] = true
		return isRepeated
	})
}

// addVariants describes each rendition by the format in which it has most bytes.
func (t *Timeline) addVariants() {
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		var size, duration int64
		variant, sizes := packager.Variant{Track: track}, map[sample.Format]int64{}
		for _, index := range t.generations {
			for _, gop := range index.gops[track] {
				size, duration = size+gop.size, duration+gop.lastTime+lastFrameDuration-gop.startTime
				if sizes[gop.format] += gop.size; sizes[gop.format] > sizes[variant.Format] {
					variant.Format = gop.format
				}
			}
		}
		if duration > 0 {
			variant.Bitrate = int(8 * size * sample.Second / duration)
			t.Variants = append(t.Variants, variant)
		}
	}
	if len(t.Variants) == 0 {
		t.Variants = []packager.Variant{{Track: media.AudioTrack}}
	}
	packager.SortVariants(t.Variants)
}

// ReadSamples is a packager.Reader. It returns each frame once, whichever segments have it.
func (t *Timeline) ReadSamples(
	ctx context.Context, generation media.Generation, track media.Track, startTime, endTime int64,
) (samples []sample.Sample, _ error) {
	index := t.generations[generation]
	if index == nil {
		return nil, nil
	}
	runs := index.runs[track]
	var nextPosition media.Position
	for _, next := range runs[sort.Search(len(runs), func(index int) bool { return runs[index].lastTime >= startTime }):] {
		if next.startTime >= endTime {
			break
		}
		stored, err := t.catalog.loadSegment(ctx, getSegmentKey(t.show, generation, next.segmentName))
		if err != nil {
			return nil, err
		}
		for _, frame := range stored {
			if frame.Track == track && frame.Position >= max(next.position, nextPosition) && frame.Position < next.nextPosition &&
				frame.Time >= startTime && frame.Time < endTime {
				samples = append(samples, frame)
			}
		}
		nextPosition = next.nextPosition
	}
	return samples, nil
}
