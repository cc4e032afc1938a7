package peer

import (
	"runtime"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

type datagramQueue [][]byte

func (q *datagramQueue) AppendDatagram(_ udpio.Path, size int) []byte {
	*q = append(*q, make([]byte, size))
	return (*q)[len(*q)-1]
}

func measureLiveBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

// BenchmarkConnect times both sides of ICE and DTLS 1.3, and reports one side's memory before and
// after the release of its DTLS state. Run it with -cpu 1.
func BenchmarkConnect(b *testing.B) {
	certificate, err := GenerateCertificate()
	if err != nil {
		b.Fatal(err)
	}
	credentials, now := GenerateCredentials(), time.Now()
	relay := Config{Local: credentials, Remote: credentials, Certificate: certificate, RemoteFingerprint: GetFingerprint(certificate), Endpoint: &tickingEndpoint{}, Wake: func() {}}
	client := relay
	relay.DTLSClient, client.Controlling, client.RemoteCandidates = true, true, []udpio.Path{relayPath}
	var peers []*Peer
	startBytes := measureLiveBytes()
	for b.Loop() {
		sender, receiver := New(now, client), New(now, relay)
		for peers = append(peers, sender, receiver); !sender.IsConnected() || !receiver.IsConnected(); sender, receiver = receiver, sender {
			var queue datagramQueue
			if sender.Poll(now, &queue); sender.Err() != nil {
				b.Fatal(sender.Err())
			}
			for _, datagram := range queue {
				receiver.HandleDatagram(now, relayPath, datagram)
			}
			runtime.Gosched()
		}
	}
	b.ReportMetric((measureLiveBytes()-startBytes)/float64(len(peers)), "B/peer-with-DTLS")
	for _, peer := range peers {
		peer.releaseHandshake()
	}
	time.Sleep(100 * time.Millisecond) // The handshake goroutines exit.
	b.ReportMetric((measureLiveBytes()-startBytes)/float64(len(peers)), "B/peer")
	runtime.KeepAlive(peers)
}
