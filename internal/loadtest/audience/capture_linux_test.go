package audience

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// captureTest runs viewers without players behind one carrier NAT address, against a socket that acts as their relay.
type captureTest struct {
	*testing.T
	group *group
	relay *net.UDPConn
	path  udpio.Path
}

func startCaptureTest(t *testing.T) *captureTest {
	t.Parallel()
	worker, workerErr := emulator.NewWorker()
	relay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err := errors.Join(workerErr, err); err != nil {
		t.Fatal(err)
	}
	finished := make(chan error)
	go func() { finished <- worker.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := errors.Join(<-finished, relay.Close()); err != nil {
			t.Error(err)
		}
	})
	path := udpio.Path{Remote: relay.LocalAddr().(*net.UDPAddr).AddrPort()}
	return &captureTest{t, &group{Audience: &Audience{startTime: time.Now()}, worker: worker}, relay, path}
}

// waitUntil evaluates condition on the worker.
func (c *captureTest) waitUntil(condition func(now time.Time) bool) {
	c.Helper()
	results := make(chan bool)
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if c.group.worker.Post(func(now time.Time) { results <- condition(now) }); <-results {
			return
		}
	}
	c.Fatal("the condition timed out")
}

func (c *captureTest) runOnWorker(action func(now time.Time)) {
	c.waitUntil(func(now time.Time) bool {
		action(now)
		return true
	})
}

func (c *captureTest) startViewer() *viewer {
	v := &viewer{group: c.group}
	c.runOnWorker(func(now time.Time) {
		v.openDevice()
		v.device.AddInterface(now, link.Parameters{}, 1, emulator.GetCarrierAddress(1))
	})
	return v
}

// sendRequest returns the address from which the relay has received request.
func (c *captureTest) sendRequest(v *viewer, request []byte) netip.AddrPort {
	c.runOnWorker(func(time.Time) { udpio.WriteDatagram(v.device, c.path, request) })
	_, source, err := c.relay.ReadFromUDPAddrPort(make([]byte, udpio.MaxReceiveSize))
	if err != nil {
		c.Fatal(err)
	}
	return source
}

func (c *captureTest) sendReplies(address netip.AddrPort, datagrams ...[]byte) {
	for _, datagram := range datagrams {
		if _, err := c.relay.WriteToUDPAddrPort(datagram, address); err != nil {
			c.Error(err)
		}
	}
}

func TestBytesAtAReusedPortCountAgainstTheirOwnConnection(t *testing.T) {
	c := startCaptureTest(t)
	former, current := c.startViewer(), c.startViewer()
	address := c.sendRequest(former, encodeRequest(control.KindResume))
	c.runOnWorker(former.closeWhenSilent)
	if reused := c.sendRequest(current, encodeRequest(control.KindRestart)); reused != address {
		t.Fatalf("source = %v, expected the released %v", reused, address)
	}
	approval, media := encodeApproval(control.KindResume), append(encodeSRTP(1), make([]byte, 1000)...)
	unclaimed := append(encodeSRTP(1), make([]byte, 900)...)
	unclaimed[11] += 2
	c.sendReplies(address, approval, media, unclaimed)
	formerPath, currentPath := former.record.UnvalidatedPaths[0], current.record.UnvalidatedPaths[0]
	c.waitUntil(func(time.Time) bool {
		return formerPath.DownlinkSize+currentPath.DownlinkSize == len(approval)+len(media)+len(unclaimed)
	})
	if currentPath.DownlinkSize != len(unclaimed) || formerPath.ExcessSize <= 0 || currentPath.ExcessSize <= 0 {
		t.Errorf("former path = %+v, current path = %+v, expected only the %d unclaimed bytes on the current one, "+
			"and an excess on both", formerPath, currentPath, len(unclaimed))
	}
}

func TestSecondRoundTripIsUncertainOnlyAfterASocketDrop(t *testing.T) {
	c := startCaptureTest(t)
	// The second resume uses the same socket after the drops.
	for _, overflowsSocket := range []bool{true, false} {
		v := c.startViewer()
		address := c.sendRequest(v, encodeRequest(control.KindResume))
		c.sendReplies(address, encodeApproval(control.KindResume))
		c.waitUntil(func(time.Time) bool { return v.exchanges[0].hasReply })
		if overflowsSocket {
			const datagramCount = 1000
			unmapped := netip.AddrPortFrom(emulator.GetCarrierAddress(2), address.Port())
			c.runOnWorker(func(time.Time) {
				c.sendReplies(unmapped, slices.Repeat([][]byte{make([]byte, 60_000)}, datagramCount)...)
			})
			c.waitUntil(func(time.Time) bool {
				statistics := c.group.worker.GetStatistics()
				return statistics.PacketCount+statistics.DropCount > datagramCount
			})
		}
		c.sendRequest(v, encodeRequest(control.KindCheck))
		c.sendReplies(address, encodeSRTP(1))
		resume := v.exchanges[0]
		c.waitUntil(func(time.Time) bool { return resume.roundTripCount > 0 })
		if resume.roundTripCount != 2 || resume.hasCaptureGap != overflowsSocket {
			t.Errorf("exchange = %+v, expected 2 round trips and hasCaptureGap = %t", resume, overflowsSocket)
		}
		c.runOnWorker(func(now time.Time) { v.closeWhenSilent(now.Add(2 * lingerTime)) })
	}
}

func TestProbeRepliesAtAReusedPortCountAgainstTheProbesSender(t *testing.T) {
	c := startCaptureTest(t)
	former, current := c.startViewer(), c.startViewer()
	sendProbe := func(v *viewer, id byte) (source netip.AddrPort, reply []byte) {
		probe := control.Request{Kind: control.KindProbe, Transaction: control.TransactionID{id}, Show: "shoes"}
		return c.sendRequest(v, probe.Encode(control.Key{}, control.MinJoinSize)),
			(&control.Response{Transaction: probe.Transaction}).Encode(&control.Key{})
	}
	address, formerReply := sendProbe(former, 1)
	c.runOnWorker(former.closeWhenSilent)
	reused, currentReply := sendProbe(current, 2)
	if reused != address {
		t.Fatalf("source = %v, expected the released %v", reused, address)
	}
	// This relay amplifies the former viewer's probe, and answers the current one's once.
	replyCount := record.AmplificationFactor*control.MinJoinSize/len(formerReply) + 1
	c.sendReplies(address, append(slices.Repeat([][]byte{formerReply}, replyCount), currentReply)...)
	formerPath, currentPath := former.record.UnvalidatedPaths[0], current.record.UnvalidatedPaths[0]
	c.waitUntil(func(time.Time) bool {
		return formerPath.DownlinkSize+currentPath.DownlinkSize == replyCount*len(formerReply)+len(currentReply)
	})
	if currentPath.DownlinkSize != len(currentReply) || formerPath.ExcessSize <= 0 {
		t.Errorf("former path = %+v, current path = %+v, expected an excess on the former, and %d bytes on the current one",
			formerPath, currentPath, len(currentReply))
	}
}
