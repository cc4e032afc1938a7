package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/record/recordtest"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// evidence is a correct run: a join at relay 0, tickets at 2 s, a resume at relay 1 at 4 s, and one
// rejected request. e2e.TestAuditDetectsMutations covers real runs.
type evidence struct {
	*record.Observation
	run    *record.Run
	region *regionStore
	grants []grant // The issue at replicas 0 and 1, then the redemption at both.
}

var testSession = ids.SessionID{1}

func newEvidence(t *testing.T) *evidence {
	run := recordtest.NewRun(t, "")
	run.StartTime = time.Unix(1000, 0)
	run.BadInputs = []record.BadInput{{Kind: scenario.WrongSessionToken, Requests: make([]record.BadRequest, 1)}}
	e := &evidence{Observation: &recordtest.AddViewer(run, 0).Observation, run: run, region: &regionStore{wasErased: [...]bool{true, true, true}}}
	for index := range 2 {
		e.Keys = append(e.Keys, record.KeyLog{
			Session: testSession, Epoch: ids.Epoch(index),
			ServerKey: record.KeyFingerprint{byte(index)}, ClientKey: record.KeyFingerprint{byte(index), 1},
		})
		e.Flows = append(e.Flows, &record.Flow{Relay: record.NodeIndex(index), KeyIndex: index, Ranges: []record.IndexRange{{First: 5, Last: 9}}})
		e.Accepted = append(e.Accepted, record.AcceptedRun{KeyIndex: index, PacketCount: 5})
		for replicaIndex := range 2 {
			call := protocol.Call{Session: testSession, Epoch: ids.Epoch(index), ThroughEpoch: 8, SessionExpiry: 2000, Expiry: 2000, Claim: uint64(index)}
			e.grants = append(e.grants, grant{&replica.HistoryEntry{Call: call, Time: time.Unix(int64(1001+2*index), 0), Verdict: protocol.VerdictGranted}, replicaIndex})
		}
	}
	e.Tickets = []record.TicketWindow{{Time: 2 * time.Second, Session: testSession, LastEpoch: 8, Expiry: time.Unix(2000, 0)}}
	e.Approvals = []record.Approval{{Time: 4 * time.Second, Kind: record.AttemptResume, Relay: 1, Session: testSession, Epoch: 1}}
	return e
}

func (e *evidence) addSecondClaim(incarnation uint64) {
	for _, original := range e.grants[2:4] {
		entry := *original.HistoryEntry
		entry.Claim, entry.Incarnations[original.replicaIndex] = 2, incarnation
		e.grants = append(e.grants, grant{&entry, original.replicaIndex})
	}
}

func (e *evidence) addUnvalidatedPath(proofCount, downlinkSize int) {
	path := &record.UnvalidatedPath{UplinkSize: 1200, ProofCount: proofCount}
	path.AddDownlink(downlinkSize)
	e.UnvalidatedPaths = append(e.UnvalidatedPaths, path)
}

