package auth

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/liverelay/liverelay/internal/ids"
)

// ErrTicketInvalid means that no accepted key of this region sealed the ticket window.
var ErrTicketInvalid = errors.New("ticket is malformed or was not sealed by this region")

// TicketWindow describes the tickets for epochs FirstEpoch to LastEpoch of one session.
type TicketWindow struct {
	Session               ids.SessionID
	FirstEpoch, LastEpoch ids.Epoch
	StoreGeneration       uint64
	Expiry, SessionExpiry time.Time // Truncated to whole seconds.
	Identity              Identity
	Show                  string
}

// A sealed window is version (1), nonce (24), ciphertext and tag (16). The cipher is
// XChaCha20-Poly1305: 400,000 viewers would reach AES-GCM's limit of 2^32 random nonces in weeks.
const (
	ticketVersion    = 1
	ticketHeaderSize = 1 + chacha20poly1305.NonceSizeX
	ticketFixedSize  = 112 // The plaintext without the show name.

	// SealedTicketOverhead is the size of a sealed window without its show name.
	SealedTicketOverhead = ticketHeaderSize + ticketFixedSize + chacha20poly1305.Overhead
)

type ticketKey struct {
	aead       cipher.AEAD
	secretKey  [32]byte
	bindingKey []byte
}

func newTicketKey(regionSecret []byte) (ticketKey, error) {
	aead, err := chacha20poly1305.NewX(computeHMAC(regionSecret, []byte("liverelay ticket encryption v1")))
	return ticketKey{
		aead, [32]byte(computeHMAC(regionSecret, []byte("liverelay ticket secret v1"))),
		computeHMAC(regionSecret, []byte("liverelay ticket binding v1")),
	}, err
}

// deriveSecret is a keyed hash of a fixed-length input, to which length extension does not apply.
func (k *ticketKey) deriveSecret(nonce []byte) [32]byte {
	var input [32 + chacha20poly1305.NonceSizeX]byte
	copy(input[:32], k.secretKey[:])
	copy(input[32:], nonce)
	return sha256.Sum256(input[:])
}

// SealTickets encrypts window under the regional key. sealed may travel in clear text; secret
// proves possession and may travel only inside DTLS.
func (k *Keyring) SealTickets(window TicketWindow) (sealed []byte, secret [32]byte) {
	buffer := make([]byte, ticketHeaderSize, SealedTicketOverhead+len(window.Show)+encodedLinkSize) // nonce must stay in it.
	buffer[0] = ticketVersion
	nonce := buffer[1:ticketHeaderSize]
	rand.Read(nonce)
	buffer = append(buffer, window.Session[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(window.FirstEpoch))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(window.LastEpoch))
	buffer = binary.BigEndian.AppendUint64(buffer, window.StoreGeneration)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(window.Expiry.Unix()))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(window.SessionExpiry.Unix()))
	buffer = append(buffer, window.Identity.TokenHash[:]...)
	buffer = append(buffer, window.Identity.SubjectHash[:]...)
	buffer = append(buffer, window.Identity.TokenIDHash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, window.Identity.EncodeIssuedAt())
	buffer = window.Identity.Link.appendTo(append(buffer, window.Show...))
	key := &k.snapshot.Load().ticketKeys[0]
	key.writeBinding(nonce, buffer[ticketHeaderSize:], window.Identity)
	return key.aead.Seal(buffer[:ticketHeaderSize], nonce, buffer[ticketHeaderSize:], nil), key.deriveSecret(nonce)
}

// OpenTickets reverses SealTickets. It does not check the expiry, and does not modify sealed.
func (k *Keyring) OpenTickets(sealed []byte) (window TicketWindow, secret [32]byte, err error) {
	if len(sealed) < SealedTicketOverhead || sealed[0] != ticketVersion {
		return TicketWindow{}, secret, ErrTicketInvalid
	}
	nonce := sealed[1:ticketHeaderSize]
	for _, key := range k.snapshot.Load().ticketKeys {
		plaintext, err := key.aead.Open(nil, nonce, sealed[ticketHeaderSize:], nil)
		if err != nil {
			continue
		}
		expiresAt, signingKey := key.readBinding(nonce, plaintext)
		issuedAt, isHidden := DecodeIssuedAt(binary.BigEndian.Uint64(plaintext[104:]))
		show, link := cutLink(plaintext[ticketFixedSize:])
		return TicketWindow{
			Session:         ids.SessionID(plaintext[:16]),
			FirstEpoch:      ids.Epoch(binary.BigEndian.Uint32(plaintext[16:])),
			LastEpoch:       ids.Epoch(binary.BigEndian.Uint32(plaintext[20:])),
			StoreGeneration: binary.BigEndian.Uint64(plaintext[24:]),
			Expiry:          time.Unix(int64(binary.BigEndian.Uint32(plaintext[32:])), 0),
			SessionExpiry:   time.Unix(int64(binary.BigEndian.Uint32(plaintext[36:])), 0),
			Identity: Identity{
				TokenHash:   [32]byte(plaintext[40:]),
				SubjectHash: [16]byte(plaintext[72:]),
				TokenIDHash: [16]byte(plaintext[88:]),
				IssuedAt:    issuedAt,
				IsHidden:    isHidden,
				ExpiresAt:   expiresAt,
				SigningKey:  signingKey,
				Link:        link,
			},
			Show: show,
		}, key.deriveSecret(nonce), nil
	}
	return TicketWindow{}, secret, ErrTicketInvalid
}
