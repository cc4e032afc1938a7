package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
)

func (h *harness) newViewerOf(subject string) *scriptedViewer {
	v := h.newViewer()
	v.token = must(h.deployment.Signer.SignToken(auth.Claims{Show: testShow, Role: auth.RoleViewer, Subject: subject}))
	return v
}

// getsEarlyMedia sends join from a new port, and validates the path so that the ledger of credits limits nothing.
func (v *scriptedViewer) getsEarlyMedia(join []byte) bool {
	v.path = v.h.newPath()
	v.acceptFlight(v.send(join))
	_, packetCount := v.h.takeOutput(v.path)
	v.send(v.buildCheckWithoutFinished())
	return packetCount > 0
}

func TestUnfinishedHandshakeGetsAboutOneKeyframe(t *testing.T) {
	for _, kind := range []handshakeKind{handshakeJoin, handshakeResume} {
		h := newHarness(t, 10)
		h.publishKeyframe()
		v := h.joinViewer()
		v.path = h.newPath()
		request := v.buildPassJoin()
		if kind == handshakeResume {
			request = v.buildResume(1)
		}
		c := h.connections[v.send(request).Connection]
		for index := range 400 {
			if index%25 == 0 {
				h.publishKeyframe()
			}
			v.send(request)
			h.advanceTime(10 * time.Millisecond)
		}
		if size := c.media.sender.GetStatistics().ByteCount; size < keyframeSize || size > keyframeSize*8/5 {
			t.Errorf("handshake kind %d got %d bytes, expected one keyframe with parity", kind, size)
		}
	}
}

func TestPassHasFewUnfinishedJoins(t *testing.T) {
	const joinCount = 3 * quotaSize
	for finishes, expected := range map[bool]int{true: joinCount, false: quotaSize} {
		h := newHarness(t, 100)
		h.publishKeyframe()
		v := h.newViewer()
		sealed, secret := v.sealPass()
		count := 0
		for range joinCount {
			if v.getsEarlyMedia(v.buildJoinWithPass(sealed, secret, nil)) {
				count++
			}
			if finishes {
				v.acceptGrant(v.send(v.buildHello()))
			}
		}
		if count != expected {
			t.Errorf("finishes = %t: %d joins got early media, expected %d", finishes, count, expected)
		}
	}
}

func TestSessionLimitBoundsASubjectsKeyframesWithoutASession(t *testing.T) {
	for name, getsKeyframe := range map[string]func(*scriptedViewer) bool{
		"new passes": func(v *scriptedViewer) bool { return v.getsEarlyMedia(v.buildPassJoin()) },
		"prepare":    func(v *scriptedViewer) bool { return v.sendPrepare().Status == control.StatusOK },
	} {
		h := newHarness(t, 100)
		h.server.options.MaxSessionsPerSubject = 1
		for range 2 {
			h.publishKeyframe()
			for index := range 2 * quotaSize {
				if actual := getsKeyframe(h.newViewerOf("user")); actual != (index < quotaSize) {
					t.Errorf("%s: connection %d got a keyframe = %t with a quota of %d", name, index, actual, quotaSize)
				}
			}
			if !getsKeyframe(h.newViewerOf("bystander")) {
				t.Errorf("%s: another subject got no keyframe", name)
			}
			h.advanceTime(quotaInterval)
		}
	}
}

func TestEarlyMediaDoesNotContinueAStream(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	v := h.newViewer()
	sealed, secret := v.sealPass()
	continuation := chunk.Continuation{Next: [media.TrackCount]media.Position{media.FirstVideoTrack: 1}}
	if v.getsEarlyMedia(v.buildJoinWithPass(sealed, secret, continuation.Append(nil))) {
		t.Error("a join with a position got early media")
	}
	v.acceptGrant(v.send(v.buildHello()))
}
