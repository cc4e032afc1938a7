package cue

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// makeKeyedCues gives a key to each cue whose ID has a dash.
func makeKeyedCues(ids string) (cues []Cue) {
	for id := range strings.FieldsSeq(ids) {
		added := makeCue(id, 0, time.Hour)[0]
		if key, _, hasKey := strings.Cut(id, "-"); hasKey {
			added.Key = key
		}
		cues = append(cues, added)
	}
	return cues
}

func TestJoinerFiresNoCueThatWasRemovedSinceTheKeyframe(t *testing.T) {
	const interval, changeTime, joinTime, endTime = 20 * time.Millisecond, time.Second, 1010 * time.Millisecond, 4 * time.Second
	for name, test := range map[string]struct {
		// The cues change at changeTime. Each track has frames before its end.
		before, after, expected string
		videoEnd, audioEnd      time.Duration
		// maxWait is the time from the join to the last cue.
		maxWait time.Duration
	}{
		"no key":                 {"sale", "sale", "sale", endTime, endTime, 0},
		"unchanged":              {"bid-1 sale", "bid-1 sale", "bid-1 sale", endTime, endTime, writeTimeInterval},
		"deleted":                {"lot-1 sale bid-1", "sale bid-1", "sale bid-1", endTime, endTime, writeTimeInterval},
		"last cue deleted":       {"lot-1", "", "", endTime, endTime, 0},
		"replaced":               {"bid-1 sale", "sale bid-2", "sale bid-2", endTime, endTime, writeTimeInterval},
		"deleted without video":  {"lot-1 bid-1 sale", "bid-1 sale", "bid-1 sale", changeTime / 2, endTime, roundInterval},
		"show of audio only":     {"lot-1 bid-1", "bid-1", "bid-1", 0, endTime, roundInterval},
		"deleted during a stall": {"lot-1", "", "", changeTime / 2, changeTime / 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var writer Writer
			var reader Reader
			var filter JoinFilter
			var waiting []*media.Frame
			var fired []string
			writer.SetCues(makeKeyedCues(test.before))
			for offset := time.Duration(0); offset < endTime; offset += interval {
				if offset == changeTime {
					writer.SetCues(makeKeyedCues(test.after))
				}
				var frames []*media.Frame
				if offset < test.videoEnd {
					frames = append(frames, writeFrame(&writer, media.FirstVideoTrack, offset, offset == 0))
				}
				if offset < test.audioEnd {
					frames = append(frames, &media.Frame{Data: []byte{0xfc, 1, 2}})
					writer.WriteCues(startTime.Add(offset), frames[len(frames)-1])
				}
				for _, frame := range frames {
					filter.AddFrame(frame)
				}
				for waiting = append(waiting, frames...); len(waiting) > 0; waiting = waiting[1:] {
					messages, isDecided := filter.ReadCues(&reader, waiting[0], startTime.Add(joinTime))
					if !isDecided {
						break
					}
					for _, message := range messages {
						if fired = append(fired, message.ID); offset > joinTime+test.maxWait || !message.GetPostTime().Equal(startTime) {
							t.Errorf("%s fires at %v, with the post time %v", message.ID, offset, message.GetPostTime())
						}
					}
				}
			}
			if !slices.Equal(fired, strings.Fields(test.expected)) {
				t.Errorf("fired %q, expected %q", fired, test.expected)
			}
		})
	}
}

func TestRecoverCuesOmitsTheLastCueOnceItIsDeleted(t *testing.T) {
	var writer Writer
	writer.SetCues(makeKeyedCues("lot-1"))
	frames := []*media.Frame{writeFrame(&writer, 1, time.Second, true), writeFrame(&writer, 1, 2*time.Second, false)}
	if cues := RecoverCues(frames, 0); len(cues) != 1 {
		t.Errorf("recovered %+v before the deletion, expected one cue", cues)
	}
	writer.SetCues(nil)
	if cues := RecoverCues(append(frames, writeFrame(&writer, 1, 3*time.Second, false)), 0); len(cues) > 0 {
		t.Errorf("recovered %+v, expected no cue", cues)
	}
}
