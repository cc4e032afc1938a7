package native

import (
	"bytes"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func TestUnvalidatedAddressGetsAtMostThreeTimesItsBytes(t *testing.T) {
	for name, moveViewer := range map[string]func(*scriptedViewer){
		"resume":  func(v *scriptedViewer) { v.acceptFlight(v.send(v.buildResume(1))) },
		"restart": func(v *scriptedViewer) { v.challenge = v.send(v.buildRestart()).Challenge },
	} {
		h := newHarness(t, 10)
		h.publishKeyframe()
		v := h.joinViewer()
		oldChallenge := v.challenge
		v.path = h.newPath()
		moveViewer(v)
		spoofer := *v
		spoofer.challenge = oldChallenge
		wrongCheck := spoofer.buildUpdate(control.Update{})
		h.requireStatus(v.send(wrongCheck), control.StatusChallenge)
		h.advanceTime(500 * time.Millisecond)
		if byteCount, packetCount := h.takeOutput(v.path); packetCount == 0 || byteCount > 3*(requestSize+len(wrongCheck)) {
			t.Fatalf("%s: sent %d bytes and %d media packets before validation", name, byteCount, packetCount)
		}
		v.acceptGrant(v.send(v.buildUpdate(control.Update{})))
		h.advanceTime(500 * time.Millisecond)
		if byteCount, _ := h.takeOutput(v.path); byteCount < 20_000 {
			t.Fatalf("%s: sent only %d bytes after validation", name, byteCount)
		}
	}
}

func TestRejectedResumeSpendsNoTicket(t *testing.T) {
	h := newHarness(t, 2)
	v := h.joinViewer()
	thief := *v
	thief.token = h.deployment.SignToken(testShow, auth.RoleViewer)
	for name, datagram := range map[string][]byte{
		"other token": thief.buildResume(1), "epoch 0": v.buildResume(0), "epoch beyond the window": v.buildResume(ticketWindowSize + 1),
		"wrong binder": v.buildResume(1, func(psk []byte) { psk[0]++ }),
	} {
		if response := v.send(datagram); response != nil {
			t.Fatalf("%s: got status %v, expected no answer", name, response.Status)
		}
	}
	h.accessStatus = control.StatusRevoked
	h.requireStatus(v.send(v.buildResume(1)), control.StatusRevoked)
	h.accessStatus = control.StatusOK
	h.joinViewer()
	if refusal := h.requireStatus(v.send(v.buildResume(1)), control.StatusRetryAfter); refusal.RetryAfter == 0 {
		t.Fatal("a full relay gave no retry-after")
	}
	h.advanceTime(11 * time.Minute)
	h.requireStatus(v.send(v.buildResume(1)), control.StatusSpent)
	if h.store.redeemCount != 0 {
		t.Fatalf("redeem count = %d, expected 0", h.store.redeemCount)
	}
}

func TestRepeatedResumeIsAnsweredFromTheCache(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	otherAttempt, request := v.buildResume(1), v.buildResume(1)
	first := v.send(request)
	v.path = h.newPath()
	second := v.send(request)
	if !bytes.Equal(first.DTLS, second.DTLS) || h.store.redeemCount != 1 {
		t.Fatalf("the copy got another flight, with %d redemptions", h.store.redeemCount)
	}
	v.acceptFlight(second)
	v.acceptGrant(v.send(v.buildUpdate(control.Update{RequestTickets: true})))
	if len(h.shard.ListSessions()) != 1 || v.grant.Tickets.FirstEpoch != 2 {
		t.Fatalf("%d sessions are open and the next ticket is %d, expected 1 and 2", len(h.shard.ListSessions()), v.grant.Tickets.FirstEpoch)
	}
	if h.sendDatagram(h.newPath(), request) != nil || h.connections[v.connection].Path() != v.path {
		t.Fatal("a replay of a finished resume had an effect")
	}
	h.requireStatus(v.send(otherAttempt), control.StatusSpent)
}

func TestWithoutQuorumThereIsNoTicketAndNoResume(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	v := h.joinViewer()
	h.store.err, v.path = store.ErrNoQuorum, h.newPath()
	rejection := h.requireStatus(v.send(v.buildResume(1)), control.StatusNoQuorum)
	h.advanceTime(time.Second)
	if _, packetCount := h.takeOutput(v.path); packetCount > 0 || len(rejection.DTLS) > 0 {
		t.Fatal("an unchecked resume got a server flight or media")
	}
	if tickets := h.joinViewer().grant.Tickets; tickets.Sealed != nil {
		t.Fatal("a join got tickets that the store did not confirm")
	}
}

func TestReplayedOrUnboundRestartMovesNothing(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	thief := *v
	thief.token = h.deployment.SignToken(testShow, auth.RoleViewer)
	requireIgnored := func(name string, datagram []byte) {
		if h.sendDatagram(h.newPath(), datagram) != nil || h.connections[v.connection].Path() != v.path {
			t.Fatalf("%s: the restart had an effect", name)
		}
	}
	requireIgnored("counter 0", thief.buildRequest(control.KindRestart, nil, requestSize))
	requireIgnored("other token", thief.buildRestart())
	first, second := v.buildRestart(), v.buildRestart()
	v.path = h.newPath()
	v.challenge = h.requireStatus(v.send(second), control.StatusOK).Challenge
	requireIgnored("lower counter", first)
	requireIgnored("replay", second)

	v.acceptGrant(v.send(v.buildUpdate(control.Update{})))
	h.advanceTime(SlotTimeout)
	h.takeOutput(v.path)
	v.send(second)
	if byteCount, _ := h.takeOutput(v.path); byteCount > 0 {
		t.Fatalf("a replay from the address of a silent viewer caused %d bytes", byteCount)
	}
}

func TestJoinWithoutValidTokenGetsNoMedia(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	for _, token := range []string{"", "text", h.deployment.SignToken("other", auth.RoleViewer), h.deployment.SignToken(testShow, auth.RolePublisher)} {
		v := h.newViewer()
		v.token = token
		v.acceptFlight(v.send(v.buildJoin()))
		h.requireStatus(v.send(v.buildHello()), control.StatusUnauthorized)
		h.requireStatus(v.send(v.buildUpdate(control.Update{RequestTickets: true})), control.StatusUnauthorized)
		h.advanceTime(time.Second)
		if _, packetCount := h.takeOutput(v.path); packetCount > 0 {
			t.Fatalf("sent %d media packets", packetCount)
		}
	}
}

func TestUnfinishedJoinsCauseAChallengeAndAllStateExpires(t *testing.T) {
	h := newHarness(t, 10)
	silent := h.joinViewer()
	silent.send(silent.buildResume(1))
	v := h.newViewer()
	for range challengeThreshold {
		h.requireStatus(v.send(v.buildJoin()), control.StatusOK)
	}
	v.challenge = h.requireStatus(v.send(v.buildJoin()), control.StatusChallenge).Challenge
	h.requireStatus(h.sendDatagram(h.newPath(), v.buildJoin()), control.StatusChallenge)
	h.requireStatus(v.send(v.buildJoin()), control.StatusOK)
	h.advanceTime(ConsentTimeout + time.Second)
	if !h.shard.IsIdle() || h.server.group.SessionCount() != 0 || h.viewerCount() != 0 {
		t.Fatalf("state remains after the timeouts: %d slots, handler %+v", h.viewerCount(), h.Handler)
	}
}

func TestOverdueJoinIsRefusedWithRetryAfter(t *testing.T) {
	h := newHarness(t, 10)
	v := h.newViewer()
	h.HandleDatagram(h.Now(), &udpio.Datagram{Path: v.path, Data: v.buildJoin()})
	h.AdvanceTime(time.Second)
	next := h.newViewer()
	h.requireStatus(next.send(next.buildJoin()), control.StatusOK) // The pause has ended.
	var refusal control.Response
	if len(h.output.sent[v.path]) != 1 || refusal.Parse(h.output.sent[v.path][0]) != nil ||
		refusal.Status != control.StatusRetryAfter || refusal.RetryAfter < admission.MinRetryAfter || len(h.attempts) != 1 {
		t.Fatalf("%d answers, status %v, retry-after %v, %d attempts remain",
			len(h.output.sent[v.path]), refusal.Status, refusal.RetryAfter, len(h.attempts))
	}
}

func TestKernelSteersToTheOwningShard(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux steers")
	}
	const shardCount = 3
	options := udpio.Options{Address: netip.MustParseAddrPort("127.0.0.1:0"), ModerateWakeups: true}
	conns := must(udpio.ListenGroup(options, shardCount, BuildSteeringProgram(shardCount)))
	client := must(udpio.Listen(udpio.Options{}))
	for _, conn := range append(conns, client) {
		t.Cleanup(func() { _ = conn.Close() })
	}
	for selector := range 256 {
		request := control.Request{Kind: control.KindCheck, Transaction: control.TransactionID{byte(selector)}}
		for _, datagram := range [][]byte{request.Encode(control.Key{}, 0), {0x80, control.FeedbackPacketType, 0, 1, byte(selector), 0, 0, 1}} {
			udpio.WriteDatagram(client, udpio.Path{Remote: conns[0].GetLocalAddress()}, datagram)
			client.Flush()
			if len(must(conns[selector%shardCount].ReadBatch(time.Now().Add(10*time.Second)))) != 1 {
				t.Fatalf("selector %d did not reach shard %d", selector, selector%shardCount)
			}
		}
	}
}

