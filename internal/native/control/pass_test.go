package control

import (
	"bytes"
	"testing"

	"github.com/liverelay/liverelay/internal/transport/stun"
)

func TestPassTagCoversAllBeforeIt(t *testing.T) {
	secret := Key{1}
	join := Request{
		Kind: KindJoin, Transaction: NewTransactionID(0), Show: "demo", DTLS: []byte("ClientHello"),
		AddressProofs: []AddressProof{{2}}, Pass: []byte("sealed"), PassSecret: &secret, Continuation: []byte{3},
	}
	datagram := join.Encode(join.ReplyKey, MinJoinSize)
	var parsed Request
	if err := parsed.Parse(datagram); err != nil || !parsed.VerifyPassTag(secret) || parsed.VerifyPassTag(Key{}) {
		t.Fatalf("error %v, expected a tag that only the secret verifies", err)
	}
	for index := range len(parsed.passTag.Preceding) + stun.AttributeHeaderSize + passTagSize {
		damaged := bytes.Clone(datagram)
		damaged[index] ^= 1
		if parsed.Parse(damaged) == nil && parsed.VerifyPassTag(secret) {
			t.Errorf("the tag does not cover the byte at index %d", index)
		}
	}
}

func FuzzParsePassDocument(f *testing.F) {
	f.Add([]byte(`{"version":1,"pass":"AA==","secret":"` + "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=" +
		`","relays":[{"id":"1","addresses":["192.0.2.1:7000"]}]}`))
	f.Add([]byte(`{"version":1,"pass":"AA==","secret":"AA=="}`))
	f.Fuzz(func(t *testing.T, document []byte) {
		pass, err := ParsePassDocument(document)
		if err != nil {
			return
		}
		join := Request{Kind: KindJoin, Show: "demo", DTLS: []byte{1}, Pass: pass.Sealed}
		join.PassSecret = (*Key)(pass.Secret)
		var parsed Request
		if err := parsed.Parse(join.Encode(Key{}, 0)); err != nil || !parsed.VerifyPassTag(*join.PassSecret) {
			t.Errorf("a join with the pass does not parse and verify: %v", err)
		}
	})
}
