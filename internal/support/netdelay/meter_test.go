package netdelay

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func recordRoundTrips(m *Meter, roundTrip time.Duration, count int) {
	for range count {
		m.RecordRoundTrip(time.Now(), roundTrip)
	}
}

func TestOnlyLateAnswersOfMostPeersAreADelay(t *testing.T) {
	for name, test := range map[string]struct {
		lateCount           int
		roundTrip, expected time.Duration
	}{
		"one pause of this process": {4, time.Minute, 0},
		"half of the peers":         {sampleCount / 2, time.Second, 0},
		"most peers":                {sampleCount/2 + 1, time.Second, time.Second},
		"below MinDelay":            {sampleCount, MinDelay - 1, 0},
		"above maxDelay":            {sampleCount, time.Minute, maxDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			var meter Meter
			recordRoundTrips(&meter, time.Millisecond, sampleCount)
			recordRoundTrips(&meter, test.roundTrip, test.lateCount)
			if delay := meter.GetDelay(time.Now()); delay != test.expected {
				t.Errorf("%s: delay = %v, expected %v", name, delay, test.expected)
			}
		})
	}
}

func TestDelayDecaysWithAndWithoutAnswers(t *testing.T) {
	for _, answerCount := range []int{0, sampleCount} {
		synctest.Test(t, func(t *testing.T) {
			var meter Meter
			recordRoundTrips(&meter, maxDelay, sampleCount)
			recordRoundTrips(&meter, time.Millisecond, answerCount)
			halved, final := meter.GetDelay(time.Now().Add(halfLife)), meter.GetDelay(time.Now().Add(14*time.Second))
			if halved != maxDelay/2 || final != 0 {
				t.Errorf("%d answers: delays = %v and %v, expected %v and 0", answerCount, halved, final, maxDelay/2)
			}
		})
	}
}

func TestTimeoutFollowsADelayThatRisesAfterItsStart(t *testing.T) {
	const timeout, delay = time.Second, 500 * time.Millisecond
	for name, test := range map[string]struct {
		meter                    *Meter
		lateDuration             time.Duration
		minExpected, maxExpected time.Duration
	}{
		"no meter":       {nil, 0, timeout, timeout},
		"timely network": {new(Meter), 0, timeout, timeout},
		"late network":   {new(Meter), time.Minute, timeout + 11*delay, timeout + 12*delay},
		"falling delay":  {new(Meter), timeout, timeout + 3*delay, timeout + 6*delay},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			ctx, cancel := test.meter.WithTimeout(t.Context(), timeout, ConnectionRoundTrips)
			defer cancel()
			for delayTime := timeout / 2; delayTime < test.lateDuration; delayTime += 100 * time.Millisecond {
				defer time.AfterFunc(delayTime, func() { recordRoundTrips(test.meter, delay, sampleCount) }).Stop()
			}
			<-ctx.Done()
			if elapsed := time.Since(startTime); elapsed < test.minExpected || elapsed > test.maxExpected ||
				!errors.Is(ctx.Err(), context.DeadlineExceeded) {
				t.Errorf("%s: %v after %v, expected the deadline after %v to %v", name, ctx.Err(), elapsed, test.minExpected, test.maxExpected)
			}
		})
	}
}

func TestIdleReaderClosesOnlyASilentInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		input, output := io.Pipe()
		reader := new(Meter).NewIdleReader(input, timeout, func() { _ = input.Close() })
		go func() {
			for range 3 {
				time.Sleep(timeout - 1)
				_, _ = output.Write([]byte{0})
			}
		}()
		startTime := time.Now()
		data, err := io.ReadAll(reader)
		if elapsed, expected := time.Since(startTime), 3*(timeout-1)+timeout; len(data) != 3 || err == nil || elapsed != expected {
			t.Errorf("%d bytes and error %v after %v, expected 3 and a timeout after %v", len(data), err, elapsed, expected)
		}
	})
}
