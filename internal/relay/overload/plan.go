// Package overload measures what a relay can carry, and decides how its work gets cheaper when the demand is higher.
// It does no I/O and reads no clock: shards pass a Sample to the Controller, and apply its Plan. docs/overload.md
// describes the five steps, and journal/overload.md has the measurements behind the constants.
package overload

import (
	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/congestion"
)

const (
	// rankCount groups of viewers lose service in a fixed order, so that the degraded subset is stable.
	rankCount = 64
	// Renditions and suspension each have stageCount stages. A stage reaches all ranks before the next begins.
	stageCount = 2
	maxLevel   = stageCount * rankCount

	// middleBitrate lies between the top and the second rendition of usual ladders.
	middleBitrate = 1_300_000
	// Video of up to lowBitrate costs less than the audio and feedback beside it, so it is suspended last.
	lowBitrate = 500_000
)

// Each stage's congestion.ServiceLimits.MaxBitrate and SuspensionBitrate.
var (
	renditionCaps      = [stageCount]int{middleBitrate, 1}
	suspensionBitrates = [stageCount]int{lowBitrate, 1}
)

// Rank orders viewers: the lowest is degraded first.
type Rank uint8

// NewRank returns the rank that a random byte of a session's ID selects.
func NewRank(randomByte byte) Rank { return Rank(randomByte % rankCount) }

// level is the number of pairs of stage and rank to which a step applies.
type level int

// pickBitrate returns the value of the last stage that applies to rank, or 0.
func (l level) pickBitrate(rank Rank, bitrates [stageCount]int) int {
	if int(l) <= int(rank) {
		return 0
	}
	return bitrates[(int(l)-int(rank)-1)/rankCount]
}

// Step is a way to make work cheaper. A Plan uses the earliest steps that suffice.
type Step uint8

// The values of Step.
const (
	StepNone Step = iota
	StepBatches
	StepMoves
	StepRenditions
	StepRefusals
	StepSuspension
)

// Plan is the Controller's decision. It is immutable, and its zero value degrades nothing.
type Plan struct {
	// Step is the latest step in use.
	Step Step
	// Reason names the resource that limits ViewerCapacity.
	Reason availability.Reason
	// ViewerCapacity is how many viewers like the present ones need no degradation, or 0 if no limit was measured.
	ViewerCapacity int
	// MoveShare is the share of the viewers that should move to open relays.
	MoveShare float64
	// Utilization is the demand over the estimated capacity. Above 1, the region needs more relays.
	Utilization float64
	// LoweredCount and SuspendedCount are the viewers with a capped rendition, and without video.
	LoweredCount, SuspendedCount int

	// IsNetworkLate selects large batches and overload hints. Otherwise a long round trip would end the bundles, and
	// triple the packets in the queue that causes it. See journal/fleet-collapse.md.
	IsNetworkLate bool
	// IsShortOfCPU selects large batches and overload hints, and stops optional work.
	IsShortOfCPU                    bool
	renditionLevel, suspensionLevel level
	// maxJoinBitrate, unless it is 0, refuses the joins of shows without a rendition up to that bitrate.
	maxJoinBitrate int

	// maxSpeed is the congestion.ServiceLimits.MaxSpeed that fits the uplink.
	maxSpeed float64
	// hasHeavyLoss means that the uplink may just have filled.
	hasHeavyLoss bool
}

// IsActive reports whether the shards must pass a Sample, and apply the Plan, in each maintenance interval.
func (p *Plan) IsActive() bool {
	return p.IsShortOfCPU || p.IsNetworkLate || p.maxSpeed > 0 || p.hasHeavyLoss
}

// Limits returns the service of the viewers of rank.
func (p *Plan) Limits(rank Rank) congestion.ServiceLimits {
	return congestion.ServiceLimits{
		UsesLargeBatches:  p.IsShortOfCPU || p.IsNetworkLate,
		MaxBitrate:        p.renditionLevel.pickBitrate(rank, renditionCaps),
		MaxSpeed:          p.maxSpeed,
		SuspensionBitrate: p.suspensionLevel.pickBitrate(rank, suspensionBitrates),
	}
}

// CanServe reports whether a new viewer of a show with ladder could have its lowest rendition. A show whose
// renditions are not known yet counts as expensive.
func (p *Plan) CanServe(ladder *Ladder) bool {
	lowestBitrate := ladder.pickBitrate(0)
	return p.maxJoinBitrate == 0 || lowestBitrate > 0 && lowestBitrate <= p.maxJoinBitrate
}
