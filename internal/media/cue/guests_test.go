package cue

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows"
)

var guestTestAudio = bytes.Repeat([]byte{0x78}, 160)

func writeGuestFrame(w *GuestWriter, now time.Time, track media.Track, isKeyframe bool) *media.Frame {
	frame := &media.Frame{Track: track, Keyframe: isKeyframe, Data: []byte{0, 0, 0, 1, 0x65, 1}}
	if track == media.AudioTrack {
		frame.Data = guestTestAudio
	}
	w.WriteGuests(now, frame)
	return frame
}

func TestGuestListIsInKeyframesChangesAndPeriodicAudio(t *testing.T) {
	var w GuestWriter
	now, video := time.Now(), media.FirstVideoTrack
	if frame := writeGuestFrame(&w, now, video, true); HasGuests(frame) || len(frame.Data) != 6 {
		t.Fatalf("frame = %q in a show without guests", frame.Data)
	}
	guests := []shows.Guest{{Show: "ann", Subject: "a"}}
	w.SetGuests(5, guests)
	for index, step := range []struct {
		delay                  time.Duration
		track                  media.Track
		isKeyframe, isExpected bool
	}{
		{0, video, false, true}, {0, video, false, false}, {0, video + 1, false, true}, {0, video, true, true},
		{0, media.AudioTrack, true, true}, {guestAudioInterval - 1, media.AudioTrack, true, false}, {guestAudioInterval, media.AudioTrack, true, true},
	} {
		frame := writeGuestFrame(&w, now.Add(step.delay), step.track, step.isKeyframe)
		if read, isChanged := new(GuestReader).ReadGuests(frame); isChanged != step.isExpected || isChanged && !slices.Equal(read, guests) {
			t.Errorf("step %d: guests = %v, expected a list: %v", index, read, step.isExpected)
		}
	}
}

func TestOlderGuestListChangesNothing(t *testing.T) {
	var w GuestWriter
	var reader GuestReader
	w.SetGuests(1, []shows.Guest{{Show: "ann"}})
	older := writeGuestFrame(&w, time.Now(), media.FirstVideoTrack, true)
	reader.ReadGuests(older)
	w.SetGuests(2, nil)
	if guests, isChanged := reader.ReadGuests(writeGuestFrame(&w, time.Now(), media.AudioTrack, true)); len(guests) != 0 || !isChanged {
		t.Errorf("guests = %v, isChanged = %v, expected a change to none", guests, isChanged)
	}
	if guests, isChanged := reader.ReadGuests(older); len(guests) != 0 || isChanged {
		t.Errorf("guests = %v, isChanged = %v after an older frame", guests, isChanged)
	}
}

func TestNeitherPublisherNorSubjectForgesAMessage(t *testing.T) {
	var w GuestWriter
	guests := []shows.Guest{{Show: "ann", Subject: "liverelay-cues-1[{}]liverelay-time-1900\x00\"<"}}
	w.SetGuests(1, guests)
	frame := writeGuestFrame(&w, time.Now(), media.FirstVideoTrack, true)
	if read, _ := new(GuestReader).ReadGuests(frame); !slices.Equal(read, guests) || HasMessages(frame) || bytes.Contains(frame.Data, delayMarker) {
		t.Errorf("frame = %q gives %q, expected the subject as text", frame.Data, read)
	}
	if new(GuestWriter).WriteGuests(time.Now(), frame); HasGuests(frame) {
		t.Errorf("frame = %q has kept its publisher's list", frame.Data)
	}
}

func TestLargestGuestListFitsInAudio(t *testing.T) {
	var w GuestWriter
	guest := shows.Guest{Show: strings.Repeat("s", 64), Subject: strings.Repeat("u", shows.MaxGuestSubjectSize)}
	w.SetGuests(1<<53, slices.Repeat([]shows.Guest{guest}, shows.MaxGuestCount))
	if guests, _ := new(GuestReader).ReadGuests(writeGuestFrame(&w, time.Now(), media.AudioTrack, true)); len(guests) != shows.MaxGuestCount {
		t.Errorf("guests = %v, expected %d", guests, shows.MaxGuestCount)
	}
}
