package relaylink

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows"
)

func TestAudioWaitsForVideoUnlessTheShowHasADeadline(t *testing.T) {
	const duration = 3 * time.Second
	for _, deadlineMillis := range []int{0, 400} {
		p := newNetwork(t, 1).addPair(backboneRTT)
		show := p.addShow(1).subscribe(validToken)
		show.parentStream.SetSettings(shows.Settings{PresentationDelayMillis: deadlineMillis})
		p.run(2 * time.Second)
		sendTimes := map[time.Time]bool{}
		p.observe = func(sender side, _ []byte) { sendTimes[p.Now()] = sendTimes[p.Now()] || sender == sideParent }
		first := show.childStream.GetLatest(media.AudioTrack).Position
		p.run(duration)
		var maxDelay time.Duration
		for position := first; position <= show.childStream.GetLatest(media.AudioTrack).Position; position++ {
			frame := show.childStream.GetFrame(media.AudioTrack, position)
			maxDelay = max(maxDelay, frame.ArrivalTime.Sub(time.UnixMicro(frame.CaptureTime))-backboneRTT/2)
		}
		sendCount := 0
		for _, isParent := range sendTimes {
			if isParent {
				sendCount++
			}
		}
		maxExpectedDelay := maxSendInterval + 2*step
		if deadlineMillis == 0 {
			maxExpectedDelay += maxAudioHold
			if videoFrameCount := int(duration / videoFrameInterval); sendCount > videoFrameCount*11/10 {
				t.Errorf("%d sends for %d video frames, expected about as many", sendCount, videoFrameCount)
			}
		}
		if maxDelay > maxExpectedDelay {
			t.Errorf("deadline of %d ms: audio waited %v, expected at most %v", deadlineMillis, maxDelay, maxExpectedDelay)
		}
	}
}