func FuzzDatagramDisturbsNoViewer(f *testing.F) {
	h := newHarness(f, 1000)
	owner, other := h.joinViewer(), h.joinViewer()
	for _, datagram := range [][]byte{other.buildJoin(), other.buildResume(1), other.buildUpdate(control.Update{}), other.buildRestart()} {
		f.Add(datagram)
	}
	path := h.newPath()
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if !IsNativeDatagram(datagram) {
			return // The relay passes it to another handler.
		}
		h.sendDatagram(path, bytes.Clone(datagram))
		h.takeOutput(path)
		if connection := h.connections[owner.connection]; connection == nil || connection.Path() != owner.path {
			t.Fatal("the owner's connection was closed or moved")
		}
	})
}

func TestCopyOfTicketRequestGetsTheTickets(t *testing.T) {
	v := newHarness(t, 10).joinViewer()
	request := v.buildUpdate(control.Update{RequestTickets: true})
	for copyIndex := range 2 {
		if v.acceptGrant(v.send(bytes.Clone(request))); v.grant.Tickets.Sealed == nil {
			t.Fatalf("copy %d got a grant without tickets, which means no quorum", copyIndex)
		}
	}
}

func TestViewerWithoutUnusedTicketsGetsLaterWindow(t *testing.T) {
	v := newHarness(t, 10).joinViewer()
	for _, step := range [][2]ids.Epoch{{3, 1}, {8, 8}, {9, 8}, {1 << 31, maxSkippedEpochs + 1}} {
		nextEpoch, expected := step[0], step[1]
		if v.acceptGrant(v.send(v.buildUpdate(control.Update{RequestTickets: true, NextEpoch: nextEpoch}))); v.grant.Tickets.FirstEpoch != expected {
			t.Fatalf("NextEpoch %d: FirstEpoch = %d, expected %d", nextEpoch, v.grant.Tickets.FirstEpoch, expected)
		}
	}
}

