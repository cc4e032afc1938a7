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
	return []Cue{{id, "", json.RawMessage(`{"price":5}`), postTime.UnixMilli(), postTime.Add(lifetime).UnixMilli()}}
}

func writeFrame(writer *Writer, track media.Track, offset time.Duration, isKeyframe bool) *media.Frame {
	now := startTime.Add(offset)
	frame := &media.Frame{Track: track, Keyframe: isKeyframe, CaptureTime: now.UnixMicro(), Data: accessUnit}
	writer.WriteCues(now, frame)
	return frame
}

func requireFired(t *testing.T, reader *Reader, frame *media.Frame, expected ...string) {
	t.Helper()
	var ids []string
	for _, message := range reader.ReadCues(frame) {
		ids = append(ids, message.ID)
	}
	if !slices.Equal(ids, expected) {
		t.Errorf("fired %v, expected %v", ids, expected)
	}
}

func TestAllRenditionsCarryACueAtTheSamePicture(t *testing.T) {
	const interval = 33 * time.Millisecond
	var writer Writer
	writeFrame(&writer, 2, 0, true)
	writeFrame(&writer, 1, interval, true)
	writer.AddCues(startTime, makeCue("sale", 0, time.Hour))
	requireFired(t, &Reader{}, writeFrame(&writer, 2, interval+time.Millisecond, true))
	for track := range media.Track(2) {
		requireFired(t, &Reader{}, writeFrame(&writer, track+1, 2*interval, false), "sale")
		writer.AddCues(startTime, makeCue("sale", time.Second, time.Hour))
		requireFired(t, &Reader{}, writeFrame(&writer, track+1, 3*interval, false))
	}
}

func TestEveryViewerGetsEachUnexpiredCueOnce(t *testing.T) {
	var writer Writer
	var reader Reader
	writer.AddCues(startTime, makeCue("short", 2*time.Second, 6*time.Second))
	writer.AddCues(startTime, makeCue("sale", time.Second, 300*time.Second))
	requireFired(t, &reader, writeFrame(&writer, 1, 5*time.Second, true), "sale", "short")
	requireFired(t, &reader, writeFrame(&writer, 1, 7*time.Second, true))
	requireFired(t, &Reader{}, writeFrame(&writer, 1, 300*time.Second, true), "sale")
	requireFired(t, &Reader{}, writeFrame(&writer, 1, 301*time.Second, true))
}

func TestRecoverCuesOmitsACueThatWasDeletedSinceTheKeyframe(t *testing.T) {
	var writer Writer
	kept := makeCue("kept", 0, time.Hour)
	writer.SetCues(slices.Concat(kept, makeCue("deleted", 0, time.Hour)))
	frames := []*media.Frame{writeFrame(&writer, 1, time.Second, true)}
	writer.SetCues(kept)
	frames = append(frames, writeFrame(&writer, 1, 2*time.Second, false), writeFrame(&writer, 1, 3*time.Second, false))
	if cues := RecoverCues(frames, 0); len(cues) != 1 || cues[0].ID != "kept" {
		t.Errorf("recovered %+v, expected only the cue kept", cues)
	}
	requireFired(t, &Reader{}, frames[2])
}

func TestHostCannotSendCues(t *testing.T) {
	frame := &media.Frame{Track: 1, Data: insertMessages(accessUnit, []Message{{ID: "recorded"}})}
	requireFired(t, &Reader{}, frame, "recorded")
	new(Writer).WriteCues(startTime, frame)
	requireFired(t, &Reader{}, frame)
}

func TestMergeKeepsAllCuesInTheOrderOfTheirPosts(t *testing.T) {
	var cues []Cue
	for index := range 12 {
		// Each post is dated by a clock that is further behind.
		next, err := New(startTime.Add(-time.Duration(index)*time.Second), fmt.Sprint(index), nil, time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		cues = Merge(startTime, Append(cues, next), cues)
	}
	var writer Writer
	writer.AddCues(startTime, cues)
	keyframe := writeFrame(&writer, 1, 59*time.Minute, true)
	requireFired(t, &Reader{}, keyframe, strings.Fields("0 1 2 3 4 5 6 7 8 9 10 11")...)
}

func TestCurrentFormat(t *testing.T) {
	var writer Writer
	writer.AddCues(startTime, makeCue("sale", 0, time.Hour))
	expected := "\x06\x05\x65liverelay-cues-1" +
		`[{"id":"sale","data":{"price":5},"age_ms":1000,"ttl_s":3600,"time_ms":1800000001000}]` + "\x80"
	if data := writeFrame(&writer, 1, time.Second, true).Data; !strings.Contains(string(data), expected) {
		t.Errorf("frame is %q, expected it to contain %q", data, expected)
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
		requireFired(t, &Reader{}, &media.Frame{Track: 1, Data: data}, id)
	}
}

func FuzzDisabledMessages(f *testing.F) {
	f.Add(insertMessages(accessUnit, []Message{{ID: "sale"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, track := range []media.Track{media.AudioTrack, media.FirstVideoTrack} {
			frame := &media.Frame{Track: track, Data: data}
			if frame.Data = disableMessages(frame); len(parseMessages(frame)) > 0 {
				t.Errorf("%x still has messages on track %d", data, track)
			}
		}
	})
}
