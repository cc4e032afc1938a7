package relaylink

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/bpf"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const backboneRTT = 100 * time.Millisecond

func (s *show) requireLive(t *testing.T) {
	t.Helper()
	for _, track := range []media.Track{media.AudioTrack, media.FirstVideoTrack} {
		latest := s.childStream.GetLatest(track)
		if s.hasEnded || latest == nil || s.pair.Now().Sub(time.UnixMicro(latest.CaptureTime)) > 2*backboneRTT {
			t.Fatalf("%s: track %d has no recent frame, and hasEnded = %v", s.name, track, s.hasEnded)
		}
	}
}

func (s *show) requireEnded(t *testing.T) {
	t.Helper()
	if !s.hasEnded || s.openSourceCount != 0 {
		t.Fatalf("%s: hasEnded = %v with %d open sources, expected an end", s.name, s.hasEnded, s.openSourceCount)
	}
}

func TestFramesOfEverySizeSurviveLossReorderingAndDuplication(t *testing.T) {
	for seed := range uint64(5) {
		p := newNetwork(t, seed).addPair(backboneRTT)
		p.lossRatio = 0.05
		p.duplicationRatio = 0.05
		p.jitter = 20 * time.Millisecond
		show := p.addShow(1).subscribe(validToken)
		p.run(time.Second)
		const track, sizeCount = media.LastVideoTrack, 2 * maxPayloadSize
		for size := range sizeCount {
			show.appendFrame(p.Now(), track, size)
			p.run(2 * step)
		}
		show.appendFrame(p.Now(), track, media.MaxFrameSize)
		p.run(3 * time.Second)
		latest := show.childStream.GetLatest(track)
		if show.gapCount != 0 || latest.Position != sizeCount+1 || len(latest.Data) != media.MaxFrameSize {
			t.Errorf("seed %d: %d gaps up to position %d, expected none up to %d",
				seed, show.gapCount, latest.Position, sizeCount+1)
		}
	}
}

func TestOnlyTheFirstShowNeedsAHandshake(t *testing.T) {
	p := newNetwork(t, 1).addPair(backboneRTT)
	for _, expectedDelay := range []time.Duration{2 * backboneRTT, backboneRTT} {
		subscribeTime := p.Now()
		show := p.addShow(1).subscribe(validToken)
		p.run(time.Second)
		show.requireLive(t)
		requireAtMost(t, "first frame", show.firstFrameTime.Sub(subscribeTime), expectedDelay+5*step)
		show.subscription.Close()
		p.run(time.Minute)
		show.requireEnded(t)
	}
	p.run(unusedTimeout)
	if count := len(p.server.connections) + len(p.client.connections) + len(p.client.latestConnections); count != 0 {
		t.Errorf("%d connection entries remain, expected none", count)
	}
}

func TestKeptConnectionSparesTheFirstShowItsHandshake(t *testing.T) {
	p := newNetwork(t, 1).addPair(backboneRTT)
	for range 3 {
		p.client.KeepConnection(netip.MustParseAddrPort("192.0.2.1:1"))
		p.run(unusedTimeout / 2)
	}
	subscribeTime := p.Now()
	show := p.addShow(1).subscribe(validToken)
	p.run(time.Second)
	show.requireLive(t)
	requireAtMost(t, "first frame", show.firstFrameTime.Sub(subscribeTime), backboneRTT+5*step)
}

func TestShowsShareFullPacketsUnderDistinctIndexes(t *testing.T) {
	const showCount, seconds = 20, 3
	p := newNetwork(t, 1).addPair(backboneRTT)
	p.lossRatio = 0.01
	for range showCount {
		p.addShow(1).subscribe(validToken)
	}
	p.run(time.Second)
	var packetCounts, byteCounts [2]int
	indexes := [2]map[string]bool{{}, {}}
	p.observe = func(sender side, datagram []byte) {
		packetCounts[sender]++
		byteCounts[sender] += len(datagram)
		indexes[sender][string(datagram[2:4])] = true
	}
	p.run(seconds * time.Second)
	if len(indexes[sideParent]) != packetCounts[sideParent] || len(indexes[sideChild]) != packetCounts[sideChild] {
		t.Error("two packets share an index (P3)")
	}
	unusedSize := udpio.MaxDatagramSize - byteCounts[sideParent]/packetCounts[sideParent]
	requireAtMost(t, "unused bytes per packet", unusedSize, 30)
	const mediaSize = showCount * seconds * showKbps * 1000 / 8
	requireAtMost(t, "bytes sent per byte of media", float64(byteCounts[sideParent])/mediaSize, 1.1)
	requireAtMost(t, "child's packets per second", packetCounts[sideChild]/seconds, 80)
}

