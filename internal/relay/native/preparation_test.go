package native

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

func (v *scriptedViewer) sendPrepare() *control.Response {
	v.acceptFlight(v.send(v.buildJoin()))
	hello := control.Hello{Token: v.token, RTT: 20 * time.Millisecond, IsPreparation: true}
	return v.send(v.buildCheck(hello.EncodeParts()[0]))
}

func (h *harness) prepareViewer() *scriptedViewer {
	v := h.newViewer()
	v.acceptGrant(v.sendPrepare())
	return v
}

func (h *harness) preparedCount() int { return h.server.preparedSlots().UsedCount() }

// requireClosure expects that the last datagram to the viewer is a notice, and that the relay keeps nothing.
func (v *scriptedViewer) requireClosure(expected control.Status) {
	v.h.Helper()
	sent := v.h.output.sent[v.path]
	var notice control.Response
	if err := notice.Parse(sent[len(sent)-1]); err != nil || !v.h.IsIdle() || v.h.preparedCount() > 0 {
		v.h.Fatalf("%d prepared connections, expected none after a notice: %v", v.h.preparedCount(), err)
	}
	v.h.requireStatus(&notice, expected)
}

func TestPreparedConnectionNeverBecomesAViewer(t *testing.T) {
	h := newHarness(t, 1)
	v := h.prepareViewer()
	v.acceptGrant(v.send(v.buildHello()))
	v.acceptGrant(v.send(v.buildUpdate(control.Update{RequestTickets: true})))
	if h.viewerCount()+h.server.group.SessionCount() > 0 || v.grant.Tickets.Sealed != nil {
		t.Errorf("%d viewers and grant %+v, expected no slot, session or ticket", h.viewerCount(), v.grant)
	}
	if response := v.send(v.buildRestart()); response != nil {
		t.Errorf("a restart got %+v, expected no answer", response)
	}
}

func TestPreparedConnectionsAndPlayAreRefusedAtCapacity(t *testing.T) {
	h := newHarness(t, 1)
	v := h.prepareViewer()
	h.requireStatus(h.newViewer().sendPrepare(), control.StatusRetryAfter)
	h.joinViewer()
	v.send(v.buildUpdate(control.Update{Leave: true}))
	refusal := h.requireStatus(v.send(v.buildJoin()), control.StatusRetryAfter)
	if refusal.RetryAfter <= 0 || h.preparedCount() > 0 {
		t.Errorf("retry-after = %v with %d prepared connections", refusal.RetryAfter, h.preparedCount())
	}
}

func TestPreparationNeedsAccess(t *testing.T) {
	for _, status := range []control.Status{control.StatusRevoked, control.StatusShowEnded} {
		h := newHarness(t, 1)
		v := h.prepareViewer()
		h.accessStatus = status
		h.advanceTime(shard.AccessCheckInterval + 10*time.Millisecond)
		v.requireClosure(status)
		h.requireStatus(v.sendPrepare(), status)
		v.token = "not a JWT"
		h.requireStatus(v.sendPrepare(), control.StatusUnauthorized)
	}
}

func TestSilentPreparedConnectionIsClosed(t *testing.T) {
	h := newHarness(t, 1)
	v := h.prepareViewer()
	h.advanceTime(SlotTimeout + time.Second)
	v.requireClosure(control.StatusUnknownConnection)
}

// In this show every frame is a keyframe. The viewer acknowledges each packet, and never leaves.
func TestRelayLimitsAPreparedConnection(t *testing.T) {
	const frameInterval, maxBurstSize = 50 * time.Millisecond, 100_000
	for size, expectedCount := range map[int]uint64{10_000: 8, 200_000: 5} {
		h := newHarness(t, 1)
		v := h.prepareViewer()
		c := h.connections[v.connection]
		clientKeys, _, _ := srtp.ExportKeys(srtp.ProfileAES128GCM, v.dtls.ExportKeyingMaterial)
		uplink := must(srtp.NewSender(clientKeys))
		uplink.Output = h.output
		for range (control.PreparedLifetime + time.Second) / frameInterval {
			h.publication.AppendFrame(&media.Frame{
				Track: media.FirstVideoTrack, Keyframe: true, Data: make([]byte, size),
				CaptureTime: h.Now().UnixMicro(), ArrivalTime: h.Now(),
			})
			h.advanceTime(frameInterval)
			sent := h.output.sent[v.path]
			last := sent[len(sent)-1]
			feedback := chunk.Feedback{
				SSRC: uint32(v.connection) | 1, SequenceNumber: binary.BigEndian.Uint16(last[2:]),
				Bitmap: bytes.Repeat([]byte{0xFF}, 32),
			}
			uplink.WriteRTCP(feedback.Append(nil))
			v.send(h.output.sent[uplink.Path][0])
			h.takeOutput(uplink.Path)
		}
		v.requireClosure(control.StatusSessionExpired)
		totals := c.media.sender.GetStatistics()
		if totals.FrameCount != expectedCount || totals.ByteCount > control.MaxPreparedByteCount+maxBurstSize {
			t.Errorf("size %d: statistics = %+v, expected %d frames", size, totals, expectedCount)
		}
	}
}
