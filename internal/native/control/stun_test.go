package control

import (
	"bytes"
	"testing"

	reference "github.com/pion/stun/v4"

	"github.com/liverelay/liverelay/internal/transport/stun"
)

func TestFramingMatchesPion(t *testing.T) {
	key, transaction, body, dtls := Key{1, 2, 3}, NewTransactionID(0), []byte{Version, 7}, []byte("dtls!")
	for messageType, class := range map[uint16]reference.MessageClass{
		stun.TypeRequest: reference.ClassRequest, stun.TypeIndication: reference.ClassIndication,
		stun.TypeSuccessResponse: reference.ClassSuccessResponse, stun.TypeErrorResponse: reference.ClassErrorResponse,
	} {
		expected := reference.MustBuild(reference.NewType(reference.MethodBinding, class), reference.NewTransactionIDSetter(transaction),
			reference.RawAttribute{Type: attributeBody, Value: body}, reference.RawAttribute{Type: attributeDTLS, Value: dtls},
			reference.RawAttribute{Type: reference.AttrPadding, Value: make([]byte, 32)}, reference.MessageIntegrity(key[:])).Raw
		actual := finishMessage(beginMessage(nil, messageType, transaction, body, dtls, 0), &key, len(expected))
		if !bytes.Equal(actual, expected) {
			t.Errorf("message is %x, expected %x", actual, expected)
		}
	}
}
