package audience

import (
	"net"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func TestWHEPSessionsWithOneSSRCKeepTheirOwnKeys(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	server, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(err)
	defer server.Close()
	deadline := time.Now().Add(20 * time.Second)
	requireNoError(server.SetDeadline(deadline))
	worker, err := emulator.NewWorker()
	requireNoError(err)
	finished := make(chan error)
	go func() { finished <- worker.Run(t.Context()) }()
	t.Cleanup(func() { requireNoError(<-finished) })
	runOnWorker := func(function func(time.Time)) {
		done := make(chan struct{})
		worker.Post(func(now time.Time) { function(now); close(done) })
		<-done
	}

	v := &viewer{group: &group{Audience: &Audience{startTime: time.Now(), endTime: deadline}, worker: worker}, show: 1}
	v.ShowNames, v.GetWHEPURL = []string{"show"}, func(int, string) string { return "" }
	v.presence = &presence{observer: observer{group: v.group, log: &v.record.Observation}, tap: &record.Tap{}}
	v.record.Taps = []*record.Tap{v.tap}
	runOnWorker(func(now time.Time) {
		v.device = worker.NewDevice(v)
		v.attachment.Interface, _ = v.device.AddInterface(now, link.Parameters{}, 1, netip.Addr{})
		v.reportedAttachment = v.attachment
	})
	startSession := func() (player *whepPlayer, address netip.AddrPort) {
		runOnWorker(func(now time.Time) {
			player = startWHEPPlayer(now, v)
			player.requests.reset()
			udpio.WriteDatagram(player, udpio.Path{Remote: server.LocalAddr().(*net.UDPAddr).AddrPort()}, []byte{0})
		})
		_, address, err = server.ReadFromUDPAddrPort(make([]byte, 1))
		requireNoError(err)
		return player, address
	}
	var sentSize, capturedSize int64
	sendPacket := func(address netip.AddrPort, sequenceNumber byte) {
		size, err := server.WriteToUDPAddrPort(encodeSRTP(sequenceNumber), address)
		requireNoError(err)
		for sentSize += int64(size); capturedSize < sentSize && time.Now().Before(deadline); {
			runOnWorker(func(time.Time) {
				capturedSize = 0
				for _, byteCount := range v.tap.DownlinkBytes {
					capturedSize += int64(byteCount)
				}
			})
		}
	}

	first, firstAddress := startSession()
	runOnWorker(func(time.Time) { first.handleKeys(srtp.Keys{}, srtp.Keys{Key: []byte{0}}) })
	sendPacket(firstAddress, 1)
	second, secondAddress := startSession()
	sendPacket(secondAddress, 1) // The server has the keys before the client.
	runOnWorker(func(time.Time) { second.handleKeys(srtp.Keys{}, srtp.Keys{Key: []byte{1}}) })
	sendPacket(firstAddress, 2) // The server has not noticed that the first session has ended.
	sendPacket(secondAddress, 2)
	sendPacket(secondAddress, 2) // This is real reuse.

	rangesByKey := map[int][]record.IndexRange{}
	for _, flow := range v.record.Flows {
		rangesByKey[flow.KeyIndex] = append(rangesByKey[flow.KeyIndex], flow.Ranges...)
	}
	expected := map[int][]record.IndexRange{0: {{First: 1, Last: 2}}, 1: {{First: 1, Last: 2}, {First: 2, Last: 2}}}
	if !reflect.DeepEqual(rangesByKey, expected) {
		t.Errorf("ranges by key index = %v, expected %v", rangesByKey, expected)
	}
}
