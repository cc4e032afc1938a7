package control

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

var (
	testKey      = Key{1, 2, 3}
	testRequests = []Request{
		{Kind: KindJoin, Transaction: TransactionID{9}, Show: "demo", ReplyKey: testKey, Challenge: Challenge{4}, RedirectCount: 1, DTLS: []byte{22, 1, 2}},
		{Kind: KindJoin, Show: "demo", Hedge: HedgeOfKeyframe, MaxBitrate: 1, DTLS: []byte{22}},
		{Kind: KindJoin, Show: "demo", Hedge: HedgeOfRequest, LateRelay: 7, DTLS: []byte{22}},
		{Kind: KindJoin, Show: "demo", IsConversation: true, DTLS: []byte{22}},
		{Kind: KindJoin, Show: "demo", IsConversation: true, Hedge: HedgeOfRequest, LateRelay: 7, DTLS: []byte{22}},
		{Kind: KindResume, SealedTickets: []byte{6, 7}, Epoch: 3, Target: 8, PreviousRelays: []ids.RelayID{4}, RTT: 55 * time.Millisecond, Continuation: []byte{1}, DTLS: []byte{22}},
		{Kind: KindResume, SealedTickets: []byte{6}, Continuation: []byte{1}, Condition: ResumeCondition{4, time.Second, time.Hour}},
		{Kind: KindRestart, Connection: 10, Counter: 2, Continuation: []byte{1, 2}},
		{Kind: KindRestart, Connection: 10, Counter: 2, AddressProofs: []AddressProof{{1}, {2}, {3}}},
	}
	testResponse = Response{
		Status: StatusRetryAfter, Notice: true, Relay: 1, Connection: 2, Challenge: Challenge{3}, RetryAfter: time.Second, DTLS: []byte{4},
		Activity:   ShowActive,
		Alternates: []Relay{{ID: 5, Addresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("[::1]:2")}}},
	}
	testUpdate = Update{
		PriorAge:       time.Hour,
		Corrections:    []PlaybackCorrection{{1, ids.SessionID{2}, 3, time.Minute, time.Second, 4}, {Relay: 5}},
		RequestTickets: true, PreviousRelays: []ids.RelayID{1, 2},
		FirstFrameTime: time.Second, WatchTime: time.Hour, FreezeTime: time.Millisecond,
		FreezeCount: 19, IsReplaced: true,
	}
	testGrant = Grant{Session: ids.SessionID{1}, Epoch: 2, AddressProof: AddressProof{7}, Tickets: Tickets{Sealed: []byte{3}, Secret: testKey, FirstEpoch: 3, LastEpoch: 10, Lifetime: time.Minute}}
)

func requireEqual(t *testing.T, actual, expected any, err error) {
	t.Helper()
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("parsed %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, expected := range testRequests {
		var request Request
		datagram := expected.Encode(testKey, 1200)
		requireEqual(t, len(datagram), 1200, request.Parse(datagram))
		if !request.VerifyIntegrity(testKey) || request.VerifyIntegrity(Key{}) {
			t.Fatalf("kind %d: expected only the signing key to verify", expected.Kind)
		}
		request.envelope = envelope{}
		requireEqual(t, request, expected, nil)
	}
	var response Response
	err := response.Parse(testResponse.Encode(nil))
	if response.VerifyIntegrity(Key{}) {
		t.Fatal("an unsigned response verified")
	}
	response.envelope = envelope{}
	requireEqual(t, response, testResponse, err)
	update, err := ParseUpdate(testUpdate.Encode())
	requireEqual(t, update, testUpdate, err)
	grant, err := ParseGrant(testGrant.Encode())
	requireEqual(t, grant, testGrant, err)
}

func TestEveryDamagedRequestIsRejected(t *testing.T) {
	for _, original := range testRequests {
		datagram := original.Encode(testKey, 200)
		for bit := range 8 * len(datagram) {
			flipped := bytes.Clone(datagram)
			flipped[bit/8] ^= 1 << (bit % 8)
			for _, damaged := range [][]byte{flipped, datagram[:bit/8]} {
				if request := new(Request); request.Parse(damaged) == nil && request.VerifyIntegrity(testKey) {
					t.Fatalf("kind %d: accepted %d bytes with damage at bit %d", original.Kind, len(damaged), bit)
				}
			}
		}
	}
}

func TestLargestHelloAssemblesInAnyOrder(t *testing.T) {
	expected := &Hello{Token: strings.Repeat("t", ids.MaxTokenSize), RTT: time.Second, Continuation: make([]byte, 255)}
	var assembler HelloAssembler
	for index, part := range slices.Backward(expected.EncodeParts()) {
		if hello, err := assembler.AddPart(part); index == 0 {
			requireEqual(t, hello, expected, err)
		} else {
			requireEqual(t, hello, (*Hello)(nil), err)
		}
	}
}

func TestEveryInputChangesTheDerivedKeys(t *testing.T) {
	tokenHash, otherHash := HashToken("a"), HashToken("b")
	keys := map[Key]bool{}
	addKeys := func(first, second Key) { keys[first], keys[second] = true, true }
	addKeys(DeriveResumeKeys(testKey, tokenHash, 1, 0))
	addKeys(DeriveResumeKeys(Key{}, tokenHash, 1, 0))
	addKeys(DeriveResumeKeys(testKey, otherHash, 1, 0))
	addKeys(DeriveResumeKeys(testKey, tokenHash, 2, 0))
	addKeys(DeriveResumeKeys(testKey, tokenHash, 1, 1))
	addKeys(DeriveConnectionKey(testKey, tokenHash, 0), DeriveConnectionKey(testKey, tokenHash, 1))
	addKeys(DeriveConnectionKey(Key{}, tokenHash, 1), DeriveConnectionKey(testKey, otherHash, 1))
	if len(keys) != 14 {
		t.Fatalf("distinct key count = %d, expected 14", len(keys))
	}
}

func FuzzParsers(f *testing.F) {
	for _, request := range testRequests {
		f.Add(request.Encode(testKey, 0))
	}
	f.Add(testResponse.Encode(&testKey))
	f.Add(testUpdate.Encode())
	f.Add(testGrant.Encode())
	f.Add((&Hello{Token: "t"}).EncodeParts()[0])
	f.Add([]byte(`{"version":1,"root_keys":["AA=="],"regions":[{"name":"a","entries":["localhost:1"]}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request, requestCopy Request
		if request.Parse(data) == nil {
			request.VerifyIntegrity(testKey)
			err := requestCopy.Parse(request.Encode(testKey, 0))
			requireEqual(t, requestCopy.Encode(testKey, 0), request.Encode(testKey, 0), err)
		}
		var response, responseCopy Response
		if response.Parse(data) == nil {
			err := responseCopy.Parse(response.Encode(nil))
			requireEqual(t, responseCopy.Encode(nil), response.Encode(nil), err)
		}
		if update, err := ParseUpdate(data); err == nil {
			updateCopy, err := ParseUpdate(update.Encode())
			requireEqual(t, updateCopy, update, err)
		}
		if grant, err := ParseGrant(data); err == nil {
			grantCopy, err := ParseGrant(grant.Encode())
			requireEqual(t, grantCopy, grant, err)
		}
		_, _ = new(HelloAssembler).AddPart(data)
		_, _ = ParseBootstrap(data)
		_, _ = ParsePlaybackCorrection(data)
	})
}
