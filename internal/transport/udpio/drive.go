package udpio

import (
	"context"
	"time"
)

// Machine is a sans-I/O state machine with a socket of its own.
type Machine interface {
	// HandleDatagram gets Datagram.ReceiveTime. With Options.ModerateWakeups, that can precede the latest Poll.
	HandleDatagram(receiveTime time.Time, path Path, data []byte)
	// Poll writes the datagrams that are due and returns the next deadline, or the zero time.
	Poll(now time.Time, output Output) time.Time
	// Err is not nil once the machine has stopped.
	Err() error
}

// Drive runs machine on conn until ctx ends, the machine stops or the socket fails, and returns that
// error. conn.Wake causes a Poll.
func Drive(ctx context.Context, conn *Conn, machine Machine) error {
	defer context.AfterFunc(ctx, conn.Wake)()
	for ctx.Err() == nil {
		deadline := machine.Poll(time.Now(), conn)
		conn.Flush()
		if err := machine.Err(); err != nil {
			return err
		}
		datagrams, err := conn.ReadBatch(deadline)
		if err != nil {
			return err
		}
		for _, datagram := range datagrams {
			machine.HandleDatagram(datagram.ReceiveTime, datagram.Path, datagram.Data)
		}
	}
	return ctx.Err()
}
