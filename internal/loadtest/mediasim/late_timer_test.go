package mediasim

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/native/sender"
)

func TestLateTimersDoNotLowerTheCapacityEstimate(t *testing.T) {
	shallowLink, bitrate := goodLink, 0
	shallowLink.BufferBytes = 20_000
	trial := Trial{Show: standardShow, Link: shallowLink, WakeInterval: 20 * millisecond}
	trial.OnPoll = func(_ time.Duration, sender *sender.Sender, _ *receiver.Receiver) {
		bitrate = sender.GetStatistics().Bitrate
	}
	runSeeds(t, trial, func(t *testing.T, _ *Result) {
		if bitrate < 7_500_000 {
			t.Errorf("the estimate is %d bit/s, expected at least half of the link's 15 Mbit/s", bitrate)
		}
	})
}
