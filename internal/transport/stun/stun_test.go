package stun

import (
	"bytes"
	"net/netip"
	"testing"

	reference "github.com/pion/stun/v4"
)

const password = "the password"

func buildReference(id TransactionID, setters ...reference.Setter) []byte {
	setters = append([]reference.Setter{reference.NewTransactionIDSetter(id)}, setters...)
	return reference.MustBuild(append(setters, reference.NewShortTermIntegrity(password), reference.Fingerprint)...).Raw
}

func TestMessagesEqualThoseOfPion(t *testing.T) {
	id := NewTransactionID()
	check := func(message []byte, setters ...reference.Setter) {
		if actual, expected := Sign(message, password), buildReference(id, setters...); !bytes.Equal(actual, expected) {
			t.Errorf("message = %x, expected %x", actual, expected)
		}
	}
	for _, text := range []string{"192.0.2.1:32853", "[2001:db8::1234]:443", "[::ffff:192.0.2.1]:1"} {
		address := netip.MustParseAddrPort(text)
		check(AppendMappedAddress(Begin(nil, TypeSuccessResponse, id), address),
			reference.BindingSuccess, &reference.XORMappedAddress{IP: address.Addr().AsSlice(), Port: int(address.Port())})
	}
	check(AppendErrorCode(Begin(nil, TypeErrorResponse, id), 403), reference.BindingError, reference.ErrorCodeAttribute{Code: 403})
	check(AppendAttribute(Begin(nil, TypeRequest, id), AttributeUsername, []byte("ab:cd")), reference.BindingRequest, reference.NewUsername("ab:cd"))
}

func TestIntegrityCoversAllThatParseReturns(t *testing.T) {
	datagram := buildReference(TransactionID{1}, reference.BindingRequest, reference.NewUsername("ab:cd"))
	signedSize := len(datagram) - fingerprintSize
	datagram = AppendAttribute(datagram, AttributeUseCandidate, nil)
	SetSize(datagram, len(datagram))
	message, _ := Parse(datagram)
	if string(message.Username) != "ab:cd" || message.HasUseCandidate || !message.VerifyIntegrity(password) || message.VerifyIntegrity("another") {
		t.Errorf("message = %+v, expected the username, no nomination and only its own password", message)
	}
	for index := range signedSize {
		changed := bytes.Clone(datagram)
		changed[index] ^= 1
		if message, _ := Parse(changed); message.VerifyIntegrity(password) {
			t.Errorf("accepted a change of byte %d", index)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(buildReference(TransactionID{1}, reference.BindingRequest, reference.NewUsername("ab:cd")))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		message, ok := Parse(datagram)
		if !ok {
			return
		}
		expected := reference.Message{Raw: bytes.Clone(datagram)}
		if err := expected.Decode(); err != nil || expected.TransactionID != message.TransactionID {
			t.Errorf("parsed %+v, but pion gives %v and the error %v", message, &expected, err)
		}
		message.VerifyIntegrity(password)
	})
}
