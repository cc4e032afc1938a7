// Package probe checks which relay, if any, answers at a UDP address.
package probe

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	retransmissionInterval = 250 * time.Millisecond
	// IsolatedRetryAfter is in the answer of a relay that is cut off from its region, and so cannot gossip that.
	IsolatedRetryAfter = time.Second
)

// Answer describes the relay at an address.
type Answer struct {
	Relay      ids.RelayID
	IsIsolated bool
}

// IdentifyRelay returns the relay that answers at address before ctx ends. It sends a check for a
// connection that does not exist, which every relay answers without state and without counting a refusal.
func IdentifyRelay(ctx context.Context, address string) (Answer, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return Answer{}, err
	}
	defer conn.Close()
	request := control.Request{Transaction: control.NewTransactionID(0), Kind: control.KindCheck}
	for {
		reply, err := exchangeDatagram(conn, request.Encode(request.ReplyKey, control.MinJoinSize))
		if errors.Is(err, os.ErrDeadlineExceeded) && ctx.Err() == nil {
			continue
		}
		if err != nil {
			return Answer{}, fmt.Errorf("no answer over UDP; check the address, the firewall and the port mapping: %w", err)
		}
		var response control.Response
		if response.Parse(reply) != nil || response.Transaction != request.Transaction {
			return Answer{}, errors.New("answered over UDP by a program that is not a relay")
		}
		return Answer{Relay: response.Relay, IsIsolated: response.RetryAfter > 0}, nil
	}
}

func exchangeDatagram(conn net.Conn, request []byte) ([]byte, error) {
	_, err := conn.Write(request)
	if err := errors.Join(err, conn.SetReadDeadline(time.Now().Add(retransmissionInterval))); err != nil {
		return nil, err
	}
	reply := make([]byte, udpio.MaxReceiveSize)
	size, err := conn.Read(reply)
	return reply[:size], err
}
