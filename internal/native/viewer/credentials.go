package viewer

import (
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Ticket is what a resume of one epoch is built from.
type Ticket struct {
	Session ids.SessionID
	Epoch   ids.Epoch
	Sealed  []byte
	Secret  control.Key
}

// SessionState is a snapshot of the current connection, with what a restart is built from.
type SessionState struct {
	Session    ids.SessionID
	Epoch      ids.Epoch
	Region     int
	Relay      ids.RelayID
	Path       udpio.Path
	Alternates []control.Relay
	Connection control.ConnectionID
	Secret     control.Key
	// Counter is the latest restart counter that the Engine has sent.
	Counter uint32
}

// ExportSession returns the current connection's state. An audit builds requests from it that a relay must
// reject.
func (e *Engine) ExportSession() (state SessionState, ok bool) {
	c := e.current
	if c == nil {
		return state, false
	}
	return SessionState{
		Session: e.session.id, Epoch: c.subject.Epoch, Region: c.region, Relay: c.relay, Path: c.subject.Path,
		Alternates: e.directory.alternates, Connection: c.subject.Connection, Secret: c.secret, Counter: c.counter,
	}, true
}

// PeekTicket returns the ticket that the next resume will spend.
func (e *Engine) PeekTicket() (ticket Ticket, ok bool) {
	s := &e.session
	ticket = Ticket{Session: s.id, Epoch: s.getTicketEpoch(), Sealed: s.tickets.Sealed, Secret: s.tickets.Secret}
	return ticket, s.countTickets() > 0
}

// TakeTicket removes the next ticket from the window and returns it.
func (e *Engine) TakeTicket() (ticket Ticket, ok bool) {
	if ticket, ok = e.PeekTicket(); ok {
		e.session.spendTicket()
	}
	return ticket, ok
}
