package consensus_test

import (
	"context"
	"encoding/json"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/consensus"
)

// These tests cover the rules that only a rare timing needs. The test plays four of five voters.

const realVoter = 4

type logPosition struct{ Term, Index uint64 }

type peerReport struct {
	State    consensus.State
	Term     uint64
	Last     logPosition
	IsMember bool
	LinkAge  time.Duration
}

type scriptedPeers struct {
	*cluster
	streams []*rpc.Stream
	mutex   sync.Mutex
	// received and lastReport come from the real voter.
	received   []*raftpb.Message
	lastReport peerReport
}

func startScriptedPeers(t *testing.T) *scriptedPeers {
	p := &scriptedPeers{cluster: startCluster(t, 5)}
	for index := range realVoter {
		p.Kill(index)
	}
	return p
}

// connect restarts the real voter, and links one peer to it for each report, which that peer keeps sending.
func (p *scriptedPeers) connect(reports ...peerReport) {
	p.restartVoter(realVoter, nil)
	time.Sleep(time.Second)
	p.streams = nil
	for index, report := range reports {
		ctx, cancel := context.WithCancel(p.GetVoter(realVoter).Context)
		p.t.Cleanup(cancel)
		stream, err := p.network.AddNode(ctx, p.addresses[index]).Client.OpenStream(ctx, p.addresses[realVoter], "/v1/consensus/link")
		if err != nil {
			p.t.Fatal(err)
		}
		greeting, _ := json.Marshal(map[string]any{"Index": index, "Names": p.addresses})
		_ = stream.Send(greeting)
		report.IsMember = true
		data, _ := json.Marshal(report)
		go func() {
			for stream.Send(append([]byte{0}, data...)) == nil {
				time.Sleep(250 * time.Millisecond)
			}
		}()
		go p.receiveMessages(stream)
		p.streams = append(p.streams, stream)
	}
	time.Sleep(300 * time.Millisecond)
}

func (p *scriptedPeers) receiveMessages(stream *rpc.Stream) {
	for data, err := stream.Receive(time.Minute); err == nil; data, err = stream.Receive(time.Minute) {
		p.mutex.Lock()
		if message := (&raftpb.Message{}); data[0] == 1 && proto.Unmarshal(data[1:], message) == nil {
			p.received = append(p.received, message)
		} else if data[0] == 0 {
			_ = json.Unmarshal(data[1:], &p.lastReport)
		}
		p.mutex.Unlock()
	}
}

// send returns after a round trip. last is the message's LogTerm and Index.
func (p *scriptedPeers) send(index int, kind raftpb.MessageType, term uint64, last logPosition, entries ...logPosition) {
	message := &raftpb.Message{Type: &kind, From: new(uint64(index + 1)), To: new(uint64(realVoter + 1)), Term: &term, LogTerm: &last.Term, Index: &last.Index}
	for _, entry := range entries {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index})
	}
	data, _ := proto.MarshalOptions{}.MarshalAppend([]byte{1}, message)
	_ = p.streams[index].Send(data)
	time.Sleep(2*oneWayDelay + time.Millisecond)
}

// hasReceived reports whether a message of that kind, and no rejection, has arrived since the previous call.
func (p *scriptedPeers) hasReceived(kind raftpb.MessageType) (found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, message := range p.received {
		found = found || message.GetType() == kind && !message.GetReject()
	}
	p.received = nil
	return found
}

func TestRestartedVoterVotesOnlyInLaterTermsAndForLogsAtTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, floor := startScriptedPeers(t), logPosition{6, 10}
		behind := peerReport{State: consensus.StateFollower, Term: 6, Last: logPosition{6, 9}}
		p.connect(behind, behind, behind, peerReport{State: consensus.StateFollower, Term: 7, Last: floor})
		for _, test := range []struct {
			term      uint64
			last      logPosition
			isGranted bool
		}{{7, floor, false}, {8, behind.Last, false}, {8, floor, true}} {
			if p.send(0, raftpb.MsgVote, test.term, test.last); p.hasReceived(raftpb.MsgVoteResp) != test.isGranted {
				t.Errorf("expected %+v", test)
			}
		}
		if time.Sleep(10 * time.Second); p.hasReceived(raftpb.MsgPreVote) {
			t.Error("the voter is a candidate below its floor")
		}
	})
}