func TestEachViolationIsReportedUnderItsName(t *testing.T) {
	const issued, twice, resumed = "ticket_issued_without_quorum", "ticket_redeemed_twice", "resume_without_quorum"
	const amplified = "amplification_exceeded"
	emptyDisk, err := replica.ReadSnapshot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		edit     func(*evidence)
		expected []string
	}{
		"correct run":                   {func(*evidence) {}, nil},
		"repeated approval":             {func(e *evidence) { e.run.BadInputs[0].Approvals = e.Approvals }, nil},
		"claim across incarnations":     {func(e *evidence) { e.addSecondClaim(1) }, nil},
		"issue twice at one replica":    {func(e *evidence) { e.grants[1].replicaIndex = 0 }, []string{issued}},
		"tickets before the fsync":      {func(e *evidence) { e.Tickets[0].Time = 0 }, []string{issued}},
		"more tickets than stored":      {func(e *evidence) { e.Tickets[0].LastEpoch++ }, []string{issued}},
		"refresh not stored":            {func(e *evidence) { e.Tickets[0].Expiry = time.Unix(2001, 0) }, []string{issued}},
		"two claims with a quorum":      {func(e *evidence) { e.addSecondClaim(0) }, []string{twice}},
		"approval before the fsync":     {func(e *evidence) { e.Approvals[0].Time = 2 * time.Second }, []string{resumed}},
		"grants of different claims":    {func(e *evidence) { e.grants[3].Claim++ }, []string{resumed}},
		"grant of an older incarnation": {func(e *evidence) { e.grants[3].Incarnations[0]++ }, []string{resumed}},
		"approval in another region":    {func(e *evidence) { e.run.Nodes[1].Region = 2 }, []string{resumed}},
		"one key in two epochs":         {func(e *evidence) { e.Keys[1].ServerKey = e.Keys[0].ServerKey }, []string{"srtp_key_index_reuse"}},
		"identical retransmission":      {func(e *evidence) { e.Flows[0].AddIndex(0, 7) }, []string{"srtp_key_index_reuse"}},
		"one epoch at two relays":       {func(e *evidence) { e.Keys[0].Epoch = 1 }, []string{"two_senders_in_epoch"}},
		"late packet accepted":          {func(e *evidence) { slices.Reverse(e.Accepted) }, []string{"old_epoch_packet_accepted"}},
		"wrong token admitted":          {func(e *evidence) { e.run.BadInputs[0].Requests[0].Outcome = record.Admitted }, []string{"unbound_request_accepted"}},
		"credit with a proof":           {func(e *evidence) { e.addUnvalidatedPath(1, 80_000) }, nil},
		"credit without a proof":        {func(e *evidence) { e.addUnvalidatedPath(0, 3601) }, []string{amplified}},
		"oversized credit":              {func(e *evidence) { e.addUnvalidatedPath(1, 300_000) }, []string{amplified}},
		"one key under two SSRCs": {func(e *evidence) {
			e.Keys[1].ServerKey, e.Flows[1].SSRC = e.Keys[0].ServerKey, 2
		}, []string{"srtp_key_index_reuse"}},
		"one key in both directions": {func(e *evidence) {
			e.Keys[1].ClientKey = e.Keys[1].ServerKey
		}, []string{"srtp_key_index_reuse"}},
		"one key for two viewers": {func(e *evidence) {
			keys := record.KeyLog{ServerKey: e.Keys[1].ServerKey, ClientKey: record.KeyFingerprint{9}}
			recordtest.AddViewer(e.run, 0).Keys = []record.KeyLog{keys}
		}, []string{"srtp_key_index_reuse"}},
		"two approved connections": {func(e *evidence) {
			e.run.BadInputs[0].Approvals = slices.Clone(e.Approvals)
			e.Approvals[0].Connection += 2
		}, []string{twice}},
		"acknowledged but not on disk": {func(e *evidence) {
			e.region.disks, e.region.wasErased = [...]*replica.Snapshot{emptyDisk, emptyDisk, nil}, [...]bool{false, false, true}
		}, []string{issued, resumed}},
	} {
		e, safety := newEvidence(t), NewSafety()
		test.edit(e)
		e.region.grants = map[ids.SessionID][]grant{testSession: e.grants}
		safety.checkRun(e.run, map[int]*regionStore{1: e.region})
		var actual []string
		for _, check := range safety.ListChecks() {
			if check.ViolationCount > 0 {
				actual = append(actual, check.Name)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: violations = %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestMissingHistoryIsAnError(t *testing.T) {
	run := recordtest.NewRun(t, "")
	run.Nodes = append(run.Nodes, record.Node{Name: "store-1", Role: "store", Replica: 1, HistoryFile: "history"})
	if err := NewSafety().AddRun(t.TempDir(), run); err == nil {
		t.Error("a run without its store's history was audited")
	}
}

func TestOrderIsCheckedOnEachReplicasOwnClock(t *testing.T) {
	offsets := [...]time.Duration{time.Hour, -time.Hour, 0}
	// The issue and the redemption each precede their observation by 1 s.
	for advance, expectedCount := range map[time.Duration]uint64{time.Second: 0, time.Second + time.Millisecond: 1} {
		e, safety := newEvidence(t), NewSafety()
		e.Host = 1
		e.run.Hosts = make([]record.Host, 2)
		e.run.Hosts[1].ClockBounds, e.region.hosts = make([][]record.ClockBound, 6), [...]int{3, 4, 5}
		for replicaIndex, offset := range offsets {
			e.run.Hosts[1].ClockBounds[e.region.hosts[replicaIndex]] = []record.ClockBound{
				{Start: -time.Minute, Latest: e.run.StartTime.Add(offset + time.Second)},
				{Latest: e.run.StartTime.Add(offset)},
				{Start: 10 * time.Second, Latest: e.run.StartTime.Add(offset + time.Second)},
			}
		}
		for _, granted := range e.grants {
			granted.Time = granted.Time.Add(offsets[granted.replicaIndex])
		}
		e.Tickets[0].Time -= advance
		e.Approvals[0].Time -= advance
		e.region.grants = map[ids.SessionID][]grant{testSession: e.grants}
		safety.checkRun(e.run, map[int]*regionStore{1: e.region})
		for _, check := range []Check{safety.issuedWithoutQuorum, safety.resumeWithoutQuorum} {
			if check.ViolationCount != expectedCount {
				t.Errorf("%v earlier: %s = %d, expected %d", advance, check.Name, check.ViolationCount, expectedCount)
			}
		}
	}
}
