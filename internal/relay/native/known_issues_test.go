package native

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// addRelay returns a relay with the keys and the store of h. No message passes between the two.
func (h *harness) addRelay() *harness {
	other := newHarness(h.TB, 10)
	other.deployment = h.deployment
	options := &other.server.options
	options.Keyring, options.Tokens, options.Store = h.deployment.Keyring, h.deployment.Verifier, h.server.options.Store
	return other
}

// linkedMembers delivers epoch reports to registrar, and loses them while that is nil.
type linkedMembers struct {
	cascade.Membership
	registrar *epochOwnership
}

// GetSnapshot has a second relay while registrar is set.
func (m *linkedMembers) GetSnapshot() *membership.Snapshot {
	if m.registrar == nil {
		return m.Membership.GetSnapshot()
	}
	return &membership.Snapshot{Members: []membership.Member{{ID: 1, Role: membership.RoleRelay}, m.GetSelf()}}
}

func (m *linkedMembers) SendMessage(_ ids.RelayID, kind byte, payload []byte) {
	if kind == membership.KindEpochReport && m.registrar != nil {
		m.registrar.handleReport(payload)
	}
}

// checkLowerEpochEnds resumes and leaves at a second relay during a partition, and keeps the first connection open.
// joinDelay is the part of the partition before the join. With losesState, the second relay restarts during the partition.
func checkLowerEpochEnds(t *testing.T, joinDelay, partitionDuration time.Duration, losesState bool) error {
	first := newHarness(t, 10)
	second := first.addRelay()
	members := &linkedMembers{Membership: second.server.ownership.members, registrar: first.server.ownership}
	second.server.ownership.members = members
	second.advanceTime(maxReportInterval)
	first.advanceTime(maxReportInterval)
	members.registrar = nil
	second.advanceTime(joinDelay)
	first.advanceTime(joinDelay)
	lower := first.joinViewer()
	higher := *lower
	higher.h = second
	higher.acceptFlight(higher.send(higher.buildResume(1)))
	higher.send(higher.buildUpdate(control.Update{}))
	higher.send(higher.buildUpdate(control.Update{Leave: true}))
	runRelays := func(duration time.Duration) (isOpen bool) {
		for range duration / time.Second {
			second.advanceTime(time.Second)
			first.advanceTime(time.Second)
			response := lower.send(lower.buildUpdate(control.Update{}))
			isOpen = response != nil && response.Status == control.StatusOK
		}
		return isOpen
	}
	if isOpen := runRelays(partitionDuration); !isOpen {
		t.Fatal("epoch 0 has ended during the partition")
	}
	if losesState {
		clear(second.server.ownership.ended.epochs)
	}
	members.registrar = first.server.ownership
	if isOpen := runRelays(time.Minute); isOpen {
		return fmt.Errorf("epoch 0 is open a minute after a partition of %v", partitionDuration)
	}
	return nil
}

func TestLowerEpochEndsAfterALongPartition(t *testing.T) {
	for _, duration := range []time.Duration{time.Minute, 11 * time.Minute} {
		if err := checkLowerEpochEnds(t, 0, duration, false); err != nil {
			t.Error(err)
		}
	}
}

func TestLowerEpochEndsAfterACrashDuringAPartition(t *testing.T) {
	testtool.ExpectFailure(t, "only the crashed relay knew that the resume had finished", checkLowerEpochEnds(t, 0, time.Minute, true))
}

func TestLowerEpochOfASessionThatStartsInALongPartitionEnds(t *testing.T) {
	testtool.ExpectFailure(t, "the report expires in the partition", checkLowerEpochEnds(t, time.Minute, 11*time.Minute, false))
}

// The first relay reaches neither the store nor the second relay.
func TestSessionEvictedBeyondAPartitionDoesNotResume(t *testing.T) {
	first := newHarness(t, 10)
	first.server.options.Store = newExpiringStore(first, 1)
	v := first.joinViewer()
	v.h = first.addRelay()
	first.server.options.Store, first.store.err = first.store, store.ErrNoQuorum
	first.connections[v.connection].session.Close(first.Now(), control.StatusSessionLimit)
	var violation error
	if response := v.send(v.buildResume(1)); response != nil && response.Status == control.StatusOK {
		violation = fmt.Errorf("status = %s, expected a refusal", response.Status)
	}
	testtool.ExpectFailure(t, "an eviction does not cross a partition", violation)
}
