package showlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/replicated/replicatedtest"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

// testRegion has three stores, and then two gateways.
type testRegion struct {
	t     *testing.T
	nodes []*replicatedtest.Node
	logs  [5]*Log
}

func startRegion(t *testing.T) *testRegion {
	t.Parallel()
	r := &testRegion{t: t, nodes: replicatedtest.NewNodes(t, authtest.New(t).Keyring, 5)}
	r.startNodes(0, 1, 2, 3, 4)
	for _, log := range r.logs {
		storetest.WaitUntil(t, "a synchronized log", log.IsSynchronized)
	}
	return r
}

func (r *testRegion) startNodes(indexes ...int) {
	for _, index := range indexes {
		var err error
		if r.logs[index], err = Open(r.nodes[index].Options); err != nil {
			r.t.Fatal(err)
		}
		r.nodes[index].Start(r.t, r.logs[index])
	}
}

// postCue returns the status of the admin API.
func (r *testRegion) postCue(gatewayIndex int, now time.Time, id, data string) int {
	added, err := cue.New(now, id, json.RawMessage(data), time.Hour)
	if err == nil {
		_, err = r.logs[3+gatewayIndex%2].PostCue(r.t.Context(), "shop", added)
	}
	if refusal, _ := errors.AsType[*rpc.Error](err); IsRefusal(err) {
		return refusal.Status
	} else if err != nil {
		return http.StatusServiceUnavailable
	}
	return http.StatusNoContent
}

// listStoredData maps each ID to the data that an origin would fetch.
func (r *testRegion) listStoredData() map[string]string {
	var cues []cue.Cue
	for _, log := range r.logs[:3] {
		cuesByShow, _ := log.handleListCues(r.t.Context(), []string{"shop"})
		cues = cue.Merge(time.Now(), cues, cuesByShow["shop"])
	}
	dataByID := map[string]string{}
	for _, stored := range cues {
		dataByID[stored.ID] = string(stored.Data)
	}
	return dataByID
}

func TestConcurrentPostsAreStoredExactlyIfAcknowledged(t *testing.T) {
	r := startRegion(t)
	// Two gateways post each of 20 IDs with different data. Only 10 cues fit.
	makePost := func(index int) (id, data string) {
		return fmt.Sprint(index / 2), fmt.Sprintf(`"%s%02d"`, strings.Repeat("x", cue.MaxDataSize-4), index)
	}
	var statuses [40]int
	var posts sync.WaitGroup
	for index := range statuses {
		posts.Go(func() {
			id, data := makePost(index)
			statuses[index] = r.postCue(index, time.Now(), id, data)
		})
	}
	posts.Wait()
	stored := r.listStoredData()
	for index, status := range statuses {
		id, data := makePost(index)
		if isStored := stored[id] == data; isStored != (status == http.StatusNoContent) || status >= 500 {
			t.Errorf("post %d has status %d, and stored = %t", index, status, isStored)
		}
	}
	// Each cue needs two of the three stores' reservations.
	if len(stored) == 0 || len(stored) > 15 {
		t.Errorf("%d cues are stored, expected 1 to 15", len(stored))
	}
}

func TestRepeatedID(t *testing.T) {
	r, now := startRegion(t), time.Now()
	for index, step := range []struct {
		delay    time.Duration
		data     string
		expected int
	}{
		{0, `{"sku":1,"price":19}`, http.StatusNoContent},
		{time.Second, `{"price": 19, "sku": 1}`, http.StatusNoContent},
		{time.Second, `{"sku":1,"price":9}`, http.StatusConflict},
		{2 * time.Hour, `{"sku":1,"price":19}`, http.StatusConflict},
	} {
		if status := r.postCue(index, now.Add(step.delay), "sale", step.data); status != step.expected {
			t.Errorf("post %d has status %d, expected %d", index, status, step.expected)
		}
	}
}

