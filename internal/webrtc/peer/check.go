package peer

import (
	"net/http"
	"strings"

	"github.com/liverelay/liverelay/internal/transport/stun"
)

// IsSTUN reports whether datagram starts like a STUN message (RFC 7983).
func IsSTUN(datagram []byte) bool { return len(datagram) > 0 && datagram[0] < 4 }

// Check is an unauthenticated STUN Binding request. It refers to the bytes of its datagram.
type Check struct {
	// LocalUfrag belongs to the receiver.
	LocalUfrag, RemoteUfrag string
	message                 stun.Message
}

// ParseCheck returns nil unless datagram is a Binding request.
func ParseCheck(datagram []byte) *Check {
	message, ok := stun.Parse(datagram)
	if !ok || message.Type != stun.TypeRequest {
		return nil
	}
	check := &Check{message: message}
	check.LocalUfrag, check.RemoteUfrag, _ = strings.Cut(string(message.Username), ":")
	return check
}

// VerifyIntegrity reports whether the check is signed with the receiver's password.
func (c *Check) VerifyIntegrity(password string) bool {
	return c.message.VerifyIntegrity(password)
}

// BuildRefusal returns an error response of 60 bytes. The sender then stops checking that path, unless isBrief is
// set (RFC 8445 7.2.5.2.4).
func (c *Check) BuildRefusal(password string, isBrief bool) []byte {
	code := http.StatusForbidden
	if isBrief {
		code = http.StatusInternalServerError
	}
	return stun.Sign(stun.AppendErrorCode(stun.Begin(nil, stun.TypeErrorResponse, c.message.TransactionID), code), password)
}