func TestControlRecordsSurviveLoss(t *testing.T) {
	p := newNetwork(t, 1).addPair(backboneRTT)
	p.lossRatio = 0.1
	var left, revoked, refused, oversized []*show
	for range 2 * maxRequestsPerPoll {
		left = append(left, p.addShow(1).subscribe(validToken))
		revoked = append(revoked, p.addShow(1).subscribe(validToken))
		refused = append(refused, p.addShow(1).subscribe("another token"))
	}
	oversized = append(oversized, p.addShow(1).subscribe(strings.Repeat("x", maxPayloadSize)))
	kept := p.addShow(1).subscribe(validToken)
	p.run(time.Second)
	for index := range left {
		left[index].subscription.Close()
		revoked[index].isClosed = true
	}
	kept.demand.ViewerCount = 70_000
	p.run(3 * time.Second)
	for _, shows := range [][]*show{left, revoked, refused, oversized} {
		for _, show := range shows {
			show.requireEnded(t)
		}
	}
	p.lossRatio = 0
	kept.subscription.RequestKeyframe(media.FirstVideoTrack)
	kept.isSuspendedAbove = true
	p.run(time.Second)
	kept.requireLive(t)
	hasRequest := kept.parentStream.TakeKeyframeRequest(media.FirstVideoTrack)
	if kept.reportedViewerCount != 70_000 || !hasRequest || kept.suspensionCount == 0 {
		t.Errorf("viewer count = %d, keyframe request = %v, suspension count = %d",
			kept.reportedViewerCount, hasRequest, kept.suspensionCount)
	}
}

func TestEitherRelayMayRestart(t *testing.T) {
	p := newNetwork(t, 1).addPair(backboneRTT)
	playing := p.addShow(1).subscribe(validToken)
	p.run(time.Second)
	p.startServer(p.keyring)
	playing.openSourceCount = 0
	p.run(silenceTimeout / 2)
	unanswered := p.addShow(1).subscribe(validToken)
	p.run(silenceTimeout)
	playing.requireEnded(t)
	unanswered.requireLive(t)

	playing.subscribe(validToken)
	p.run(time.Second)
	playing.requireLive(t)
	if playing.gapCount != 0 {
		t.Errorf("%d gaps, expected the parent to continue after the child's frames", playing.gapCount)
	}

	p.startClient(p.keyring)
	p.run(connectionTimeout + backboneRTT)
	if count := playing.openSourceCount + unanswered.openSourceCount + len(p.server.connections); count != 0 {
		t.Errorf("the parent holds %d sources and connections of a dead child", count)
	}
}

func TestOnlyNodesOfTheDeploymentGetMedia(t *testing.T) {
	p := newNetwork(t, 1).addPair(backboneRTT)
	var sent [2][][]byte
	p.observe = func(sender side, datagram []byte) { sent[sender] = append(sent[sender], bytes.Clone(datagram)) }
	p.startClient(authtest.New(t).Keyring)
	show := p.addShow(1).subscribe(validToken)
	p.run(2 * silenceTimeout)
	show.requireEnded(t)
	requireAtMost(t, "datagrams to another deployment", len(sent[sideParent]), 0)

	p.startClient(p.keyring)
	sent[sideChild] = nil
	show.subscribe(validToken)
	p.run(time.Second)
	show.requireLive(t)
	p.client.Close(p.Now())
	p.run(time.Second)

	// A replay of that whole connection draws only server flights.
	replayedSize, answerSize := 0, 0
	for _, datagram := range sent[sideChild] {
		if payloadType, _ := parseHeader(datagram); payloadType == typeHandshake {
			replayedSize += len(datagram)
		}
		_ = p.deliverToServer(udpio.Path{Remote: netip.MustParseAddrPort("192.0.2.9:9")}, bytes.Clone(datagram))
	}
	p.observe = func(_ side, datagram []byte) { answerSize += len(datagram) }
	p.run(connectionTimeout + step)
	requireAtMost(t, "bytes for a replay", answerSize, transport.AmplificationFactor*replayedSize)
	requireAtMost(t, "connections and sources", len(p.server.connections)+show.openSourceCount, 0)

	hello := sent[sideChild][0]
	hello[connectionIDOffset]++
	if err := p.deliverToServer(udpio.Path{}, hello); !errors.Is(err, ErrHandshake) {
		t.Errorf("ClientHello under another connection ID: error = %v, expected ErrHandshake", err)
	}
}

