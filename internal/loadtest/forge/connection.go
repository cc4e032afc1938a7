package forge

import (
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
)

// Connection is a resumed connection of a modified client, which never names the relays of its earlier epochs.
type Connection struct {
	id        control.ConnectionID
	challenge control.Challenge
	secret    control.Key
	tokenHash [32]byte
	counter   uint32
	dtls      *dtls13.Conn
}

// OpenConnection continues a result of BuildResume with the server flight in response.
func (r *Request) OpenConnection(response *control.Response, token string) (*Connection, error) {
	dtls, err := r.handshake.HandleFlight(response.DTLS, nil)
	if err != nil {
		return nil, err
	}
	secret, err := dtls.ExportKeyingMaterial(control.ConnectionSecretLabel, len(control.Key{}))
	if err != nil {
		return nil, err
	}
	return &Connection{
		id: response.Connection, challenge: response.Challenge, dtls: dtls,
		secret: control.Key(secret), tokenHash: control.HashToken(token),
	}, nil
}

// BuildRestart returns a restart with the next counter.
func (c *Connection) BuildRestart() Request {
	c.counter++
	return c.buildRequest(control.KindRestart, nil)
}

// BuildCheck returns a check with the Finished and a new, empty Update.
func (c *Connection) BuildCheck() Request {
	var update control.Update
	return c.buildRequest(control.KindCheck, c.dtls.AppendRecord(c.dtls.AppendFinished(nil), update.Encode()))
}

// BuildCheckWithoutFinished returns a check that only echoes the challenge.
func (c *Connection) BuildCheckWithoutFinished() Request {
	return c.buildRequest(control.KindCheck, nil)
}

func (c *Connection) buildRequest(kind control.Kind, dtls []byte) Request {
	request := control.Request{Kind: kind, Connection: c.id, Counter: c.counter, Challenge: c.challenge, DTLS: dtls}
	return signRequest(request, control.DeriveConnectionKey(c.secret, c.tokenHash, c.counter))
}
