package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A voter cannot tell whether its disk is old, so it assumes at each start that it has forgotten votes and entries:
//
//  1. It waits for a report from all other voters. Or from a majority that votes and includes the leader, once every
//     candidacy that it may have voted in has expired. Either set overlaps each majority that it was part of.
//  2. It does not vote in the highest reported term, or in a lower one.
//  3. The best reported log is its floor. It votes for no log below the floor, and is no candidate below it.
//  4. A leader forgets a voter's acknowledgments whenever their link is replaced.
//
// If fewer than a majority of the disks belong to the group, confirmed entries may be on none of them. The group then
// continues from the best log in a new generation, and a disk of an earlier generation is discarded if it returns.
type survey struct {
	floor      position
	hasBestLog bool
	// isMember is set if the disk has a list of voters, which means that it has caught up before.
	isMember bool
}

const (
	// maxCampaignDuration is Raft's longest election timeout, measured by a clock that a pause does not stop.
	maxCampaignDuration = 2 * electionTimeout
	minReportAge        = maxCampaignDuration + electionTimeout
	// generationShift makes a term's upper half its generation: the Unix time at which the generation began.
	generationShift = 32
)

var errNewGeneration = errors.New("another voter has a log of a later generation")

func getGeneration(term uint64) uint64 { return term >> generationShift }

func makeNewGeneration(previousTerm uint64, now time.Time) (term uint64) {
	return max(getGeneration(previousTerm)+1, uint64(now.Unix())) << generationShift
}

// report is what a voter tells another when their link opens, and periodically.
type report struct {
	State    State
	Term     uint64
	Last     position
	IsMember bool
	Version  int
	// LinkAge is a lower bound of how long the receiver had been running when the report was made.
	LinkAge time.Duration
}

func (v *voter) makeReport() report {
	return report{State: v.state, Term: v.term, Last: v.last, IsMember: v.isMember && v.last.Index > 0, Version: v.options.Version}
}

// reviewReports runs at each tick and report.
func (v *voter) reviewReports() error {
	var unreachable []string
	summary, bestID, leaderTerm := v.makeReport(), v.id, uint64(0)
	var memberCount, votingCount int
	for index, name := range v.options.Names {
		id, r := uint64(index+1), v.makeReport()
		if l := v.links[id]; l != nil && l.report.State != "" {
			r = l.report
		} else if id != v.id {
			unreachable, summary.Version = append(unreachable, name), 0
			continue
		}
		if order := r.Last.compare(summary.Last); order > 0 || order == 0 && id < bestID {
			summary.Last, bestID = r.Last, id
		}
		summary.Term, summary.Version = max(summary.Term, r.Term), min(summary.Version, r.Version)
		if r.IsMember {
			memberCount++
		}
		if r.State.IsVoting() && r.LinkAge >= minReportAge {
			if votingCount++; r.State == StateLeader {
				leaderTerm = max(leaderTerm, r.Term)
			}
		}
	}
	v.updateStatus(func(s *Status) {
		s.UnreachableVoters, v.commonVersion = unreachable, max(v.commonVersion, summary.Version)
	})
	majority := len(v.options.Voters)/2 + 1
	isComplete := len(unreachable) == 0 || votingCount >= majority && leaderTerm == summary.Term

	switch generation := getGeneration(summary.Last.Term); {
	case v.state != StateSurveying && generation > getGeneration(v.term):
		return errNewGeneration
	case v.state == StateSurveying && !isComplete:
		v.setState(StateSurveying, "waiting for "+strings.Join(unreachable, ", "))
	case v.state == StateSurveying && v.last.Index > 0 && generation > getGeneration(v.last.Term):
		v.options.Logger.Warn("discarding the voter's files, because the group has continued without a majority of its disks")
		if err := DiscardFiles(v.options.Disk); err != nil {
			return err
		}
		return errNewGeneration
	case v.state == StateSurveying:
		if memberCount < majority && getGeneration(summary.Term) == generation {
			v.options.Logger.Info("starting a new generation", "disks_with_data", memberCount, "last_index", summary.Last.Index)
			summary.Term = makeNewGeneration(summary.Term, v.options.Now())
		}
		v.state, v.floor, v.hasBestLog = StateCatchingUp, summary.Last, bestID == v.id
		return v.startNode(summary.Term)
	case isComplete && summary.Last.compare(v.floor) < 0:
		v.floor = summary.Last // The earlier floor was an entry that no disk has kept.
	}
	return nil
}

// advanceState follows Raft's state once the log has reached the floor.
func (v *voter) advanceState(isLeader bool) {
	previous := v.state
	switch {
	case isLeader:
		v.state = StateLeader
	case v.state.IsVoting() || v.last.compare(v.floor) >= 0:
		v.state = StateFollower
	}
	if v.state.IsVoting() && !previous.IsVoting() {
		v.isMember = true
		v.storage.inbox.post(func() error { return writeStoredVoters(v.options.Disk, v.options.Names) })
	}
	v.setState(v.state, "")
}

func (v *voter) isAdmissible(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return v.state.IsVoting() || position{message.GetLogTerm(), message.GetIndex()}.compare(v.floor) >= 0
	case raftpb.MsgVoteResp:
		return v.campaignTime.IsZero() || time.Since(v.campaignTime) <= maxCampaignDuration
	default:
		return true
	}
}

// forgetAcknowledgments resets the leader's progress of a voter. An odd number of voters has the same majority without it.
func (v *voter) forgetAcknowledgments(id uint64) {
	if v.state == StateLeader {
		v.node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
		v.node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
	}
}

// KeepsMajority reports whether the voters in other lack a majority without those in names.
func KeepsMajority(names, other []string) bool {
	return len(slices.DeleteFunc(slices.Clone(other), func(name string) bool { return slices.Contains(names, name) })) <= len(other)/2
}

// CheckDisk returns the error with which Run would refuse disk, given Options.Names.
func CheckDisk(disk Disk, names []string) error {
	_, err := checkStoredVoters(disk, names)
	return err
}

// checkStoredVoters refuses a list of voters that lacks a majority of the disk's list, because that majority could go on
// as a second group. Voters with different lists do not link, so one that keeps a majority ends the earlier group.
func checkStoredVoters(disk Disk, voters []string) (isMember bool, err error) {
	stored, err := readStoredVoters(disk)
	if !KeepsMajority(voters, stored) {
		return false, fmt.Errorf("the voters %v lack a majority of the previous voters %v: replace fewer at a time, "+
			"or run `liverelay shows recover` if the others are lost", voters, stored)
	}
	return len(stored) > 0, err
}
