package state

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

const (
	testShow  = "shoes"
	startTime = 1_800_000_000 * second
)

// sessionRegions are those of the sessions 1 to 3.
var sessionRegions = map[SessionID]string{1: "eu", 2: "eu", 3: "us"}

// testRegistry passes each command through its encoding.
type testRegistry struct {
	*State
	t            testing.TB
	now          int64
	reportNumber uint64
}

func newTestRegistry(t testing.TB) *testRegistry {
	r := &testRegistry{State: New(), t: t, now: startTime}
	for id := range SessionID(3) {
		r.openSession(id + 1)
	}
	return r
}

func (r *testRegistry) apply(command Command) Effects {
	var decoded Command
	if err := Decode(Encode(command), &decoded); err != nil {
		r.t.Fatal(err)
	}
	return r.Apply(r.now, &decoded)
}

// advance passes time as the leader's ticks do.
func (r *testRegistry) advance(duration int64) {
	for endTime := r.now + duration; r.now < endTime; {
		if r.now = min(r.now+second, endTime); r.IsDeadlineDue(r.now) {
			r.apply(Command{AdvanceTime: true})
		}
	}
}

func (r *testRegistry) openSession(id SessionID, reports ...succession.Report) {
	r.reportNumber++
	r.apply(Command{Reports: &Reports{id, r.reportNumber, &Node{Name: fmt.Sprint(id), Region: sessionRegions[id]}, reports}})
}

func (r *testRegistry) report(id SessionID, reports ...succession.Report) {
	r.reportNumber++
	r.apply(Command{Reports: &Reports{id, r.reportNumber, nil, reports}})
}

// makeReport returns the first connection of a publisher whose offer is now.
func (r *testRegistry) makeReport(token succession.TokenDigest) succession.Report {
	r.now++
	return succession.Report{
		Show: testShow, Connection: succession.ConnectionID(r.now), StatusTime: r.now,
		Publisher: succession.Publisher{ID: succession.PublisherID(r.now), Token: token, TokenIssuedAt: r.now / second, Subject: fmt.Sprint("seller-", token)},
	}
}

// publish reports a new publisher, and lets a second pass.
func (r *testRegistry) publish(id SessionID, token succession.TokenDigest) succession.Report {
	report := r.makeReport(token)
	r.report(id, report)
	r.advance(second)
	return report
}

func (r *testRegistry) reconnect(id SessionID, report succession.Report) succession.Report {
	r.now++
	report.Connection, report.Status = succession.ConnectionID(r.now), succession.StatusSending
	r.report(id, report)
	return report
}

func (r *testRegistry) setStatus(id SessionID, report *succession.Report, status succession.MediaStatus) {
	report.Status, report.StatusTime = status, r.now
	r.report(id, *report)
}

func (r *testRegistry) expectSource(expected succession.Report) {
	r.t.Helper()
	if source := r.MakeDecision(testShow, 0).Source; source != expected.Connection {
		r.t.Fatalf("source = %d, expected %d", source, expected.Connection)
	}
}

func (r *testRegistry) expectCloseReason(id SessionID, report succession.Report, expected succession.CloseReason) {
	r.t.Helper()
	if reason, found := r.MakeDecision(testShow, id).Connections[report.Connection]; !found || reason != expected {
		r.t.Fatalf("close reason = %d, found = %v, expected %d", reason, found, expected)
	}
}

// takeEvents acknowledges the outbox, and returns it in the order of the sequences.
func (r *testRegistry) takeEvents() (events []Event) {
	for serial, event := r.FindEvent(0); event != nil; serial, event = r.FindEvent(0) {
		events = append(events, *event)
		r.apply(Command{AcknowledgeEvents: []Serial{serial}})
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return events
}

// expectEvents compares the type, without its prefix, and the reason of each new event.
func (r *testRegistry) expectEvents(expected ...string) []Event {
	r.t.Helper()
	var names []string
	events := r.takeEvents()
	for _, event := range events {
		names = append(names, strings.TrimSpace(strings.TrimPrefix(event.Type, "show.")+" "+event.Reason))
	}
	if !slices.Equal(names, expected) {
		r.t.Fatalf("events = %q, expected %q", names, expected)
	}
	return events
}

func (r *testRegistry) makeCue(id, key, data string, lifetime time.Duration) cue.Cue {
	made, err := cue.New(time.UnixMicro(r.now), id, json.RawMessage(data), lifetime)
	if err != nil {
		r.t.Fatal(err)
	}
	made.Key = key
	return made
}

// expectPost compares the status of the refusal, which is 0 if there is none.
func (r *testRegistry) expectPost(added cue.Cue, expected int) {
	r.t.Helper()
	if refusal := cmp.Or(r.apply(Command{Show: testShow, PostCue: &added}).Refusal, &Refusal{}); refusal.Status != expected {
		r.t.Fatalf("refusal of %s = %+v, expected the status %d", added.ID, refusal, expected)
	}
}

func (r *testRegistry) expectCues(expected ...string) {
	r.t.Helper()
	var ids []string
	for _, c := range r.MakeDecision(testShow, 0).Cues {
		ids = append(ids, c.ID)
	}
	if !slices.Equal(ids, expected) {
		r.t.Fatalf("cues = %q, expected %q", ids, expected)
	}
}

func encodeState(t testing.TB, s *State) []byte {
	var buffer bytes.Buffer
	if err := s.Snapshot()(&buffer); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}
