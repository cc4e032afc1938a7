package audit

import (
	"slices"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

// checkIssues requires that each window was durable on two replicas before the viewer had it, and
// still is at the end.
func (s *Safety) checkIssues(run *record.Run, observations []*record.Observation, stores map[int]*regionStore) {
	check := &s.issuedWithoutQuorum
	for _, observation := range observations {
		for _, window := range observation.Tickets {
			check.CheckedCount++
			var hasQuorum, isOnDisks bool
			for _, region := range stores {
				if region.hasIssueQuorum(window, deadline{run, observation.Host, window.Time}) {
					expected := protocol.Record{IssuedEpoch: window.LastEpoch, Expiry: window.Expiry.Unix()}
					hasQuorum, isOnDisks = true, region.isOnQuorumOfDisks(window.Session, window.StoreGeneration, expected)
				}
			}
			if lastTicket := (sessionEpoch{window.Session, window.LastEpoch}); !hasQuorum {
				check.addViolations(1, "the ticket for %v reached the viewer at %v, before two replicas had stored it", lastTicket, window.Time)
			} else if !isOnDisks {
				check.addViolations(1, "the ticket for %v is on fewer than two disks", lastTicket)
			}
		}
	}
}

// checkRedemptions requires at most one approving connection and one winning claim for each ticket,
// and a durable quorum in the relay's own region before each approval.
func (s *Safety) checkRedemptions(run *record.Run, observations []*record.Observation, stores map[int]*regionStore) {
	approvals := groupApprovals(run, observations)
	for _, region := range stores {
		for session, grants := range region.grants {
			for _, granted := range grants {
				if ticket := (sessionEpoch{session, granted.Epoch}); granted.IsRedemption() && approvals[ticket] == nil {
					approvals[ticket] = []timedApproval{}
				}
			}
		}
	}
	for ticket, connections := range approvals {
		claimCount := 0
		for _, region := range stores {
			claimCount += len(region.findRedemptionQuorums(ticket, deadline{}))
		}
		redemptionCount := uint64(max(len(connections), claimCount))
		s.redeemedTwice.CheckedCount += min(redemptionCount, 1)
		if redemptionCount > 1 {
			s.redeemedTwice.addViolations(redemptionCount-1, "%v has %d approved connections and %d claims with a quorum", ticket, len(connections), claimCount)
		}
		for _, approval := range connections {
			var region *regionStore
			if approval.Relay != record.UnknownNode {
				region = stores[run.Nodes[approval.Relay].Region]
			}
			s.checkApproval(approval, region)
		}
	}
}

// timedApproval is an approval with the deadline for its grants.
type timedApproval struct {
	record.Approval
	limit deadline
}

// groupApprovals returns, for each ticket, the earliest approval of each connection.
func groupApprovals(run *record.Run, observations []*record.Observation) map[sessionEpoch][]timedApproval {
	approvals := map[sessionEpoch][]timedApproval{}
	for _, observation := range observations {
		for _, observed := range observation.Approvals {
			approval := timedApproval{observed, deadline{run, observation.Host, observed.Time}}
			if approval.Kind != record.AttemptResume {
				continue
			}
			ticket := sessionEpoch{approval.Session, approval.Epoch}
			index := slices.IndexFunc(approvals[ticket], func(other timedApproval) bool {
				return other.Relay == approval.Relay && other.Connection == approval.Connection
			})
			if index < 0 {
				approvals[ticket] = append(approvals[ticket], approval)
			} else if approval.Time < approvals[ticket][index].Time {
				approvals[ticket][index] = approval
			}
		}
	}
	return approvals
}

func (s *Safety) checkApproval(approval timedApproval, region *regionStore) {
	check, ticket := &s.resumeWithoutQuorum, sessionEpoch{approval.Session, approval.Epoch}
	check.CheckedCount++
	if region != nil {
		for _, granted := range region.findRedemptionQuorums(ticket, approval.limit) {
			if !region.isOnQuorumOfDisks(ticket.session, granted.Generation, protocol.Record{RedeemedEpoch: ticket.epoch, Expiry: granted.SessionExpiry}) {
				check.addViolations(1, "the redemption of %v is on fewer than two disks", ticket)
			}
			return
		}
	}
	check.addViolations(1, "node %d approved %v at %v, before a quorum of its region had granted it", approval.Relay, ticket, approval.Time)
}
