package native

import (
	"bytes"
	"encoding/base64"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

const keyframeSize = 60_000

var otherNetworkAddress = netip.MustParseAddrPort("127.2.0.1:9")

func (v *scriptedViewer) sealPass() ([]byte, control.Key) {
	content := pass.Pass{
		Show: testShow, Identity: must(auth.ParseIdentity(v.token)),
		IssueTime: v.h.Now(), Expiry: v.h.Now().Add(time.Minute), Address: v.path.Remote.Addr(),
	}
	return content.Seal(v.h.deployment.Keyring)
}

func (v *scriptedViewer) buildPassJoin() []byte {
	sealed, secret := v.sealPass()
	return v.buildJoinWithPass(sealed, secret, nil)
}

func (v *scriptedViewer) buildJoinWithPass(sealed []byte, secret control.Key, continuation []byte) []byte {
	v.handshake = dtls13.NewClient(nil)
	request := control.Request{
		Kind: control.KindJoin, Transaction: control.NewTransactionID(0), Show: testShow, DTLS: v.handshake.GetHello(),
		Pass: sealed, PassSecret: &secret, Continuation: continuation,
	}
	return request.Encode(request.ReplyKey, requestSize)
}

// countBytes returns what the viewer's path has got since the last call, after another 400 ms.
func (v *scriptedViewer) countBytes() int {
	v.h.advanceTime(400 * time.Millisecond)
	byteCount, _ := v.h.takeOutput(v.path)
	return byteCount
}

func TestUnfinishedJoinsLeaveTheLastSlotFree(t *testing.T) {
	h := newHarness(t, 1)
	h.publishKeyframe()
	replayed, v := h.newViewer(), h.newViewer()
	replayed.send(replayed.buildPassJoin())
	if size := replayed.countBytes(); size < keyframeSize || h.viewerCount()+h.server.group.SessionCount() > 0 {
		t.Errorf("%d bytes and %d slots, expected a keyframe without a slot or a session", size, h.viewerCount())
	}
	v.acceptFlight(v.send(v.buildPassJoin()))
	if _, packetCount := h.takeOutput(v.path); packetCount > 0 {
		t.Errorf("%d early packets for a second join, expected none with one free slot", packetCount)
	}
	v.acceptGrant(v.send(v.buildHello()))
}

func TestReplayFromAnotherAddressDivertsNothing(t *testing.T) {
	for _, isReplayFirst := range []bool{false, true} {
		h := newHarness(t, 1)
		h.publishKeyframe()
		v, observer := h.newViewer(), h.newViewer()
		observer.path.Remote = otherNetworkAddress
		join := v.buildPassJoin()
		if isReplayFirst {
			observer.send(bytes.Clone(join))
		}
		v.acceptFlight(v.send(bytes.Clone(join)))
		observer.send(join)
		if isReplayFirst {
			v.acceptGrant(v.send(v.buildHello()))
		}
		size, observerSize := v.countBytes(), observer.countBytes()
		if size < keyframeSize || observerSize > 2*transport.AmplificationFactor*requestSize {
			t.Errorf("replay first = %t: the viewer got %d bytes, the observer %d", isReplayFirst, size, observerSize)
		}
	}
}

func TestMediaEndsWithoutAValidToken(t *testing.T) {
	for expected, buildCheck := range map[control.Status]func(*scriptedViewer) []byte{
		control.StatusUnauthorized: (*scriptedViewer).buildHello,
		control.StatusPending: func(v *scriptedViewer) []byte {
			return v.buildUpdate(control.Update{RequestTickets: true})
		},
	} {
		h := newHarness(t, 1)
		v := h.newViewer()
		v.acceptFlight(v.send(v.buildPassJoin()))
		v.token = "not a JWT"
		h.requireStatus(v.send(buildCheck(v)), expected)
		h.takeOutput(v.path)
		h.publishKeyframe()
		if size := v.countBytes(); size > 0 || h.viewerCount() > 0 {
			t.Errorf("%d bytes and %d slots after status %v, expected none", size, h.viewerCount(), expected)
		}
	}
}

func TestRevocationEndsEarlyMedia(t *testing.T) {
	h := newHarness(t, 1)
	v := h.newViewer()
	v.acceptFlight(v.send(v.buildPassJoin()))
	h.accessStatus = control.StatusRevoked
	h.advanceTime(time.Second)
	h.takeOutput(v.path)
	h.publishKeyframe()
	if size := v.countBytes(); size > 0 {
		t.Errorf("%d bytes were sent 1 s after the revocation, expected none", size)
	}
	h.requireStatus(v.send(v.buildHello()), control.StatusRevoked)
}

func TestPassVouchesOnlyForItsOwnIdentity(t *testing.T) {
	for name, test := range map[string]struct {
		original, replacement string
		delay                 time.Duration
		expected              control.Status
	}{
		"same claims":      {expected: control.StatusOK},
		"expired pass":     {delay: time.Minute, expected: control.StatusUnauthorized},
		"other subject":    {original: `"sub":"`, replacement: `"sub":"x`, expected: control.StatusUnauthorized},
		"other token ID":   {original: `"jti":"`, replacement: `"jti":"x`, expected: control.StatusUnauthorized},
		"other issue time": {original: `"iat":`, replacement: `"iat":1`, expected: control.StatusUnauthorized},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			v := h.newViewerOf("user")
			parts := strings.Split(v.token, ".")
			v.token = parts[0] + "." + parts[1] + ".AAAA" // Only the pass can admit it.
			v.acceptFlight(v.send(v.buildPassJoin()))
			claims := string(must(base64.RawURLEncoding.DecodeString(parts[1])))
			claims = strings.Replace(claims, test.original, test.replacement, 1)
			v.token = parts[0] + "." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".AAAA"
			h.getWallTime = func() time.Time { return h.Now().Add(test.delay) }
			h.requireStatus(v.send(v.buildHello()), test.expected)
		})
	}
}
