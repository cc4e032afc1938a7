package sessionlimit

import (
	"testing"
	"time"
)

func TestSenderClockFollowsSteps(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		var clock senderClock
		now, offset := time.Unix(1_800_000_000, 0), 5*time.Minute
		for index := range 20 {
			if now = now.Add(reportInterval); index == 5 {
				offset += step
			}
			sendTime := clock.findSendTime(now, now.Add(offset).UnixNano())
			if isSettled := index < 5 || index >= 10; isSettled && !sendTime.Equal(now) {
				t.Errorf("step %s: report %d has the delay %s, expected 0", step, index, now.Sub(sendTime))
			}
		}
	}
}
