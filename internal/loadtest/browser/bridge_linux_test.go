package browser

import (
	"net"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
)

func TestBrowserOnThePortOfANodesSocketGetsAShapedLink(t *testing.T) {
	const roundTripTime = 200 * time.Millisecond
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	target, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(err)
	defer target.Close()
	requireNoError(target.SetDeadline(time.Now().Add(time.Minute)))
	bridge, err := StartBridge(t.Context())
	requireNoError(err)
	bridge.SwitchNetwork(link.Parameters{RTT: roundTripTime}, 1)
	address, err := bridge.Listen(target.LocalAddr().(*net.UDPAddr).AddrPort())
	requireNoError(err)
	source, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(address))
	requireNoError(err)
	defer source.Close()
	measureTransit := func(datagram []byte) time.Duration {
		startTime := time.Now()
		_, err := source.Write(datagram)
		requireNoError(err)
		_, err = target.Read(make([]byte, 100))
		requireNoError(err)
		return time.Since(startTime)
	}
	measureTransit([]byte{0x80, control.FeedbackPacketType, 0, 1, 0, 0, 0, 0})
	if transit := measureTransit([]byte("a browser's datagram")); transit < roundTripTime/2 {
		t.Errorf("the transit took %v, expected at least %v", transit, roundTripTime/2)
	}
}
