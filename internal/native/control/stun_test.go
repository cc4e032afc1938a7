package control

import (
	"bytes"
	"testing"

	"github.com/pion/stun/v4"
)

func TestFramingMatchesPion(t *testing.T) {
	key, transaction, body, dtls := Key{1, 2, 3}, NewTransactionID(0), []byte{Version, 7}, []byte("dtls!")
	for messageType, class := range map[uint16]stun.MessageClass{
		typeRequest: stun.ClassRequest, typeIndication: stun.ClassIndication,
		typeSuccessResponse: stun.ClassSuccessResponse, typeErrorResponse: stun.ClassErrorResponse,
	} {
		expected := stun.MustBuild(stun.NewType(stun.MethodBinding, class), stun.NewTransactionIDSetter(transaction),
			stun.RawAttribute{Type: attributeBody, Value: body}, stun.RawAttribute{Type: attributeDTLS, Value: dtls},
			stun.RawAttribute{Type: stun.AttrPadding, Value: make([]byte, 32)}, stun.MessageIntegrity(key[:])).Raw
		actual := finishMessage(beginMessage(nil, messageType, transaction, body, dtls, 0), &key, len(expected))
		if !bytes.Equal(actual, expected) {
			t.Errorf("message is %x, expected %x", actual, expected)
		}
	}
}