func TestUnconfirmedResumeSuspendsEarlierEpochUntilItsViewerReturns(t *testing.T) {
	h := newHarness(t, 10)
	v := h.joinViewer()
	h.requireStatus(h.sendDatagram(h.newPath(), v.buildResume(1)), control.StatusOK)
	h.advanceTime(supersededTimeout)
	h.takeOutput(v.path)
	h.advanceTime(time.Second)
	if _, packetCount := h.takeOutput(v.path); packetCount > 0 {
		t.Fatalf("the earlier epoch sent %d packets to a silent viewer", packetCount)
	}
	h.requireStatus(v.send(v.buildRestart()), control.StatusOK)
	if _, packetCount := h.takeOutput(v.path); packetCount == 0 {
		t.Fatal("a restart of the earlier epoch got no packet")
	}
}

func TestQueuedCopiesAreNotAnsweredAtAnotherAddress(t *testing.T) {
	h := newHarness(t, 10)
	request := control.Request{Kind: control.KindJoin, Transaction: control.NewTransactionID(0), Show: testShow, DTLS: dtls13.NewClient(nil).GetHello()}
	datagram, firstPath, secondPath := request.Encode(request.ReplyKey, control.MinJoinSize), h.newPath(), h.newPath()
	for range maxReplyCopies {
		h.HandleDatagram(h.Now(), &udpio.Datagram{Path: firstPath, Data: bytes.Clone(datagram)})
	}
	flight := h.requireStatus(h.sendDatagram(secondPath, datagram), control.StatusOK)
	if count := len(h.output.sent[secondPath]); count != 1 {
		t.Errorf("reply count = %d, expected 1", count)
	}
	for range maxReplyCopies {
		h.connections[flight.Connection].path.sendResponse(&request.ReplyKey, flight)
	}
	if byteCount, _ := h.takeOutput(secondPath); byteCount > 3*len(datagram) {
		t.Errorf("sent %d bytes for %d", byteCount, len(datagram))
	}
}

