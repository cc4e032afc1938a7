package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/relay/admission"
)

type unusedConn struct{ Conn }

func (*unusedConn) Wake() {}

func TestTransferredSessionTakesItsTimerAndTasksAlong(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	group := NewGroup(Options{
		Admission: admission.NewController(admission.Options{}), Registerer: prometheus.NewRegistry(),
		GetWallTime: func() time.Time { return now },
	})
	newHandler := func(*Shard) Handler { return &inactiveHandler{} }
	source, target := group.AddShard(now, &unusedConn{}, newHandler), group.AddShard(now, &unusedConn{}, newHandler)
	session := &Session{}
	session.Initialize(source, nil, KindWHIP, "show")
	session.Open(nil)
	taskCount := 0
	session.PostTask(func(time.Time) { taskCount++ })

	session.TransferTo(target.Conn())
	var taskCounts []int
	for _, shard := range group.Shards() {
		shard.runTasks(now)
		taskCounts = append(taskCounts, taskCount)
	}
	if expected := []int{0, 1}; !slices.Equal(taskCounts, expected) {
		t.Errorf("task counts after the source and the target = %v, expected %v", taskCounts, expected)
	}
	if !source.IsIdle() {
		t.Error("the source still holds the session or its timer")
	}
	if _, isListed := target.sessions[session]; !isListed || session.Shard() != target || !session.timer.IsScheduled() {
		t.Error("the target does not own, list and poll the session")
	}
}

func TestTransferredSessionLosesTheLimitsOfAnEndedOverload(t *testing.T) {
	h := newHarness()
	target := h.group.AddShard(h.now, &unusedConn{}, func(*Shard) Handler { return h })
	peer := h.addPeers(KindWHEP, 1)[0]
	// The target has already lifted its limits, and the source has not.
	peer.limits, h.load.hasLimits = congestion.ServiceLimits{SuspensionBitrate: 1}, true
	peer.TransferTo(target.Conn())
	target.RunStep(h.now.Add(MaintenanceInterval), nil)
	if peer.limits != (congestion.ServiceLimits{}) {
		t.Errorf("limits = %+v, expected none", peer.limits)
	}
}