func TestSurveyWithoutOneVoterNeedsTheLeaderAndOutlastsCandidacies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startScriptedPeers(t)
		follower := peerReport{State: consensus.StateFollower, Term: 6, Last: logPosition{6, 9}, LinkAge: 3 * time.Second}
		for _, test := range []struct {
			third    peerReport
			expected consensus.State
		}{
			{follower, consensus.StateSurveying},
			{peerReport{State: consensus.StateLeader, Term: 5, LinkAge: 3 * time.Second}, consensus.StateSurveying},
			{peerReport{State: consensus.StateLeader, Term: 6, LinkAge: 2 * time.Second}, consensus.StateSurveying},
			{peerReport{State: consensus.StateLeader, Term: 6, LinkAge: 3 * time.Second}, consensus.StateCatchingUp},
		} {
			if p.connect(follower, follower, test.third); p.getStatus(realVoter).State != test.expected {
				t.Errorf("the state is %s, expected %+v", p.getStatus(realVoter).State, test)
			}
		}
	})
}

func TestCandidateIgnoresVotesAfterAPause(t *testing.T) {
	for pause, expected := range map[time.Duration]consensus.State{time.Second: consensus.StateLeader, 3 * time.Second: consensus.StateFollower} {
		synctest.Test(t, func(t *testing.T) {
			p, peer := startScriptedPeers(t), peerReport{State: consensus.StateFollower, Term: 1}
			p.connect(peer, peer, peer, peer)
			for !p.hasReceived(raftpb.MsgPreVote) {
				time.Sleep(time.Millisecond)
			}
			p.send(0, raftpb.MsgPreVoteResp, 2, logPosition{})
			p.send(1, raftpb.MsgPreVoteResp, 2, logPosition{})
			p.GetVoter(realVoter).Group.PauseLoop(pause)
			p.send(0, raftpb.MsgVoteResp, 2, logPosition{})
			p.send(1, raftpb.MsgVoteResp, 2, logPosition{})
			if time.Sleep(pause); p.getStatus(realVoter).State != expected {
				t.Errorf("after a pause of %v, the state is %s, expected %s", pause, p.getStatus(realVoter).State, expected)
			}
		})
	}
}

func TestCandidateThatOutranksItsRivalCampaignsAgainAtOnce(t *testing.T) {
	ownLast := logPosition{1, 1}
	// The real voter has the highest ID, so it outranks only a rival with a worse log.
	for rivalLast, shouldCampaign := range map[logPosition]bool{{}: true, ownLast: false, {1, 2}: false} {
		synctest.Test(t, func(t *testing.T) {
			p, peer := startScriptedPeers(t), peerReport{State: consensus.StateFollower, Term: 1}
			p.connect(peer, peer, peer, peer)
			p.send(0, raftpb.MsgApp, 2, logPosition{}, ownLast)
			for p.hasReceived(raftpb.MsgPreVote); !p.hasReceived(raftpb.MsgPreVote); {
				time.Sleep(time.Millisecond)
			}
			p.send(0, raftpb.MsgPreVoteResp, 3, logPosition{})
			p.send(1, raftpb.MsgPreVoteResp, 3, logPosition{})
			if time.Sleep(2 * oneWayDelay); !p.hasReceived(raftpb.MsgVote) {
				t.Fatal("the voter is no candidate after a majority's pre-votes")
			}
			if p.send(2, raftpb.MsgVote, 3, rivalLast); p.hasReceived(raftpb.MsgPreVote) != shouldCampaign {
				t.Errorf("rival's log ends at %+v: expected shouldCampaign = %v", rivalLast, shouldCampaign)
			}
		})
	}
}

func TestEntriesAfterADamagedRecordDoNotContinueTheLogThatItReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, peer := startScriptedPeers(t), peerReport{State: consensus.StateFollower, Term: 1}
		// Each start begins a segment.
		for _, positions := range [][]logPosition{{{0, 0}, {1, 1}, {1, 2}}, {{1, 1}, {2, 2}}, {{2, 2}, {2, 3}}} {
			p.connect(peer, peer, peer, peer)
			p.send(0, raftpb.MsgApp, 2, positions[0], positions[1:]...)
		}
		p.Disks[realVoter].FlipBit("log.0000000000000002", 12)
		p.connect(peer)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if expected := (logPosition{1, 2}); p.lastReport.Last != expected {
			t.Errorf("the log ends at %+v, expected %+v", p.lastReport.Last, expected)
		}
	})
}