func TestRetryAfterGrowsWithOverload(t *testing.T) {
	h := newHarness(t, 10)
	v := h.newViewer()
	h.HandleDatagram(h.Now(), &udpio.Datagram{Path: v.path, Data: v.buildJoin()})
	var request control.Request
	if err := request.Parse(v.buildJoin()); err != nil {
		t.Fatal(err)
	}
	for index := range 1000 {
		// Each join has its own transaction ID, and the same jitter.
		request.Transaction = control.TransactionID{10: byte(index >> 8), 11: byte(index)}
		datagram := request.Encode(request.ReplyKey, requestSize)
		h.HandleDatagram(h.Now().Add(2*admission.MaxJoinQueueDelay), &udpio.Datagram{Path: v.path, Data: datagram})
	}
	var first, last control.Response
	sent := h.output.sent[v.path]
	if first.Parse(sent[0]) != nil || last.Parse(sent[len(sent)-1]) != nil || last.RetryAfter < 5*first.RetryAfter {
		t.Fatalf("retry-after went from %v to %v", first.RetryAfter, last.RetryAfter)
	}
}

// A copy that left before the first media packet would let the viewer's check overtake that packet
// whenever the relay's thread is preempted between the two sends.
func TestFirstMediaPacketDirectlyFollowsFirstResumeReply(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	for copyCount := 1; copyCount <= maxReplyCopies; copyCount++ {
		v := h.joinViewer()
		v.path = h.newPath()
		h.shard.RunStep(h.Now(), slices.Repeat([]udpio.Datagram{{Path: v.path, Data: v.buildResume(1)}}, copyCount))
		h.advanceTime(time.Millisecond)
		sent := h.output.sent[v.path]
		if !control.IsControl(sent[0]) || len(sent[0]) != udpio.MaxDatagramSize || control.IsControl(sent[1]) {
			t.Errorf("%d copies: the first datagrams have %d and %d bytes, expected a full-sized reply and media", copyCount, len(sent[0]), len(sent[1]))
		}
		byteCount, mediaPacketCount := h.takeOutput(v.path)
		if replyCount := len(sent) - mediaPacketCount; replyCount != copyCount || byteCount > transport.AmplificationFactor*copyCount*requestSize {
			t.Errorf("%d copies got %d replies and %d bytes", copyCount, replyCount, byteCount)
		}
	}
}
