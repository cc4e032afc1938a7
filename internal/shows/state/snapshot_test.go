package state

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

var updatesFormat = flag.Bool("update-format", false, "rewrite testdata/version-N.*, which is allowed only before N is released")

type logEntry struct {
	Time    int64
	Command []byte
}

// makeRandomLog uses every command and field, on few shows and publishers so that they meet.
func makeRandomLog(t testing.TB, seed uint64, count int) (entries []logEntry) {
	random, r := rand.New(rand.NewPCG(seed, 0)), newTestRegistry(t)
	pick := random.IntN
	var reports []succession.Report
	for number := range uint64(count) {
		r.now += random.Int64N(10 << pick(28))
		show, id := fmt.Sprint("show-", pick(3)), SessionID(1+pick(3))
		added := r.makeCue(fmt.Sprint(pick(100)), []string{"", "a", "b"}[pick(3)], fmt.Sprint(pick(2)), time.Duration(1+pick(100))*time.Second)
		end := succession.End{Time: r.now - random.Int64N(minute), Cutoff: int64(pick(2)) * (r.now/second - 60), Message: "sold out"}
		event := Event{ID: fmt.Sprint(pick(10)), Type: "show.live", Show: show, Sequence: uint64(r.now), Data: []byte(`{}`)}
		if len(reports) == 0 || pick(4) == 0 {
			report := r.makeReport(succession.TokenDigest(pick(3)))
			report.Show, report.Publisher.IsStandby, report.Publisher.Settings.Record = show, pick(3) == 0, pick(2) == 0
			if len(reports) > 0 && pick(3) == 0 {
				report.Publisher = reports[len(reports)-1].Publisher
			}
			reports = append(reports[max(0, len(reports)-8):], report)
		}
		report := reports[pick(len(reports))]
		report.Status, report.MinRevision = succession.MediaStatus(max(0, pick(9)-4)), succession.Revision(r.now/millisecond)
		report.IsSourceSilent, report.HasVideoStopped = pick(4) == 0, pick(4) == 0
		if pick(20) == 0 {
			report.End = end
		}
		batch := Reports{Session: SessionID(1 + report.Connection%3), Number: 1 + number, Reports: []succession.Report{report}}
		if pick(4) == 0 {
			batch.Node = &Node{Name: fmt.Sprint(batch.Session), Region: sessionRegions[batch.Session], Role: []string{"relay", gatewayRole}[batch.Session%2], Address: "10.0.0.1:7831"}
		}
		commands := []Command{
			{Show: show, PostCue: &added}, {Show: show, DeleteCue: "a"}, {Show: show, End: &end},
			{Show: show, Patch: &shows.SettingsPatch{PresentationDelayMillis: new(400 * pick(2)), Record: new(pick(2) == 0)}},
			{CloseSession: id}, {ExpireSession: id}, {Suspect: &Suspicion{show, id, number - uint64(pick(3))}}, {PostEvent: &event},
			{AcknowledgeEvents: []Serial{Serial(r.now), 0}},
			{Import: []ImportedShow{{show, []cue.Cue{added}, event, []Event{event}, nil}}},
		}
		command := []Command{{Reports: &batch}, {Reports: &batch}, {AdvanceTime: true}, commands[pick(len(commands))]}[pick(4)]
		entries = append(entries, logEntry{r.now, Encode(command)})
	}
	return entries
}

func applyEntries(t testing.TB, s *State, entries ...logEntry) *State {
	for _, entry := range entries {
		var command Command
		if err := Decode(entry.Command, &command); err != nil {
			t.Fatal(err)
		}
		s.Apply(entry.Time, &command)
	}
	return s
}

func restoreState(t testing.TB, write func(io.Writer) error) *State {
	var buffer bytes.Buffer
	if err := write(&buffer); err != nil {
		t.Fatal(err)
	}
	restored, err := Restore(&buffer)
	if err != nil {
		t.Fatal(err)
	}
	return restored
}

