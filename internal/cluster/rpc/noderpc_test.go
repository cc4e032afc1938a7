package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
)

var errFull = &Error{Status: http.StatusServiceUnavailable, Message: "full", RetryAfter: 1500 * time.Millisecond}

func startServer(t *testing.T, keyring *auth.Keyring) (address string) {
	mux := http.NewServeMux()
	Handle(mux, "/double", func(_ context.Context, value int) (int, error) { return 2 * value, nil })
	Handle(mux, "/refuse", func(context.Context, int) (int, error) { return 0, fmt.Errorf("admission: %w", errFull) })
	Handle(mux, "/fail", func(context.Context, int) (int, error) { return 0, errors.New("disk") })
	Handle(mux, "/block", func(context.Context, int) (int, error) {
		<-t.Context().Done()
		return 0, nil
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(keyring.GetServerTLSConfig(), mux)
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func TestCall(t *testing.T) {
	deployment := authtest.New(t)
	address := startServer(t, deployment.Keyring)
	client := NewClient(deployment.GetKeyring("other-region").GetClientTLSConfig())
	defer client.Close()
	if result, err := Call[int, int](t.Context(), client, address, "/double", 21); result != 42 || err != nil {
		t.Errorf("result = %d, err = %v, expected 42", result, err)
	}
	for path, expected := range map[string]Error{
		"/refuse":  *errFull,
		"/fail":    {Status: http.StatusInternalServerError, Message: "disk"},
		"/missing": {Status: http.StatusNotFound, Message: address + "/missing: Not Found"},
	} {
		_, err := Call[int, int](t.Context(), client, address, path, 0)
		if actual, ok := errors.AsType[*Error](err); !ok || *actual != expected {
			t.Errorf("%s: err = %#v, expected %#v", path, err, expected)
		}
	}
	_, err := Call[string, int](t.Context(), client, address, "/double", "text")
	if actual, ok := errors.AsType[*Error](err); !ok || actual.Status != http.StatusBadRequest {
		t.Errorf("wrong request type: err = %v, expected status 400", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := Call[int, int](ctx, client, address, "/block", 0); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("blocked handler: err = %v, expected the deadline error", err)
	}
}

func TestEachSideRejectsAnotherDeployment(t *testing.T) {
	keyring, otherKeyring := authtest.New(t).Keyring, authtest.New(t).Keyring
	address := startServer(t, keyring)
	for name, test := range map[string]struct{ certificate, trust *auth.Keyring }{
		"server": {otherKeyring, keyring},
		"client": {keyring, otherKeyring},
	} {
		tlsConfig := test.trust.GetClientTLSConfig()
		tlsConfig.GetClientCertificate = test.certificate.GetClientTLSConfig().GetClientCertificate
		if _, err := Call[int, int](t.Context(), NewClient(tlsConfig), address, "/double", 1); err == nil {
			t.Errorf("the %s accepted a certificate of another deployment", name)
		}
	}
}

func TestEachSideClosesTheConnectionOfARetiredKey(t *testing.T) {
	for index, side := range []string{"server", "client"} {
		t.Run(side, func(t *testing.T) {
			t.Parallel()
			keyrings, rotateRoot := authtest.NewRotatableKeyrings(t)
			address, client := startServer(t, keyrings[0]), NewClient(keyrings[1].GetClientTLSConfig())
			defer client.Close()
			if _, err := Call[int, int](t.Context(), client, address, "/double", 1); err != nil {
				t.Fatal(err)
			}
			rotateRoot(keyrings[index])
			if _, err := Call[int, int](t.Context(), client, address, "/block", 0); err == nil || errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("err = %v, expected a closed connection", err)
			}
		})
	}
}
