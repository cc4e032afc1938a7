package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
)

func serveEcho(stream *rpc.Stream) {
	for {
		message, err := stream.Receive(time.Minute)
		if err != nil || stream.Send(message) != nil {
			return
		}
	}
}

func requireEcho(t *testing.T, stream *rpc.Stream, message []byte) {
	t.Helper()
	go func() { _ = stream.Send(message) }()
	if echo, err := stream.Receive(time.Minute); err != nil || !bytes.Equal(echo, message) {
		t.Fatalf("echo has %d bytes and error %v, expected %d bytes", len(echo), err, len(message))
	}
}

func TestStreamOverTLS(t *testing.T) {
	keyring := authtest.New(t).Keyring
	mux := http.NewServeMux()
	rpc.HandleStream(mux, "/echo", serveEcho)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := rpc.NewServer(keyring.GetServerTLSConfig(), mux)
	go func() { _ = server.ServeTLS(listener, "", "") }()
	defer server.Close()
	client := rpc.NewClient(keyring.GetClientTLSConfig())
	defer client.Close()

	_, err = client.OpenStream(t.Context(), listener.Addr().String(), "/other")
	if refusal, isRefusal := errors.AsType[*rpc.Error](err); !isRefusal || refusal.Status != http.StatusNotFound {
		t.Errorf("error = %v, expected status 404", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := client.OpenStream(ctx, listener.Addr().String(), "/echo")
	if err != nil {
		t.Fatal(err)
	}
	for _, size := range []int{0, 1, 5 << 20} {
		requireEcho(t, stream, bytes.Repeat([]byte{7}, size))
	}
	cancel()
	if _, err := stream.Receive(time.Hour); err == nil {
		t.Error("Receive succeeded after the end of the context")
	}
}

func TestStreamSurvivesACutThatIsShorterThanItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isCut atomic.Bool
		network := &rpctest.Network{
			GetDelay: func(_, _ string) time.Duration { return 40 * time.Millisecond },
			IsCut:    func(_, _ string) bool { return isCut.Load() },
		}
		rpc.HandleStream(network.AddNode(t.Context(), "server:1").Mux, "/echo", serveEcho)
		stream, err := network.AddNode(t.Context(), "client:1").Client.OpenStream(t.Context(), "server:1", "/echo")
		if err != nil {
			t.Fatal(err)
		}
		isCut.Store(true)
		time.AfterFunc(time.Second, func() { isCut.Store(false) })
		startTime := time.Now()
		requireEcho(t, stream, []byte("delayed"))
		if elapsed := time.Since(startTime); elapsed < time.Second {
			t.Errorf("echo took %v, expected the cut of 1s to delay it", elapsed)
		}
		isCut.Store(true)
		_ = stream.Send([]byte("lost"))
		startTime = time.Now()
		if _, err := stream.Receive(3 * time.Second); err == nil || time.Since(startTime) != 3*time.Second {
			t.Errorf("error %v after %v, expected a timeout after 3s", err, time.Since(startTime))
		}
	})
}