func TestStoreWithAnEmptyDiskAllowsNoSecondContent(t *testing.T) {
	r := startRegion(t)
	r.nodes[0].Stop()
	first := r.postCue(0, time.Now(), "sale", "19")
	r.nodes[1].Stop()
	r.nodes[2].Stop()
	r.nodes[1].Options.Directory = t.TempDir()
	r.startNodes(0, 1)
	second := r.postCue(1, time.Now(), "sale", "9")
	r.startNodes(2)
	if stored := r.listStoredData(); first != 204 || second != 503 || stored["sale"] != "19" {
		t.Errorf("statuses are %d and %d with %v stored, expected 204 and 503 with 19", first, second, stored)
	}
}

func TestExpiredEntriesLeaveTheIndex(t *testing.T) {
	log, now := startRegion(t).logs[3], time.Now()
	expiry := now.Add(time.Hour).UnixMilli()
	err := errors.Join(log.AddEntries([]Entry{
		{Show: "shop", Event: &Event{Sequence: 1000, State: control.ShowStateLive, Expiry: expiry}},
		{Show: "shop", Cue: &cue.Cue{ID: "sale", PostTime: now.UnixMilli(), Expiry: now.UnixMilli()}},
	}), log.RemoveExpired(now.Add(cue.MaxLifetime)))
	indexSize := len(log.latestEvents) + len(log.openShows) + len(log.undeliveredEvents) + len(log.cues)
	if err != nil || indexSize+log.GetEntryCount() > 0 {
		t.Errorf("%d entries and %d index items remain, expected none: %v", log.GetEntryCount(), indexSize, err)
	}
}

func TestEntriesMergeInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	makeEntry := func(isCue bool) Entry {
		text := fmt.Sprint(random.IntN(2))
		if isCue {
			return Entry{Cue: &cue.Cue{Data: []byte(text), PostTime: random.Int64N(2), Expiry: random.Int64N(2)}}
		}
		return Entry{Event: &Event{
			Stage: Stage(random.IntN(3)), Time: random.Int64N(2), Expiry: random.Int64N(2), ReporterRegion: text,
		}}
	}
	for index := range 2000 {
		isCue := index%2 == 0
		a, b, c := makeEntry(isCue), makeEntry(isCue), makeEntry(isCue)
		if a.Merge(b).Merge(c).ComputeDigest() != c.Merge(b).Merge(a.Merge(c)).ComputeDigest() {
			t.Fatalf("case %d depends on the order", index)
		}
	}
}

func TestEarlierReleaseComputesTheSameDigestOfAProvisionalEnd(t *testing.T) {
	provisional, stripped := Entry{Event: &Event{Annotations: Annotations{IsProvisional: true, HostGeneration: 7}}}, Entry{Event: &Event{Stage: StageDelivered}}
	merged := stripped.Merge(provisional)
	if merged.ComputeDigest() != stripped.ComputeDigest() || !merged.Event.IsProvisional {
		t.Errorf("merged event = %+v, expected IsProvisional and the digest of %+v", merged.Event, stripped.Event)
	}
}

func TestCompactionKeepsOnlyTheLatestStageOfAnEvent(t *testing.T) {
	options, now := replicated.Options{IsStore: true, Directory: t.TempDir()}, time.Now()
	openLog := func() *Log {
		log, err := Open(options)
		if err != nil {
			t.Fatal(err)
		}
		return log
	}
	event := &Event{Sequence: 1000, State: control.ShowStateLive, Expiry: now.Add(time.Hour).UnixMilli()}
	compacted, entry := openLog(), Entry{Show: "shop", Event: event}
	versions := []Entry{entry, entry.WithStage(StageAttempted), entry.WithStage(StageDelivered)}
	if err := errors.Join(compacted.AddEntries(versions), compacted.RemoveExpired(now)); err != nil {
		t.Fatal(err)
	}
	for _, log := range []*Log{compacted, openLog()} {
		latest := log.FindLatestEvent(now, "shop")
		if log.GetEntryCount() != 1 || latest == nil || latest.Stage != StageDelivered {
			t.Errorf("%d versions with the latest %+v, expected only the delivered one", log.GetEntryCount(), latest)
		}
	}
}
