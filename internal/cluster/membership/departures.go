package membership

import (
	"slices"
	"time"
)

// departureRetention is how long a node that has not returned counts as down.
const departureRetention = time.Hour

// Departure is a member that has disappeared without draining first.
type Departure struct {
	Name string    `json:"name"`
	Role Role      `json:"role"`
	Time time.Time `json:"time"`
}

// ListDepartures returns the nodes that went down in the last hour and have not returned.
func (l *List) ListDepartures() []Departure {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pruneDepartures("")
	return append([]Departure{}, l.departures...)
}

// recordDeparture requires the mutex.
func (l *List) recordDeparture(member Member) {
	if member.Name != "" && !member.Draining {
		l.departures = append(l.departures, Departure{member.Name, member.Role, time.Now()})
	}
}

// pruneDepartures removes the expired departures and that of returnedName. It requires the mutex.
func (l *List) pruneDepartures(returnedName string) {
	l.departures = slices.DeleteFunc(l.departures, func(departure Departure) bool {
		return departure.Name == returnedName || time.Since(departure.Time) > departureRetention
	})
}
