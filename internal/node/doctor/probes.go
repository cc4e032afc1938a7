package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const probeInterval = 250 * time.Millisecond

func probeTCP(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

// probeRelay sends the SDK's probe request over UDP, and returns the ID of the relay that answers.
func probeRelay(ctx context.Context, address string) (control.RelayID, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	request := control.Request{Transaction: control.NewTransactionID(0), Kind: control.KindProbe, Show: "doctor"}
	for {
		reply, err := exchangeDatagram(conn, request.Encode(request.ReplyKey, control.MinJoinSize))
		if errors.Is(err, os.ErrDeadlineExceeded) && ctx.Err() == nil {
			continue
		}
		if err != nil {
			return 0, fmt.Errorf("no answer over UDP; check the address, the firewall and the port mapping: %w", err)
		}
		var response control.Response
		if response.Parse(reply) != nil || response.Transaction != request.Transaction {
			return 0, errors.New("answered over UDP by a program that is not a relay")
		}
		return response.Relay, nil
	}
}

func exchangeDatagram(conn net.Conn, request []byte) ([]byte, error) {
	_, err := conn.Write(request)
	if err := errors.Join(err, conn.SetReadDeadline(time.Now().Add(probeInterval))); err != nil {
		return nil, err
	}
	reply := make([]byte, udpio.MaxReceiveSize)
	size, err := conn.Read(reply)
	return reply[:size], err
}
