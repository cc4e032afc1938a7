package backend

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"syscall"
	"testing"
	"time"
)

// listenWithFullBacklog returns an address that drops each SYN, as an overloaded machine does.
func listenWithFullBacklog(t *testing.T) string {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Close(socket) })
	err = errors.Join(syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}), syscall.Listen(socket, 0))
	name, nameErr := syscall.Getsockname(socket)
	if err := errors.Join(err, nameErr); err != nil {
		t.Fatal(err)
	}
	address := fmt.Sprint("127.0.0.1:", name.(*syscall.SockaddrInet4).Port)
	queued, err := net.Dial("tcp4", address) // A backlog of 0 holds one connection.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = queued.Close() })
	return address
}

func TestDialOfACanceledPostReleasesItsDescriptor(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	finished := make(chan struct{})
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectStart: func(string, string) { cancel() },
		ConnectDone:  func(string, string, error) { close(finished) },
	})
	if _, _, err := New(Options{}).sendRequest(ctx, http.MethodPost, "http://"+listenWithFullBacklog(t), nil); err == nil {
		t.Fatal("the post succeeded, expected its cancellation")
	}
	select {
	case <-finished:
	case <-time.After(30 * time.Second): // The kernel gives up after 127 s.
		t.Errorf("the dial still runs after 30s, expected a timeout of %v", slowAnswerTimeout)
	}
}
