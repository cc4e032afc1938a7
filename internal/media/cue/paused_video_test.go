package cue

import (
	"testing"
	"time"
)

func TestAgeIncludesALongPauseOfTheVideo(t *testing.T) {
	message := Message{AgeMillis: 4000, TTLSeconds: 600, WriteTimeMillis: startTime.UnixMilli()}
	for pause, expected := range map[time.Duration]bool{135 * time.Second: false, time.Hour: true} {
		if age, isExpired := message.ComputeAge(startTime.Add(pause)); age != pause+4*time.Second || isExpired != expected {
			t.Errorf("after %v: age %v and expired = %t, expected 4s more and %t", pause, age, isExpired, expected)
		}
	}
}
