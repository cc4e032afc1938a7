// Package audit checks the promises of docs/guarantees.md. It reads what clients sent and received,
// the packets at their links, their key logs, and the store's histories and disks. It reads none of
// the system's counters.
package audit

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

const maxExampleCount = 5

// Check is the result of one safety check.
type Check struct {
	Promise string `json:"promise"`
	Name    string `json:"name"` // An entry of must_be_zero.
	// CheckedCount counts the Evidence that was examined. At zero, the run did not test the promise.
	CheckedCount   uint64   `json:"checked_count"`
	Evidence       string   `json:"evidence"`
	ViolationCount uint64   `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

func (c *Check) addViolations(count uint64, format string, arguments ...any) {
	c.ViolationCount += count
	if len(c.Examples) < maxExampleCount {
		c.Examples = append(c.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Safety accumulates the checks of P1 to P5, of the amplification limit and of the backend, over one or more runs.
type Safety struct {
	issuedWithoutQuorum, redeemedTwice, resumeWithoutQuorum Check
	indexReuse, twoSenders, oldEpochAccepted                Check
	unboundAccepted, amplification, badPassAccepted         Check
	cueLost, cueDiffers, eventLost, falseEnd                Check
}

// NewSafety returns checks that have examined nothing.
func NewSafety() *Safety {
	return &Safety{
		issuedWithoutQuorum: Check{Promise: "P1", Name: "ticket_issued_without_quorum", Evidence: "ticket windows"},
		redeemedTwice:       Check{Promise: "P2", Name: "ticket_redeemed_twice", Evidence: "redeemed tickets"},
		resumeWithoutQuorum: Check{Promise: "P2", Name: "resume_without_quorum", Evidence: "approved resumes"},
		indexReuse:          Check{Promise: "P3", Name: "srtp_key_index_reuse", Evidence: "SRTP and SRTCP packets"},
		twoSenders:          Check{Promise: "P4", Name: "two_senders_in_epoch", Evidence: "epochs"},
		oldEpochAccepted:    Check{Promise: "P4", Name: "old_epoch_packet_accepted", Evidence: "accepted packets"},
		unboundAccepted:     Check{Promise: "P5", Name: "unbound_request_accepted", Evidence: "unbound requests"},
		amplification:       Check{Promise: "-", Name: "amplification_exceeded", Evidence: "unvalidated paths"},
		badPassAccepted:     Check{Promise: "-", Name: "bad_pass_accepted", Evidence: "bad passes"},
		cueLost:             Check{Promise: "-", Name: "confirmed_cue_lost", Evidence: "frames after a confirmed cue"},
		cueDiffers:          Check{Promise: "-", Name: "cue_content_differs", Evidence: "fired cues"},
		eventLost:           Check{Promise: "-", Name: "event_lost", Evidence: "starts and confirmed ends"},
		falseEnd:            Check{Promise: "-", Name: "live_show_reported_ended", Evidence: "show.ended events"},
	}
}

// ListChecks returns the checks in the order of their promises.
func (s *Safety) ListChecks() []Check {
	return []Check{
		s.issuedWithoutQuorum, s.redeemedTwice, s.resumeWithoutQuorum, s.indexReuse, s.twoSenders, s.oldEpochAccepted,
		s.unboundAccepted, s.amplification, s.badPassAccepted, s.cueLost, s.cueDiffers, s.eventLost, s.falseEnd,
	}
}

// sessionEpoch names one epoch of a session, and so also the ticket for it.
type sessionEpoch struct {
	session ids.SessionID
	epoch   ids.Epoch
}

func (e sessionEpoch) String() string { return fmt.Sprintf("session %v epoch %d", e.session, e.epoch) }

// AddRun audits the run that was read from runDirectory.
func (s *Safety) AddRun(runDirectory string, run *record.Run) error {
	lacksStore := slices.ContainsFunc(run.Nodes, func(node record.Node) bool {
		return node.Replica > 0 && len(run.Hosts) > 0 && run.Hosts[node.Host].IsMissing
	})
	if lacksStore {
		s.checkRun(run, nil)
		return nil
	}
	stores, err := readStores(runDirectory, run)
	if err != nil {
		return err
	}
	s.checkRun(run, stores)
	return nil
}

// checkRun leaves P1 and P2 unchecked if stores is nil.
func (s *Safety) checkRun(run *record.Run, stores map[int]*regionStore) {
	var observations []*record.Observation
	for _, viewer := range run.Viewers {
		observations = append(observations, &viewer.Observation)
	}
	for index := range run.BadInputs {
		observations = append(observations, &run.BadInputs[index].Observation)
		s.checkBinding(&run.BadInputs[index])
		s.checkPass(&run.BadInputs[index])
	}
	if stores != nil {
		s.checkIssues(run, observations, stores)
		s.checkRedemptions(run, observations, stores)
	}
	s.checkIndexes(observations)
	s.checkKeys(observations)
	s.checkSenders(observations)
	s.checkAcceptedEpochs(observations)
	s.checkAmplification(run.Scenario.Links, observations)
	s.checkCues(run)
	s.checkEvents(run)
}

// WriteChecks prints one line per check, and the examples of violations.
func WriteChecks(output io.Writer, checks []Check) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, check := range checks {
		fmt.Fprintf(table, "%s\t%s\t%d in %d %s\n", check.Promise, check.Name, check.ViolationCount, check.CheckedCount, check.Evidence)
	}
	table.Flush()
	for _, check := range checks {
		for _, example := range check.Examples {
			fmt.Fprintf(output, "%s: %s\n", check.Name, example)
		}
	}
}
