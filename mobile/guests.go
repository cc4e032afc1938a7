package mobile

import (
	"time"

	"github.com/liverelay/liverelay/client"
)

// Guest is a client.Guest.
type Guest struct{ Show, Subject string }

// GuestList holds the other people in a show. It never changes.
type GuestList struct{ guests []client.Guest }

// GetCount returns the number of guests.
func (l *GuestList) GetCount() int { return len(l.guests) }

// GetGuest returns null unless index is from 0 to GetCount() - 1.
func (l *GuestList) GetGuest(index int) *Guest {
	if index < 0 || index >= len(l.guests) {
		return nil
	}
	return new(Guest(l.guests[index]))
}

// GuestListener receives a Player's guests, or a Publisher's other participants. It is called like a Listener.
type GuestListener interface {
	OnGuestsChange(guests *GuestList)
}

// GuestVideoSink is a VideoSink for all guests. Each show needs a decoder of its own.
type GuestVideoSink interface {
	OnGuestVideo(show string, data []byte, captureTimeMicros, delayMicros int64, isKeyframe, isDecodeOnly bool)
}

func convertGuestListener(listener GuestListener) func([]client.Guest) {
	if listener == nil {
		return nil
	}
	return func(guests []client.Guest) { listener.OnGuestsChange(&GuestList{guests}) }
}

func convertGuestSink(sink GuestVideoSink) func(string, client.VideoFrame) {
	if sink == nil {
		return nil
	}
	return func(show string, frame client.VideoFrame) {
		delay := max(time.Until(frame.PresentationTime), 0).Microseconds()
		sink.OnGuestVideo(show, frame.Data, frame.CaptureTime.UnixMicro(), delay, frame.IsKeyframe, frame.IsDecodeOnly)
	}
}

func convertGuestStatistics(source client.Statistics, isPlayed bool) *Statistics {
	if !isPlayed {
		return nil
	}
	return convertStatistics(source)
}

// GetGuestStatistics returns a snapshot, or null unless the Player plays a guest with that show.
func (p *Player) GetGuestStatistics(show string) *Statistics {
	return convertGuestStatistics(p.viewer.GetGuestStatistics(show))
}

// GetParticipantStatistics returns a snapshot, or null unless the Publisher plays a participant with that show.
func (p *Publisher) GetParticipantStatistics(show string) *Statistics {
	return convertGuestStatistics(p.publisher.GetParticipantStatistics(show))
}

// ReadAudio is like Player.ReadAudio, for the other participants. The samples are silent without a ParticipantListener.
func (p *Publisher) ReadAudio(sampleCount int, outputLatencyMicros int64) []byte {
	return readAudio(p.publisher.ReadAudio, sampleCount, outputLatencyMicros)
}
