package playout

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/media/audio"
)

func TestTwoUnderrunsCauseNoThirdSwingWithin10Seconds(t *testing.T) {
	checkSwings(t, 20*time.Second, func(now time.Duration) bufferState {
		if second := now / time.Second; second == 0 || second == 3 {
			return bufferState{target: DefaultTargetDelay}
		}
		return bufferState{target: DefaultTargetDelay, excess: 2 * largeExcess, level: DefaultTargetDelay}
	})
}

func checkSwings(t *testing.T, duration time.Duration, getState func(now time.Duration) bufferState) {
	t.Helper()
	scorer := experience.NewScorer(experience.Config{HasAudio: true})
	var controller speedController
	var position time.Duration
	speed := 1.0
	for now := time.Duration(0); now < duration; now += controlInterval {
		speed = controller.chooseSpeed(now, getState(now), speed, DefaultPolicy().MaxStretch)
		played := time.Duration(speed * float64(controlInterval))
		scorer.PlayAudio(now, experience.AudioSpan{
			SampleCount: audio.CountSamples(controlInterval), CaptureTime: position, MediaDuration: played,
		})
		position += played
	}
	for _, impairment := range scorer.Finish(duration).Impairments {
		if impairment.Cause == experience.SpeedSwings {
			t.Errorf("third swing at %v", impairment.Start)
		}
	}
}

func TestSwingIntervalStartsWithAudibleFastPlayback(t *testing.T) {
	const target, maxStretch = 900 * time.Millisecond, 0.05
	early := bufferState{target: target, excess: -target / 2, level: target}
	late := bufferState{target: target, excess: 2 * largeExcess, level: target}
	lateAndEmpty := bufferState{target: target, excess: 2 * largeExcess}
	for firstFastDuration, expected := range map[time.Duration]float64{
		audibleDuration / 2: 1 + gentleStretch, 2 * audibleDuration: 1 + maxStretch,
	} {
		var controller speedController
		now, speed := time.Duration(0), 1.0
		runFor := func(duration time.Duration, state bufferState) {
			for end := now + duration; now < end; now += controlInterval {
				speed = controller.chooseSpeed(now, state, speed, maxStretch)
			}
		}
		runFor(time.Second, early)
		runFor(firstFastDuration, late)
		runFor(2*time.Second, lateAndEmpty)
		runFor(time.Second, late)
		runFor(time.Second, early)
		runFor(7*time.Second, late)
		if speed != expected {
			t.Errorf("firstFastDuration = %v: speed = %v, expected %v", firstFastDuration, speed, expected)
		}
	}
}

func TestRandomBufferStatesCauseNoThirdSwing(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		state := bufferState{target: DefaultTargetDelay}
		checkSwings(t, time.Minute, func(time.Duration) bufferState {
			if random.IntN(8) == 0 {
				state.excess = time.Duration(random.IntN(800)-300) * time.Millisecond
				state.level = time.Duration(random.IntN(1200)) * time.Millisecond
			}
			return state
		})
	}
}
