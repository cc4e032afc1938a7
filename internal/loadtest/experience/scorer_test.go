package experience

import (
	"math"
	"slices"
	"testing"
	"time"
)

const (
	millisecond   = time.Millisecond
	packetTime    = 20 * millisecond
	frameInterval = 2 * packetTime
	startTime     = 200 * millisecond
	defectTime    = 10 * time.Second
	endTime       = startTime + time.Minute
)

// tick is what a player does in one packetTime. The zero value plays both tracks at real time.
type tick struct {
	speedChange         float64
	jump, pictureOffset time.Duration
	isFrozen, isMuted   bool
	rendition           int
}

// playShow plays 1,000 kbit/s with a delay of 500 ms, and applies defect from defectTime for duration.
func playShow(hasAudio bool, duration time.Duration, defect func(elapsed time.Duration) tick) *Result {
	scorer := NewScorer(Config{FrameInterval: frameInterval, HasAudio: hasAudio})
	position := startTime - 500*millisecond
	hasSkipped := false
	for now := startTime; now < endTime; now += packetTime {
		var current tick
		if now >= defectTime && now < defectTime+duration {
			current = defect(now - defectTime)
		}
		position += current.jump
		hasSkipped = hasSkipped || current.jump != 0 || current.isFrozen && current.speedChange != -1
		if now%frameInterval == 0 && !current.isFrozen {
			scorer.ShowFrame(now, Frame{position + current.pictureOffset, current.rendition, 5000, hasSkipped})
			hasSkipped = false
		}
		played := time.Duration(float64(packetTime) * (1 + current.speedChange))
		if hasAudio && !current.isMuted {
			scorer.PlayAudio(now, AudioSpan{SampleCount: 960, CaptureTime: position, MediaDuration: played})
		}
		position += played
	}
	return new(scorer.Finish(endTime))
}

func repeatTick(current tick) func(time.Duration) tick {
	return alternateTicks(Never, current, current)
}

func alternateTicks(period time.Duration, ticks ...tick) func(time.Duration) tick {
	return func(elapsed time.Duration) tick { return ticks[elapsed/period%2] }
}

func sumResult(result *Result, offline ...Interval) (totals Totals) {
	totals.AddResult(result, Interval{0, Never}, offline)
	return totals
}

func listCauses(totals Totals) (causes []Cause) {
	for cause := range CauseCount {
		if totals.ImpairedByCause[cause] > 0 {
			causes = append(causes, cause)
		}
	}
	return causes
}

func TestEachRuleHoldsOnlyBeyondItsLimit(t *testing.T) {
	slow, fast := tick{speedChange: -0.04}, tick{speedChange: 0.04}
	delayPicture := func(limit time.Duration) func(time.Duration) tick {
		return func(elapsed time.Duration) tick {
			return tick{pictureOffset: prorate(-limit, min(elapsed, time.Second), time.Second)}
		}
	}
	for name, test := range map[string]struct {
		duration time.Duration
		defect   func(time.Duration) tick
		expected []Cause
	}{
		"speed 0.945":        {time.Second, repeatTick(tick{speedChange: -0.055}), nil},
		"speed 1.055":        {time.Second, repeatTick(tick{speedChange: 0.055}), nil},
		"speed 0.94":         {time.Second, repeatTick(tick{speedChange: -0.06}), []Cause{WrongSpeed}},
		"speed 1.06":         {time.Second, repeatTick(tick{speedChange: 0.06}), []Cause{WrongSpeed}},
		"picture for 160 ms": {120 * millisecond, repeatTick(tick{isFrozen: true}), []Cause{VideoSkipped}},
		"picture for 200 ms": {160 * millisecond, repeatTick(tick{isFrozen: true}), []Cause{Frozen, VideoSkipped}},
		"concealed packet":   {packetTime, repeatTick(tick{isMuted: true}), []Cause{AudioDamaged}},
		"sound ends":         {time.Hour, repeatTick(tick{isMuted: true}), []Cause{AudioDamaged}},
		"jump":               {packetTime, repeatTick(tick{jump: frameInterval}), []Cause{VideoSkipped, AudioDamaged}},
		"sound leads 90 ms":  {time.Hour, delayPicture(90 * millisecond), nil},
		"sound leads 91 ms":  {time.Hour, delayPicture(91 * millisecond), []Cause{OutOfSync}},
		"sound lags 185 ms":  {time.Hour, delayPicture(-185 * millisecond), nil},
		"sound lags 186 ms":  {time.Hour, delayPicture(-186 * millisecond), []Cause{OutOfSync}},
		"delay 2.9 s":        {48 * time.Second, repeatTick(tick{speedChange: -0.05}), nil},
		"delay 3.1 s":        {52 * time.Second, repeatTick(tick{speedChange: -0.05}), []Cause{Stale}},
		"two swings":         {3 * time.Second, alternateTicks(time.Second, slow, fast), nil},
		"three swings":       {4 * time.Second, alternateTicks(time.Second, slow, fast), []Cause{SpeedSwings}},
		"rare swings":        {time.Hour, alternateTicks(6*time.Second, slow, fast), nil},
		"one-sided changes":  {time.Hour, alternateTicks(time.Second, slow, tick{}), nil},
		"two renditions":     {time.Second, repeatTick(tick{rendition: 1}), nil},
		"three renditions": {
			2 * time.Second, alternateTicks(time.Second, tick{rendition: 1}, tick{rendition: 2}),
			[]Cause{RenditionChanges},
		},
	} {
		causes := listCauses(sumResult(playShow(true, test.duration, test.defect)))
		if !slices.Equal(causes, test.expected) {
			t.Errorf("%s: causes = %v, expected %v", name, causes, test.expected)
		}
	}
}

