package shard

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

type inactiveHandler struct{ hasPeer bool }

func (*inactiveHandler) HandleDatagram(time.Time, *udpio.Datagram)              {}
func (*inactiveHandler) RefuseOverdueHandshakes(time.Time)                      {}
func (*inactiveHandler) RunHandshakes(time.Time, admission.HandshakeQuota) bool { return false }
func (*inactiveHandler) RunMaintenance(time.Time)                               {}
func (h *inactiveHandler) IsIdle() bool                                         { return !h.hasPeer }

func TestOnlyAShardWithoutRecentPeersSleepsThroughMaintenance(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	handler := &inactiveHandler{}
	controller := admission.NewController(admission.Options{})
	group := NewGroup(Options{Admission: controller, Registerer: prometheus.NewRegistry()})
	shard := group.AddShard(now, nil, func(*Shard) Handler { return handler })
	for _, step := range []struct {
		name                   string
		elapsed, expectedSleep time.Duration
		hasPeer                bool
		datagramCount          int
	}{
		{"a peer", idleDelay, MaintenanceInterval, true, 0},
		{"a recent peer", time.Second, MaintenanceInterval, false, 0},
		{"idle", idleDelay, idleMaintenanceInterval, false, 0},
		{"a datagram", time.Second, MaintenanceInterval, false, 1},
	} {
		now = now.Add(step.elapsed)
		handler.hasPeer = step.hasPeer
		deadline := shard.RunStep(now, make([]udpio.Datagram, step.datagramCount))
		if sleep := deadline.Sub(now); sleep != step.expectedSleep {
			t.Errorf("%s: sleep = %v, expected %v", step.name, sleep, step.expectedSleep)
		}
	}
}
