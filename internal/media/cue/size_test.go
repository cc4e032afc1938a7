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
)

func TestHTMLCharactersCountAsOneByte(t *testing.T) {
	prefix := "\"\\\\u003c\u2028"
	data := prefix + strings.Repeat("<&>", MaxDataSize)[:MaxDataSize-len(prefix)-1] + `"`
	var cues []Cue
	for index := range 10 {
		posted, err := New(startTime, fmt.Sprint(index), json.RawMessage(data), time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		cues = append(cues, posted)
	}
	encoded, _ := json.Marshal(cues) // Nodes exchange cues as JSON.
	if err := json.Unmarshal(encoded, &cues); err != nil || CheckTotalSize(cues) != nil {
		t.Fatalf("10 cues of %d bytes exceed the limit: %v, %v", len(data), err, CheckTotalSize(cues))
	}
	var writer Writer
	writer.AddCues(startTime, cues)
	if messages := parseMessages(writeFrame(&writer, 1, time.Second, true)); string(messages[0].Data) != data {
		t.Errorf("the frame carries %s, expected %s", messages[0].Data, data)
	}
}

func TestCueWithoutRoomInItsFrameMovesToTheNext(t *testing.T) {
	var writer Writer
	writer.AddCues(startTime, makeCue("sale", 0, time.Hour))
	data := slices.Concat(accessUnit, bytes.Repeat([]byte{7}, media.MaxFrameSize-len(accessUnit)))
	largest := &media.Frame{Track: 1, Keyframe: true, CaptureTime: startTime.UnixMicro(), Data: data}
	if writer.WriteCues(startTime, largest); len(largest.Data) != media.MaxFrameSize {
		t.Errorf("the frame has %d bytes, expected %d", len(largest.Data), media.MaxFrameSize)
	}
	requireFired(t, &Reader{}, writeFrame(&writer, 1, time.Second, false), "sale")
	requireFired(t, &Reader{}, writeFrame(&writer, 1, 2*time.Second, false))
}
