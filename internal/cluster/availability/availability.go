// Package availability defines the one value that says whom a relay serves. A relay's detectors only feed it.
// Admission, probe answers, placement, passes, readiness and metrics read it.
package availability

// State says which viewers a relay takes. Each value takes fewer than the one before it.
type State uint8

const (
	// Open takes joins, resumes and optional moves.
	Open State = iota
	// ResumesOnly takes the viewers of a failed relay. It takes a join only if no relay of the region is Open.
	ResumesOnly
	// Closed keeps its viewers, and takes none.
	Closed
	// Evacuating takes no viewers, and asks its own to move.
	Evacuating
	// StateCount is the number of states.
	StateCount
)

func (s State) String() string {
	return [StateCount]string{"open", "resumes_only", "closed", "evacuating"}[s]
}

// Reason is why a relay is not Open, or has refused a request. Gossip carries these numbers.
type Reason uint8

// The values of Reason. docs/overload.md describes them.
const (
	ReasonNone Reason = iota
	ReasonCPU
	ReasonUplink
	ReasonSlots
	ReasonDraining
	ReasonIsolated
	ReasonOriginOnly
	ReasonAccessUnknown
	ReasonShowCutOff
	ReasonShowLimit
	ReasonHandshakeQueue
	ReasonUnfinishedJoins
	ReasonTicketInUse
	ReasonPublisherLoad
	// ReasonCount is the number of reasons.
	ReasonCount
)

var reasonNames = [ReasonCount]string{
	"none", "cpu", "uplink", "slots", "draining", "isolated", "origin_only", "access_unknown", "show_cut_off",
	"show_limit", "handshake_queue", "unfinished_joins", "ticket_in_use", "publisher_load",
}

func (r Reason) String() string {
	if r >= ReasonCount {
		return "unknown" // From a later version.
	}
	return reasonNames[r]
}

// Value is a relay's availability. The zero value is Open up to the relay's configured capacity.
type Value struct {
	State  State
	Reason Reason
	// MeasuredCapacity is how many viewers the relay serves without degrading any, or 0 if it has met no limit
	// below its configured capacity.
	MeasuredCapacity int
	// CutOffShows holds the shows for which the relay is Evacuating, whatever State says. If they are too many, it has
	// those with the largest audiences, and the others' viewers learn it from a refusal.
	CutOffShows ShowSet
}

// LimitCapacity returns the lower of configuredCapacity and the measured one.
func (v Value) LimitCapacity(configuredCapacity int) int {
	if v.MeasuredCapacity == 0 {
		return configuredCapacity
	}
	return min(v.MeasuredCapacity, configuredCapacity)
}

// SpareCapacity returns how many more viewers a relay with this Value invites.
func (v Value) SpareCapacity(configuredCapacity, viewerCount int) int {
	if v.State != Open {
		return 0
	}
	return max(v.LimitCapacity(configuredCapacity)-viewerCount, 0)
}