func TestUnimpairedPlaybackSettlesAtItsFirstFrame(t *testing.T) {
	for _, hasAudio := range []bool{false, true} {
		result := playShow(hasAudio, 0, nil)
		totals := sumResult(result)
		if result.FindSettleTime(0) != startTime || len(result.Impairments) != 1 || totals.Watched != time.Minute ||
			totals.Impaired+totals.Stall+totals.AudioDamage != 0 || math.Abs(totals.VideoKbps()-1000) > 5 {
			t.Errorf("hasAudio = %v: impairments = %v, totals = %+v", hasAudio, result.Impairments, totals)
		}
	}
}

func TestPictureWithoutSoundNeverSettles(t *testing.T) {
	scorer := NewScorer(Config{FrameInterval: frameInterval, HasAudio: true})
	for now := startTime; now < endTime; now += frameInterval {
		scorer.ShowFrame(now, Frame{CaptureTime: now})
	}
	result := scorer.Finish(endTime)
	totals := sumResult(&result)
	if result.FindSettleTime(0) != Never || totals.Watched != endTime-maxUnscoredStart ||
		totals.ImpairedPercent() != 100 {
		t.Errorf("settle time = %v, totals = %+v", result.FindSettleTime(0), totals)
	}
}

func TestSlowMotionWithoutAudioStallsAndCatchingUpRefundsNothing(t *testing.T) {
	defect := alternateTicks(time.Second, tick{speedChange: -0.5}, tick{speedChange: 0.5})
	totals := sumResult(playShow(false, 2*time.Second, defect))
	if math.Abs(totals.StallMsPerMinute()-500) > 20 || !slices.Equal(listCauses(totals), []Cause{WrongSpeed}) {
		t.Errorf("totals = %+v, expected a stall of 500 ms at a wrong speed", totals)
	}
}

func TestJitterWithinTheHysteresisIsNoStall(t *testing.T) {
	defect := alternateTicks(frameInterval, tick{pictureOffset: stallHysteresis}, tick{})
	if totals := sumResult(playShow(true, time.Hour, defect)); totals.Stall != 0 {
		t.Errorf("stall = %v, expected 0", totals.Stall)
	}
}

func TestOutageCountsOnceAndOnlyOutsideOfflineTime(t *testing.T) {
	result := playShow(true, 4*time.Second, repeatTick(tick{isFrozen: true, isMuted: true}))
	if totals := sumResult(result); totals.Stall != 4*time.Second || totals.AudioDamageMsPerMinute() != 4000 {
		t.Errorf("totals = %+v, expected 4 s of stall and of audio damage", totals)
	}
	totals := sumResult(result, Interval{defectTime, defectTime + 2500*millisecond})
	if totals.Watched != 57500*millisecond || totals.Impaired != 2500*millisecond ||
		totals.Stall != 1500*millisecond || totals.AudioDamage != 1500*millisecond {
		t.Errorf("totals = %+v, expected 1.5 s of outage and the second of the skip", totals)
	}
	for recoveryStart, expected := range map[time.Duration]time.Duration{
		4 * time.Second: 4 * time.Second, 6 * time.Second: 14*time.Second + instantDuration,
	} {
		if actual := result.FindResettleTime(recoveryStart); actual != expected {
			t.Errorf("resettle time from %v = %v, expected %v", recoveryStart, actual, expected)
		}
	}
	var delays []time.Duration
	for _, delay := range result.SampleLiveDelays(Interval{12 * time.Second, 14 * time.Second}) {
		delays = append(delays, delay)
	}
	if expected := []time.Duration{2540 * millisecond, 3540 * millisecond}; !slices.Equal(delays, expected) {
		t.Errorf("live delays = %v, expected %v", delays, expected)
	}
	if totals := sumResult(result.ExcludeSilences([]Interval{{defectTime, Never}})); totals.Impaired != 0 {
		t.Errorf("impaired = %v while the host was silent, expected 0", totals.Impaired)
	}
}

func TestQueuedDevicePlaysOnlyAtRealTime(t *testing.T) {
	for speed, expected := range map[float64][]Cause{
		1: nil, 0.95: {AudioDamaged}, 1.5: {WrongSpeed, AudioDamaged, OutOfSync},
	} {
		scorer := NewScorer(Config{FrameInterval: packetTime, HasAudio: true})
		device := NewQueuedDevice(scorer)
		now := time.Second
		for position := time.Duration(0); position < 2*defectTime; position += packetTime {
			jitter := position % (3 * packetTime) / 10
			device.EnqueuePacket(now+jitter, position, packetTime)
			scorer.ShowFrame(now+jitter, Frame{CaptureTime: position})
			if floorToSecond(position) == defectTime {
				now += time.Duration(float64(packetTime) / speed)
			} else {
				now += packetTime
			}
		}
		if causes := listCauses(sumResult(new(scorer.Finish(now)))); !slices.Equal(causes, expected) {
			t.Errorf("speed %v: causes = %v, expected %v", speed, causes, expected)
		}
	}
}

func BenchmarkScoreOneMinute(b *testing.B) {
	for b.Loop() {
		sumResult(playShow(true, 0, nil))
	}
}
