package cue

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows"
)

// This file carries a show's guest list in its frames: in video for a joiner's first frame, and in audio for a viewer who
// gets no video.

// guestAudioInterval separates the audio packets that repeat the list.
const guestAudioInterval = 500 * time.Millisecond

// guestMarker is the UUID of a message that has a guestMessage in JSON.
var guestMarker = []byte("liverelay-gsts-1")

type guestMessage struct {
	// Revision rises with each change, also from one origin to the next.
	Revision uint64        `json:"revision"`
	Guests   []shows.Guest `json:"guests"`
}

// GuestWriter adds the guest list to the frames of one publisher. Its zero value writes none.
type GuestWriter struct {
	payload []byte
	// isDue marks the video tracks that have not carried payload yet.
	isDue         [media.TrackCount]bool
	nextAudioTime time.Time
}

// SetGuests makes the next frame of each track carry guests, and every later keyframe.
func (w *GuestWriter) SetGuests(revision uint64, guests []shows.Guest) {
	text, _ := json.Marshal(guestMessage{revision, append([]shows.Guest{}, guests...)}) // It has only strings and a number.
	// Players search a frame for the markers, so a subject must not contain one.
	w.payload = slices.Concat(guestMarker, bytes.ReplaceAll(unescapeHTML(text), []byte("liverelay-"), []byte(`liverelay\u002d`)))
	w.nextAudioTime = time.Time{}
	for track := range w.isDue {
		w.isDue[track] = true
	}
}

// WriteGuests replaces the Data of a frame that must carry the list, and disables a list that the publisher has sent
// itself. It precedes Writer.WriteCues, so that a marker in a cue's data cannot hide the list.
func (w *GuestWriter) WriteGuests(now time.Time, frame *media.Frame) {
	frame.Data = disableMarker(frame, guestMarker)
	switch {
	case w.payload == nil:
	case frame.Track == media.AudioTrack && !now.Before(w.nextAudioTime):
		if data := appendPadding(frame.Data, w.payload); data != nil {
			frame.Data, w.nextAudioTime = data, now.Add(guestAudioInterval)
		}
	case frame.Track.IsVideo() && (frame.Keyframe || w.isDue[frame.Track]):
		data := insertSEI(frame.Data, w.payload)
		if w.isDue[frame.Track] = len(data) > media.MaxFrameSize; !w.isDue[frame.Track] {
			frame.Data = data
		}
	}
}

// HasGuests reports whether frame carries a guest list, which may be empty.
func HasGuests(frame *media.Frame) bool { return bytes.Contains(getSearchedData(frame), guestMarker) }

// GuestReader follows the guest list for one player. Its zero value has no guests.
type GuestReader struct{ latest guestMessage }

// ReadGuests returns the newest list that any frame has carried, and whether frame has changed it. The caller must not
// modify it.
func (r *GuestReader) ReadGuests(frame *media.Frame) (guests []shows.Guest, isChanged bool) {
	if _, text, isFound := bytes.Cut(getSearchedData(frame), guestMarker); isFound {
		var message guestMessage
		if json.NewDecoder(bytes.NewReader(text)).Decode(&message) == nil && message.Revision > r.latest.Revision {
			isChanged, r.latest = !slices.Equal(message.Guests, r.latest.Guests), message
		}
	}
	return r.latest.Guests, isChanged
}
