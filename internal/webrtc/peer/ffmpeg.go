package peer

import (
	"slices"
	"time"
)

// The WHIP muxer of ffmpeg 9 deviates from DTLS in these ways (journal/real-publishers.md):
//
//  1. As the server, it discards the first DTLS datagram. The ClientHello is therefore sent several times.
//  2. As the server, it never retransmits its Finished. The keys are therefore installed without it, as in
//     RFC 7918: the server has already signed its key share and the client's random with the expected
//     certificate, and each SRTP packet confirms the keys.
//  3. It reads one datagram per frame. After any DTLS record that follows its handshake, that read blocks.
//     So it gets no second copy of the last flight, and no close_notify, after which it would never exit.
//     It gets no keepalives either, because a NACK would queue behind them at a low frame rate.
const (
	// ffmpegFirstFlightCopyCount leaves flightCopyCount copies after the discarded one.
	ffmpegFirstFlightCopyCount = flightCopyCount + 1
	// ffmpegMinRetransmissionInterval merges the retransmissions that both sides' 1 s timers cause at once.
	ffmpegMinRetransmissionInterval = 500 * time.Millisecond
	// ffmpegBlockedKeepaliveInterval supplies a blocking read for 60 video and 50 audio frames a second.
	ffmpegBlockedKeepaliveInterval = 8 * time.Millisecond
	// contentTypeApplicationData starts the record with which ffmpeg echoes a late record before it blocks.
	contentTypeApplicationData = 23
)

// ffmpegFlightFilter decides how often each DTLS flight is sent to ffmpeg.
type ffmpegFlightFilter struct {
	lastSize     int
	lastSendTime time.Time
}

func (f *ffmpegFlightFilter) filterFlight(now time.Time, datagrams [][]byte) [][]byte {
	size := len(slices.Concat(datagrams...))
	if size == 0 || size == f.lastSize && now.Sub(f.lastSendTime) < ffmpegMinRetransmissionInterval {
		return nil
	}
	if f.lastSize == 0 {
		datagrams = slices.Repeat(datagrams, ffmpegFirstFlightCopyCount)
	}
	f.lastSize = size
	f.lastSendTime = now
	return datagrams
}
