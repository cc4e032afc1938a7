package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// DepartureRetention is how long a node that has not returned counts as down.
const DepartureRetention = time.Hour

// Departure is a member that has disappeared without draining first.
type Departure struct {
	Name string    `json:"name"`
	Role Role      `json:"role"`
	Time time.Time `json:"time"`
	// HasStopped is true if the member announced its exit, and so is not running beyond a partition.
	HasStopped bool `json:"-"`
	// NodeAddress is the member's last node RPC address. It is empty in a departure that was decoded from JSON.
	NodeAddress string `json:"-"`
}

// ListDepartures returns the nodes that went down in the last hour and have not returned.
func (l *List) ListDepartures() []Departure {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pruneDepartures("")
	return append([]Departure{}, l.departures...)
}

// drainNotice names a process that leaves: after a drain, or with kindStopNotice without Member.Draining.
type drainNotice struct {
	Name     string `json:"name"`
	Instance uint32 `json:"run"`
}

// sendDrainNotices tells each member of a drain, because the news of the departure ends the gossip of Member.Draining.
// A node without that field, such as a gateway, sends kindStopNotice.
func (l *List) sendDrainNotices() {
	l.mutex.Lock()
	self, peers := l.self, slices.Collect(maps.Values(l.peers))
	l.mutex.Unlock()
	kind := kindStopNotice
	if self.Draining {
		kind = kindDrainNotice
	}
	message := append([]byte{kind}, EncodeJSON(drainNotice{self.Name, self.Instance})...)
	for _, peer := range peers {
		if l.gossip.SendBestEffort(peer.node, message) != nil {
			l.counters.droppedMessages.Add(1)
		}
	}
}

// handleExitNotice takes kindDrainNotice or kindStopNotice, and works before and after the departure.
func (l *List) handleExitNotice(kind byte, notice drainNotice) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasDrained := kind == kindDrainNotice
	for index, departure := range l.departures {
		if departure.Name == notice.Name {
			l.departures[index].HasStopped = true
		}
	}
	if hasDrained {
		l.pruneDepartures(notice.Name)
	}
	id := ids.DeriveRelayID(notice.Name)
	if current, isMember := l.peers[id]; isMember && current.member.Instance == notice.Instance {
		current.hasStopped, current.member.Draining = true, hasDrained
		if l.peers[id] = current; hasDrained {
			l.publishTopology()
		}
	}
}

// recordDeparture requires the mutex.
func (l *List) recordDeparture(member Member, hasStopped bool) {
	if member.Name != "" && !member.Draining {
		l.departures = append(l.departures, Departure{member.Name, member.Role, time.Now(), hasStopped, member.NodeAddress})
	}
}

// pruneDepartures removes the expired departures and that of returnedName. It requires the mutex.
func (l *List) pruneDepartures(returnedName string) {
	l.departures = slices.DeleteFunc(l.departures, func(departure Departure) bool {
		return departure.Name == returnedName || time.Since(departure.Time) > DepartureRetention
	})
}