// A snapshot is written while later commands run, so the race detector checks that they share nothing that changes.
func TestVoterThatRestoresASnapshotReachesTheSameState(t *testing.T) {
	for seed := range uint64(100) {
		entries := makeRandomLog(t, seed, 600)
		original, restored := applyEntries(t, New(), entries[:5*seed]...), make(chan *State)
		write := original.Snapshot()
		go func() { restored <- applyEntries(t, restoreState(t, write), entries[5*seed:]...) }()
		expected := encodeState(t, applyEntries(t, original, entries[5*seed:]...))
		for _, s := range []*State{<-restored, applyEntries(t, restoreState(t, write), entries[5*seed:]...)} {
			if !bytes.Equal(encodeState(t, s), expected) || s.GetStatistics() != original.GetStatistics() {
				t.Fatalf("seed %d: the states differ", seed)
			}
		}
	}
}

func TestEveryShowEndsAndIsForgottenAfterItsRelaysHaveGone(t *testing.T) {
	for seed := range uint64(100) {
		r := &testRegistry{State: applyEntries(t, New(), makeRandomLog(t, seed, 300)...), t: t}
		r.now = r.Time
		for id := range sessionRegions {
			r.apply(Command{ExpireSession: id})
		}
		r.advance(unreachableTimeout + 2*second)
		for _, info := range r.ListShows("", 10) {
			if state := info.State.String(); state != "ended" && state != "not_started" {
				t.Fatalf("seed %d: %s is %s", seed, info.Show, state)
			}
		}
		for range 3 {
			r.now += patchRetention
			r.apply(Command{AdvanceTime: true})
		}
		if r.shows.Len()+r.outbox.Len()+r.deadlines.Len()+r.cueSize+len(r.usedIDs)+len(r.sessionShows)+len(r.waitingShows) != 0 {
			t.Fatalf("seed %d: statistics = %+v, expected nothing", seed, r.GetStatistics())
		}
	}
}

// All voters must give a stored log the same meaning, so a change of a rule or of a field's name needs a new Version.
func TestStoredLogAndSnapshotKeepTheirMeaning(t *testing.T) {
	logPath, snapshotPath := "testdata/version-1.log.cbor", "testdata/version-1.snapshot.cbor"
	if *updatesFormat {
		entries := makeRandomLog(t, 1, 300)
		for path, content := range map[string][]byte{logPath: Encode(entries), snapshotPath: encodeState(t, applyEntries(t, New(), entries...))} {
			if err := os.WriteFile(path, content, 0o644); err != nil {
				t.Fatal(err)
			}
		}
	}
	var entries []logEntry
	encoded, _ := os.ReadFile(logPath)
	snapshot, _ := os.ReadFile(snapshotPath)
	restored, err := Restore(bytes.NewReader(snapshot))
	if err != nil || Decode(encoded, &entries) != nil {
		t.Fatalf("%s or %s is unreadable: %v", logPath, snapshotPath, err)
	}
	if !bytes.Equal(encodeState(t, applyEntries(t, New(), entries...)), snapshot) || !bytes.Equal(encodeState(t, restored), snapshot) {
		t.Fatalf("the log or the snapshot no longer gives the state in %s", snapshotPath)
	}
	for _, damaged := range [][]byte{snapshot[:len(snapshot)-1], snapshot[:1], append([]byte{Version + 1}, snapshot[1:]...)} {
		if _, err := Restore(bytes.NewReader(damaged)); err == nil {
			t.Fatalf("a snapshot of %d bytes and version %d is accepted", len(damaged), damaged[0])
		}
	}
}

// A command that panics would stop every voter, also after each restart.
func FuzzApply(f *testing.F) {
	entries := makeRandomLog(f, 2, 60)
	for index := range len(entries) - 1 {
		f.Add(entries[index].Command, entries[index+1].Command)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := applyEntries(t, New(), entries...)
		for _, encoded := range [][]byte{first, second, Encode(Command{AdvanceTime: true})} {
			var command Command
			if Decode(encoded, &command) == nil {
				s.Apply(s.Time+minute, &command)
			}
		}
		if !bytes.Equal(encodeState(t, restoreState(t, s.Snapshot())), encodeState(t, s)) {
			t.Fatal("the snapshot does not restore the state")
		}
	})
}

func FuzzRestore(f *testing.F) {
	f.Add(encodeState(f, applyEntries(f, New(), makeRandomLog(f, 3, 20)...)))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if s, err := Restore(bytes.NewReader(snapshot)); err == nil {
			restoreState(t, s.Snapshot())
		}
	})
}
