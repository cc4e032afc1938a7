package admission

import "time"

const (
	// MinRetryAfter is the lower bound of every retry-after.
	MinRetryAfter = 500 * time.Millisecond
	// While joins are refused for lack of CPU time, the retry-after grows with the refusals per handshake, up to
	// this factor. Otherwise the retries of a growing crowd displace the handshakes.
	maxRetryFactor = 10
	// It exceeds twice the usual one by at most maxRetryExtension. That is 4.5 to 6.5 s, so every viewer plays normally
	// within 10 s of the end of an overload.
	maxRetryExtension = 3500 * time.Millisecond
	// overloadDecay is applied every 100 ms, so the counts cover about a second.
	overloadDecay = 0.9
	// handshakeCountOffset is added to the handshake count, so that a few refusals on an idle shard are no overload.
	handshakeCountOffset = 100
	// joinDuration is about the CPU time of a join with its first keyframe, on a busy machine.
	joinDuration = time.Millisecond
)

// RetryAfter returns a duration that is uniform in [MinRetryAfter, 3*MinRetryAfter). It takes the jitter from
// randomID, so all copies of a request get the same answer.
func RetryAfter(randomID []byte) time.Duration {
	return MinRetryAfter + time.Duration(deriveSeed(randomID)%uint64(2*MinRetryAfter))
}

// overloadMeter holds decaying counts of a shard's handshakes, of the further joins that its idle time would have
// served, and of the joins that it refused for lack of CPU time.
type overloadMeter struct{ handshakeCount, spareCount, refusalCount float64 }

func (m *overloadMeter) decayCounts(idleTime time.Duration) {
	m.spareCount = overloadDecay * (m.spareCount + float64(idleTime)/float64(joinDuration))
	m.handshakeCount *= overloadDecay
	m.refusalCount *= overloadDecay
}

// overloadRatio is 1 at one refused join for two handshakes. Retries displace nothing while the shard has idle time.
func (m *overloadMeter) overloadRatio() float64 {
	return 2 * m.refusalCount / (m.handshakeCount + m.spareCount + handshakeCountOffset)
}

func (m *overloadMeter) extendRetryAfter(retryAfter time.Duration) time.Duration {
	ratio := m.overloadRatio()
	return min(time.Duration(float64(retryAfter)*min(1+ratio*ratio, maxRetryFactor)), 2*retryAfter+maxRetryExtension)
}
