// Command proxy carries the SDK protocol between one relay and browsers, in WebTransport datagrams or in an
// unordered data channel without retransmissions. Each browser transport gets its own UDP socket to the relay.
package main

import (
	"crypto/tls"
	"encoding/base64"
	"flag"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/pion/webrtc/v4"
	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"
)

var (
	relayAddress    = flag.String("relay", "", "UDP address of the relay")
	quicAddress     = flag.String("quic", "", "UDP address for WebTransport")
	iceAddress      = flag.String("ice", "", "UDP address for ICE, and TCP address for its offers")
	certificateFile = flag.String("certificate", "", "PEM file with the certificate and its key")
)

func checkError[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	go serveDataChannels()
	server := &webtransport.Server{CheckOrigin: func(*http.Request) bool { return true }, H3: &http3.Server{
		Addr:       *quicAddress,
		QUICConfig: &quic.Config{InitialPacketSize: 1300, DisablePathMTUDiscovery: true, KeepAlivePeriod: 10 * time.Second},
		TLSConfig: http3.ConfigureTLSConfig(&tls.Config{
			Certificates: []tls.Certificate{checkError(tls.LoadX509KeyPair(*certificateFile, *certificateFile))},
		}),
	}}
	server.H3.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		session, err := server.Upgrade(w, r)
		if err != nil {
			log.Print(err)
			return
		}
		relay := dialRelay(session.SendDatagram)
		defer relay.Close()
		// The first request travels in the URL, which saves a round trip.
		if first, _ := base64.RawURLEncoding.DecodeString(r.URL.RawQuery); len(first) > 0 {
			_, _ = relay.Write(first) // A failure is a lost packet.
		}
		for {
			datagram, err := session.ReceiveDatagram(session.Context())
			if err != nil {
				return
			}
			_, _ = relay.Write(datagram)
		}
	})
	log.Fatal(server.ListenAndServe())
}

// dialRelay returns a socket whose input goes to send.
func dialRelay(send func([]byte) error) net.Conn {
	relay := checkError(net.Dial("udp", *relayAddress))
	go func() {
		buffer := make([]byte, 1500)
		for {
			size, err := relay.Read(buffer)
			if err != nil {
				return
			}
			_ = send(buffer[:size]) // A failure is a lost packet.
		}
	}()
	return relay
}

func serveDataChannels() {
	var settings webrtc.SettingEngine
	settings.SetLite(true)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEUDPMux(webrtc.NewICEUDPMux(nil, checkError(net.ListenPacket("udp4", *iceAddress))))
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICETimeouts(30*time.Second, 30*time.Second, 10*time.Second)
	settings.SetDTLSRetransmissionInterval(150 * time.Millisecond)
	settings.SetSCTPMinCwnd(4 << 20) // The relay's own congestion control applies.
	settings.SetSCTPRTOMax(300 * time.Millisecond)
	settings.EnableSctpSnap(true)
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings))
	createPeer := func() *webrtc.PeerConnection {
		peer := checkError(api.NewPeerConnection(webrtc.Configuration{}))
		channel := checkError(peer.CreateDataChannel("", &webrtc.DataChannelInit{
			Negotiated: new(true), ID: new(uint16(0)), Ordered: new(false), MaxRetransmits: new(uint16(0)),
		}))
		getRelay := sync.OnceValue(func() net.Conn { return dialRelay(channel.Send) })
		channel.OnMessage(func(message webrtc.DataChannelMessage) { _, _ = getRelay().Write(message.Data) })
		channel.OnClose(func() { getRelay().Close() })
		return peer
	}
	var peers sync.Map // A second offer for a path is an ICE restart.
	log.Fatal(http.ListenAndServe(*iceAddress, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		value, _ := peers.LoadOrStore(r.URL.Path, sync.OnceValue(createPeer))
		peer := value.(func() *webrtc.PeerConnection)()
		offer, _ := io.ReadAll(r.Body)
		if peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: string(offer)}) != nil {
			return
		}
		gathered := webrtc.GatheringCompletePromise(peer)
		_ = peer.SetLocalDescription(checkError(peer.CreateAnswer(nil)))
		<-gathered
		w.Header().Set("Access-Control-Allow-Origin", "*")
		_, _ = io.WriteString(w, peer.LocalDescription().SDP) // The client has gone.
	})))
}
