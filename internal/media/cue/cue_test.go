package cue

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

var (
	startTime  = time.UnixMilli(1_800_000_000_000)
	accessUnit = []byte{0, 0, 0, 1, 0x67, 1, 0, 0, 1, 0x68, 2, 0, 0, 0, 1, 0x65, 3}
)

func makeCue(id string, offset, lifetime time.Duration) []Cue {
	postTime := startTime.Add(offset)
	return []Cue{{id, json.RawMessage(`{"price":5}`), postTime.UnixMilli(), postTime.Add(lifetime).UnixMilli()}}
}

func writeFrame(writer *Writer, track media.Track, offset time.Duration, isKeyframe bool) []byte {
	now := startTime.Add(offset)
	frame := &media.Frame{Track: track, Keyframe: isKeyframe, CaptureTime: now.UnixMicro(), Data: accessUnit}
	writer.WriteCues(now, frame)
	return frame.Data
}

func requireFired(t *testing.T, reader *Reader, offset time.Duration, data []byte, expected ...string) {
	t.Helper()
	var ids []string
	for _, message := range reader.ReadCues(startTime.Add(offset), data) {
		ids = append(ids, message.ID)
	}
	if !slices.Equal(ids, expected) {
		t.Errorf("fired %v at %s, expected %v", ids, offset, expected)
	}
}

func TestAllRenditionsCarryACueAtTheSamePicture(t *testing.T) {
	const interval = 33 * time.Millisecond
	var writer Writer
	writeFrame(&writer, 2, 0, true)
	writeFrame(&writer, 1, interval, true)
	writer.AddCues(startTime, makeCue("sale", 0, time.Hour))
	requireFired(t, &Reader{}, 0, writeFrame(&writer, 2, interval+time.Millisecond, true))
	for track := range media.Track(2) {
		requireFired(t, &Reader{}, 0, writeFrame(&writer, track+1, 2*interval, false), "sale")
		writer.AddCues(startTime, makeCue("sale", time.Second, time.Hour))
		requireFired(t, &Reader{}, 0, writeFrame(&writer, track+1, 3*interval, false))
	}
}

func TestReturningViewerGetsEveryCueOnceAndLateJoinerTheCurrentOne(t *testing.T) {
	var writer Writer
	var returning, late Reader
	requireFired(t, &returning, 0, writeFrame(&writer, 1, 0, true))
	writer.AddCues(startTime, makeCue("second", 2*time.Second, time.Minute))
	writer.AddCues(startTime, makeCue("first", time.Second, time.Hour))
	keyframe := writeFrame(&writer, 1, 10*time.Second, true)
	requireFired(t, &returning, 10*time.Second, keyframe, "first", "second")
	requireFired(t, &late, 10*time.Second, keyframe, "second")
	keyframe = writeFrame(&writer, 1, 30*time.Second, true)
	requireFired(t, &returning, 30*time.Second, keyframe)
	requireFired(t, &late, 30*time.Second, keyframe)
	requireFired(t, &Reader{}, 0, writeFrame(&writer, 1, 63*time.Second, true))
}

func TestHostCannotSendCues(t *testing.T) {
	frame := &media.Frame{Track: 1, Data: insertMessages(accessUnit, []Message{{ID: "recorded"}})}
	requireFired(t, &Reader{}, 0, frame.Data, "recorded")
	new(Writer).WriteCues(startTime, frame)
	requireFired(t, &Reader{}, 0, frame.Data)
}

func TestMergeKeepsTheLatestCues(t *testing.T) {
	var cues []Cue
	for index := range MaxCount + 2 {
		// Each post is dated by a clock that is further behind.
		next, err := New(startTime.Add(-time.Duration(index)*time.Second), fmt.Sprint(index), nil, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		cues = Merge(startTime, Append(cues, next), cues)
	}
	if len(cues) != MaxCount || cues[0].ID != "2" {
		t.Errorf("cues = %v, expected 2 to 9", cues)
	}
	if cues = Merge(startTime.Add(2*supersededLifetime), cues, nil); len(cues) != 1 || cues[0].ID != "9" {
		t.Errorf("cues = %v, expected only 9", cues)
	}
}

func TestNewRefusesInvalidCues(t *testing.T) {
	largeData := `"` + strings.Repeat("x", MaxDataSize) + `"`
	for _, input := range [][2]string{{"", "1"}, {"a b", "1"}, {"id", "{"}, {"id", "\"\xff\""}, {"id", largeData}} {
		if _, err := New(startTime, input[0], json.RawMessage(input[1]), time.Hour); err == nil {
			t.Errorf("New accepted %.40q", input)
		}
	}
}

func TestMessagesOfEverySizeFormOneNALUnit(t *testing.T) {
	for size := range 600 {
		id := strings.Repeat("x", size)
		data := insertMessages(accessUnit, []Message{{ID: id}})
		units := slices.Collect(h264.SplitNALUnits(data))
		if len(units) != 4 || h264.GetNALType(units[2]) != h264.NALSEI || bytes.Contains(units[2], []byte{0, 0}) {
			t.Fatalf("size %d: units = %x", size, units)
		}
		requireFired(t, &Reader{}, 0, data, id)
	}
}

func FuzzDisabledMessages(f *testing.F) {
	f.Add(insertMessages(accessUnit, []Message{{ID: "sale"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(parseMessages(data)) > 0 && len(parseMessages(disableMessages(data))) > 0 {
			t.Errorf("%x still has messages", data)
		}
	})
}
