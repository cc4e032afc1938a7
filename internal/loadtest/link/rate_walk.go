package link

import (
	"math"
	"math/rand/v2"
	"time"
)

// RateWalk describes an AR(1) process with one step a second, which is added to the logarithm of a rate. The
// zero value keeps the rate constant.
type RateWalk struct {
	// Sigma is the stationary standard deviation, and Correlation that of consecutive steps.
	Sigma, Correlation float64
}

// walkProcess draws steps on demand from its own random stream, so they do not depend on the traffic.
type walkProcess struct {
	walk   RateWalk
	random *rand.Rand
	// factors[i] multiplies the rate in the second that begins i seconds after startTime.
	startTime time.Duration
	factors   []float64
}

func (p *walkProcess) start(walk RateWalk, seeds *rand.PCG) {
	if walk.Sigma > 0 {
		p.walk = walk
		p.random = rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))
		p.factors = []float64{math.Exp(walk.Sigma * p.random.NormFloat64())}
	}
}

func (p *walkProcess) discardBefore(now time.Duration) {
	for len(p.factors) > 1 && p.startTime+time.Second <= now {
		p.factors = p.factors[1:]
		p.startTime += time.Second
	}
}

// getFactor returns the rate's multiplier at a time, and when it next changes.
func (p *walkProcess) getFactor(at time.Duration) (factor float64, until time.Duration) {
	if p.walk.Sigma == 0 {
		return 1, never
	}
	index := int(max(at-p.startTime, 0) / time.Second)
	for len(p.factors) <= index {
		correlation := p.walk.Correlation
		innovation := p.walk.Sigma * math.Sqrt(1-correlation*correlation) * p.random.NormFloat64()
		p.factors = append(p.factors, math.Exp(correlation*math.Log(p.factors[len(p.factors)-1])+innovation))
	}
	return p.factors[index], p.startTime + time.Duration(index+1)*time.Second
}