func TestConnectionsFollowAKeyRotation(t *testing.T) {
	keys := auth.KeyDirectory(t.TempDir())
	_, generateErr := keys.GenerateKeys([]string{"test"})
	keyring, loadErr := auth.LoadKeyring(keys.GetRegionPath("test"))
	outdatedKeyring, _ := auth.LoadKeyring(keys.GetRegionPath("test"))
	if err := errors.Join(generateErr, loadErr); err != nil {
		t.Fatal(err)
	}
	n := newNetwork(t, 1)
	n.keyring = keyring
	current, outdatedChild, outdatedParent := n.addPair(backboneRTT), n.addPair(backboneRTT), n.addPair(backboneRTT)
	outdatedChild.startClient(outdatedKeyring)
	outdatedParent.startServer(outdatedKeyring)
	for _, p := range n.pairs {
		p.addShow(1).subscribe(validToken)
	}
	earlierShows := n.shows
	rotateKeys := func(phase auth.RotationPhase) {
		n.run(time.Second)
		_, rotateErr := keys.RotateKeys(phase, auth.RotationScope{Root: true})
		_, reloadErr := keyring.Reload(keys.GetRegionPath("test"))
		if err := errors.Join(rotateErr, reloadErr); err != nil {
			t.Fatal(err)
		}
		n.run(time.Second)
	}
	rotateKeys(auth.PhaseStage)
	rotateKeys(auth.PhaseActivate)
	renewed := current.addShow(1).subscribe(validToken)
	for _, show := range earlierShows {
		show.requireLive(t)
	}
	rotateKeys(auth.PhaseRetire)
	renewed.requireLive(t)
	for _, show := range earlierShows {
		show.requireEnded(t)
	}
}

func TestSteeringProgramAgreesWithSelectShard(t *testing.T) {
	const shardCount, otherResult = 7, 1000
	program, err := bpf.NewVM(BuildSteeringProgram(shardCount, []bpf.Instruction{bpf.RetConstant{Val: otherResult}}))
	if err != nil {
		t.Fatal(err)
	}
	for prefix := range 1 << 16 {
		datagram := buildHandshakeDatagram(connectionID(prefix)<<56, nil)
		binary.BigEndian.PutUint16(datagram, uint16(prefix))
		expected := otherResult
		if IsDatagram(datagram) {
			expected = SelectShard(datagram, shardCount)
		}
		if result, err := program.Run(datagram); err != nil || result != expected {
			t.Fatalf("prefix %04x: result = %d, error = %v, expected %d", prefix, result, err, expected)
		}
	}
}

// FuzzRecords sends payload, correctly encrypted, in both directions of a connection that carries a show.
func FuzzRecords(f *testing.F) {
	request, _ := (&subscribeRequest{show: "show-0", token: validToken}).encode()
	var received receivedPackets
	received.addPacket(startTime, 3)
	for kind, body := range map[recordKind][]byte{
		recordSubscribe:       request,
		recordUpdate:          update{1, 2}.encode(),
		recordAcknowledgement: received.appendAcknowledgement(nil, startTime),
		recordEnded:           nil,
		recordClose:           nil,
	} {
		f.Add(append(appendRecordHeader(nil, kind, 1, len(body)), body...))
	}
	firstByte := fragment{frame: &media.Frame{Track: media.LastVideoTrack, Data: []byte{1, 2}}, end: 1}
	f.Add(firstByte.appendRecord(nil, 1))
	keyring := authtest.New(f).Keyring
	f.Fuzz(func(t *testing.T, payload []byte) {
		p := newNetworkWithKeyring(t, 1, keyring).addPair(2 * step)
		show := p.addShow(1).subscribe(validToken)
		show.subscription.request.Subscriber = uncheckedSubscriber{show}
		p.run(10 * step)
		for id, child := range p.client.connections {
			parent := &p.server.connections[id].packets
			parent.channel.payload = append(parent.channel.payload, payload[:min(len(payload), maxPayloadSize)]...)
			child.channel.payload = append(child.channel.payload, parent.channel.payload...)
			parent.sendPacket()
			child.channel.sendPacket()
		}
		p.run(2 * keepaliveInterval)
		p.server.Close(p.Now())
		if show.openSourceCount != 0 {
			t.Errorf("%d sources are open after Close", show.openSourceCount)
		}
	})
}

type uncheckedSubscriber struct{ Subscriber }

func (uncheckedSubscriber) HandleFrame(time.Time, *media.Frame) {}
