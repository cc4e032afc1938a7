package gateway

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quic-go/quic-go/http3"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestHTTP3IsAdvertisedAndServesOffersUpToTheConnectionLimit(t *testing.T) {
	g := newTestGateway(t)
	g.addRelay("healthy", admitSession)
	certificate, err := peer.GenerateCertificate()
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	tcpServer := &http.Server{
		Handler: g.handler, ReadTimeout: time.Minute, WriteTimeout: time.Minute,
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{*certificate}},
	}
	server := NewHTTP3Server(conn, tcpServer, Options{Keyring: g.Keyring, MaxConnectionCount: 1})
	result := make(chan error)
	go func() { result <- server.Serve(t.Context()) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	for host, expected := range map[string]string{"example.com": `h3=":443"`, "[::1]:8443": `h3=":8443"`} {
		recorder := httptest.NewRecorder()
		tcpServer.Handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "https://"+host+whipPath, nil))
		if actual := recorder.Header().Get("Alt-Svc"); actual != expected {
			t.Errorf("Alt-Svc of %s = %s, expected %s", host, actual, expected)
		}
	}

	postOffer := func() (*http3.Transport, error) {
		transport := &http3.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
		t.Cleanup(func() { transport.Close() })
		url := "https://:" + g.SignToken("demo", auth.RolePublisher) + "@" + conn.LocalAddr().String() + whipPath
		client := http.Client{Transport: transport}
		response, err := client.Post(url, signaling.SDPMediaType, strings.NewReader(testOffer))
		if err == nil && (response.Body.Close() != nil || response.StatusCode != http.StatusCreated) {
			t.Errorf("status = %d, expected 201", response.StatusCode)
		}
		return transport, err
	}
	first, err := postOffer()
	if err != nil {
		t.Fatal(err)
	}
	if _, err = postOffer(); err == nil || !strings.Contains(err.Error(), "CONNECTION_REFUSED") {
		t.Fatalf("the second connection got %v, expected a refusal", err)
	}
	first.Close()
	for deadline := time.Now().Add(30 * time.Second); err != nil; _, err = postOffer() {
		if time.Now().After(deadline) {
			t.Fatalf("the closed connection keeps its slot: %v", err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
