package cue

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestAgeIncludesALongPauseOfTheVideo(t *testing.T) {
	message := Message{AgeMillis: 4000, TTLSeconds: 600, WriteTimeMillis: startTime.UnixMilli()}
	for pause, expected := range map[time.Duration]bool{135 * time.Second: false, time.Hour: true} {
		if age, isExpired := message.ComputeAge(startTime.Add(pause)); age != pause+4*time.Second || isExpired != expected {
			t.Errorf("after %v: age %v and expired = %t, expected 4s more and %t", pause, age, isExpired, expected)
		}
	}
}

// A live frame at a relay whose clock is an hour ahead has the same times as a frame from an hour ago.
func TestAgeAtARelayWithAWrongClock(t *testing.T) {
	message := Message{AgeMillis: 2000, TTLSeconds: 5, WriteTimeMillis: startTime.UnixMilli()}
	var violation error
	if age, isExpired := message.ComputeAge(startTime.Add(time.Hour)); age != 2*time.Second || isExpired {
		violation = fmt.Errorf("age %v and expired = %t, expected 2s and false", age, isExpired)
	}
	testtool.ExpectFailure(t, "a relay's clock that is ahead of the origin's ages cues", violation)
}
