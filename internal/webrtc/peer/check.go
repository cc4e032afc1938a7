package peer

import (
	"strings"

	"github.com/pion/stun/v4"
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
	if !IsSTUN(datagram) {
		return nil
	}
	check := &Check{message: stun.Message{Raw: datagram}}
	if check.message.Decode() != nil || check.message.Type != stun.BindingRequest {
		return nil
	}
	username, _ := check.message.Attributes.Get(stun.AttrUsername)
	check.LocalUfrag, check.RemoteUfrag, _ = strings.Cut(string(username.Value), ":")
	return check
}

// VerifyIntegrity reports whether the check is signed with the receiver's password.
func (c *Check) VerifyIntegrity(password string) bool {
	return stun.NewShortTermIntegrity(password).Check(&c.message) == nil
}

// BuildRefusal returns an error response of 60 bytes. The sender then stops checking that path, unless isBrief is
// set (RFC 8445 7.2.5.2.4).
func (c *Check) BuildRefusal(password string, isBrief bool) []byte {
	code := stun.CodeForbidden
	if isBrief {
		code = stun.CodeServerError
	}
	// None of these setters can fail.
	return stun.MustBuild(stun.NewTransactionIDSetter(c.message.TransactionID), stun.BindingError,
		stun.ErrorCodeAttribute{Code: code}, stun.NewShortTermIntegrity(password), stun.Fingerprint).Raw
}

// hasNomination reports whether USE-CANDIDATE is among the attributes that MESSAGE-INTEGRITY covers.
func (c *Check) hasNomination() bool {
	for _, attribute := range c.message.Attributes {
		if attribute.Type == stun.AttrUseCandidate || attribute.Type == stun.AttrMessageIntegrity {
			return attribute.Type == stun.AttrUseCandidate
		}
	}
	return false
}
