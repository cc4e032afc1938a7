package control

// ShowState is the stage of a show, as viewers and the backend see it.
type ShowState uint8

// The values of ShowState.
const (
	// ShowStateUnknown comes from a relay that has no answer from the directory yet.
	ShowStateUnknown ShowState = iota
	ShowStateNotStarted
	ShowStateLive
	ShowStateHostReconnecting
	ShowStateEnded
)

var showStateNames = [...]string{"unknown", "not_started", "live", "host_reconnecting", "ended"}

// String returns the name that the public APIs use.
func (s ShowState) String() string {
	if int(s) >= len(showStateNames) {
		return showStateNames[ShowStateUnknown]
	}
	return showStateNames[s]
}
