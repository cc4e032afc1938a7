package viewer

import (
	"testing"
	"time"
)

func TestRelayTimeFollowsAStepWithinOneVerification(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, -time.Second, time.Hour} {
		s := startPlaying(t)
		for s.runFor(time.Minute); s.Now().Sub(s.engine.current.clockSampleTime) <= maxClockSampleAge; {
			s.runFor(100 * time.Millisecond)
		}
		s.relayClockOffset = step
		stepTime := s.Now()
		if s.engine.VerifyRelayTime(s.Now(), stepTime) {
			s.failf("step of %v: a sample from before it counts as a verification", step)
		}
		s.runFor(cleanRTT + slack)
		relayTime, _ := s.engine.ConvertToRelayTime(s.Now())
		if deviation := relayTime.Sub(s.Now()) - step; !s.engine.VerifyRelayTime(s.Now(), stepTime) || deviation.Abs() > slack {
			s.failf("step of %v: the estimate is off by %v after a round trip, expected a verified one within %v", step, deviation, slack)
		}
	}
}
