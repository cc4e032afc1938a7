package record

import (
	"cmp"
	"slices"
	"time"
)

const (
	// TimestampTolerance is how far an event's timestamp may precede its cause, for clock errors.
	TimestampTolerance = 2 * time.Second
	// restartBoundaryDelay after an end's answer separates the earlier events from those of the restart. It is twice the
	// largest clock error of a valid run, and under half of the backend's least wait before a restart.
	restartBoundaryDelay = 500 * time.Millisecond
)

// ExpectedEvent is a start, or an end that got a 2xx, with the first delivery of its event.
type ExpectedEvent struct {
	Show int
	Type string
	// Time is that of the start's first media, or of the 2xx. DeliveryTime is Never without a delivery.
	Time, DeliveryTime time.Duration
}

// GetDeadline returns the time after which the event is lost.
func (e ExpectedEvent) GetDeadline(lastFaultTime time.Duration) time.Duration {
	return max(e.Time, lastFaultTime) + EventTimeout
}

// ListDeliveriesByShow returns each show's deliveries in order of arrival. Element 0 has those of unknown shows.
func (r *Run) ListDeliveriesByShow() [][]Delivery {
	byShow := make([][]Delivery, len(r.Shows)+1)
	isEarlier := func(a, b Delivery) int { return cmp.Compare(a.Time, b.Time) }
	for _, delivery := range slices.SortedFunc(slices.Values(r.Backend.Deliveries), isEarlier) {
		byShow[delivery.Show] = append(byShow[delivery.Show], delivery)
	}
	return byShow
}

// ListExpectedEvents returns nothing for a scenario without a backend, which has no webhook receiver.
func (r *Run) ListExpectedEvents() (events []ExpectedEvent) {
	if !r.Scenario.HasBackend() {
		return nil
	}
	for rank, deliveries := range r.ListDeliveriesByShow() {
		if rank > 0 {
			events = append(events, r.Shows[rank-1].listExpectedEvents(rank, deliveries)...)
		}
	}
	return events
}

// getRestartBoundary returns the earliest timestamp of an event that follows endCount ends.
func (s *Show) getRestartBoundary(endCount int) time.Duration {
	if endCount == 0 {
		return -Never
	}
	return s.Ends[endCount-1].GetEnd() + restartBoundaryDelay
}

// listExpectedEvents gives each start and each end the events that are dated from then until the next one. After a slow
// end, the next can follow within TimestampTolerance.
func (s *Show) listExpectedEvents(rank int, deliveries []Delivery) (events []ExpectedEvent) {
	addEvent := func(eventType, reason string, eventTime, from, until time.Duration) {
		event := ExpectedEvent{Show: rank, Type: eventType, Time: eventTime, DeliveryTime: Never}
		for _, delivery := range deliveries {
			timestamp := delivery.Timestamp.Duration()
			if delivery.Type == eventType && delivery.Reason == reason && from <= timestamp && timestamp < until {
				event.DeliveryTime = min(event.DeliveryTime, delivery.Time.Duration())
			}
		}
		events = append(events, event)
	}
	starts := slices.CompactFunc(slices.Clone(s.Sessions), func(a, b PublisherSession) bool { return a.EndCount == b.EndCount })
	for index, start := range starts {
		until := Never
		if index+1 < len(starts) {
			until = max(starts[index+1].StartTime-TimestampTolerance, s.getRestartBoundary(starts[index+1].EndCount))
		}
		// An origin can have had media in an earlier session, and have died before it acknowledged any.
		addEvent(EventLive, "", start.StartTime, s.getRestartBoundary(start.EndCount), until)
	}
	for index, end := range s.Ends {
		from, until := max(end.Start.Duration()-TimestampTolerance, s.getRestartBoundary(index)), Never
		if index+1 < len(s.Ends) {
			until = max(s.Ends[index+1].Start.Duration()-TimestampTolerance, s.getRestartBoundary(index+1))
		}
		// A show that had no publisher gives no event.
		hadPublisher := slices.ContainsFunc(starts, func(start PublisherSession) bool { return start.EndCount == index })
		if hadPublisher && !end.HasGivenUp {
			addEvent(EventEnded, ReasonOperator, end.GetEnd(), from, until)
		}
	}
	return events
}
