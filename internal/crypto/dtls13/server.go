package dtls13

import (
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/tls"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/liverelay/liverelay/internal/crypto/p256sign"
	"github.com/liverelay/liverelay/internal/crypto/x25519batch"
)

// MaxBatchSize is the most offers for one call of Server.Accept.
const MaxBatchSize = x25519batch.MaxBatchSize

var (
	// ErrBadBinder means that the ClientHello was not made with the expected PSK.
	ErrBadBinder = errors.New("dtls13: the PSK binder is missing or wrong")

	errMalformedHello     = errors.New("dtls13: the datagram is not one whole ClientHello")
	errUnsupportedHello   = errors.New("dtls13: the ClientHello must offer DTLS 1.3, TLS_AES_128_GCM_SHA256, an X25519 share and SRTP_AEAD_AES_128_GCM")
	errSignatureAlgorithm = errors.New("dtls13: the ClientHello does not offer ecdsa_secp256r1_sha256")
	errPSKMode            = errors.New("dtls13: the ClientHello does not offer psk_dhe_ke")
	errCertificateKey     = errors.New("dtls13: the certificate must have an ECDSA P-256 key")
)

type clientHello struct {
	extensionSet
	body, share []byte
}

// Offer is a ClientHello datagram, and the server's answer to it.
type Offer struct {
	ClientHello []byte
	// PSK is the external PSK of the ClientHello's first identity. If it is nil, the certificate authenticates the server.
	PSK []byte

	// Server.Accept sets either Conn and ServerFlight, or Err.
	Conn         *Conn
	ServerFlight []byte
	Err          error
}

// IsAnswered reports whether Server.Accept has had the offer.
func (o *Offer) IsAnswered() bool { return o.Conn != nil || o.Err != nil }

// Server answers ClientHellos. The zero value is ready. It is not safe for concurrent use.
type Server struct {
	responder x25519batch.Responder
	// signer has the key of certificate.
	certificate *tls.Certificate
	signer      *p256sign.Signer
	// These are reused for each batch.
	flights    [MaxBatchSize]flightBuilder
	signatures [MaxBatchSize]p256sign.Message
}

// Accept answers up to MaxBatchSize offers, which costs less than answering each alone. The leaf of certificate
// authenticates those without a PSK. It checks a binder before any public-key work for its offer.
func (s *Server) Accept(certificate *tls.Certificate, offers ...*Offer) {
	exchanges := make([]x25519batch.Exchange, 0, MaxBatchSize)
	for _, offer := range offers {
		hello, err := parseClientHello(offer.ClientHello)
		earlySecret := certificateEarlySecret
		if err == nil && offer.PSK != nil {
			earlySecret = extractEarlySecret(offer.PSK)
			err = hello.checkPSK(&earlySecret)
		} else if err == nil {
			err = errors.Join(hello.checkSignatureAlgorithms(), s.setCertificate(certificate))
		}
		if offer.Err = err; err == nil {
			flight := &s.flights[len(exchanges)]
			flight.offer, flight.clientHello, flight.earlySecret = offer, hello.body, earlySecret
			exchanges = append(exchanges, x25519batch.Exchange{PeerPublic: x25519batch.Key(hello.share)})
		}
	}
	s.responder.Respond(exchanges)

	signers := make([]*flightBuilder, 0, MaxBatchSize)
	for index := range exchanges {
		flight := &s.flights[index]
		if flight.offer.Err = flight.start(&exchanges[index]); flight.offer.Err == nil && flight.offer.PSK == nil {
			flight.addCertificate(certificate.Certificate[0])
			// The nonce is deterministic. This hash covers the server's random, so no input repeats.
			s.signatures[len(signers)].Hash = flight.schedule.getSignedHash()
			signers = append(signers, flight)
		}
	}
	if len(signers) > 0 {
		s.signer.Sign(s.signatures[:len(signers)])
	}
	for index, flight := range signers {
		flight.addSignature(s.signatures[index].Signature)
	}
	for index := range exchanges {
		s.flights[index].finish()
	}
}

// AcceptFull answers one ClientHello without a PSK.
func AcceptFull(datagram []byte, certificate *tls.Certificate) (conn *Conn, serverFlight []byte, err error) {
	return acceptOffer(certificate, &Offer{ClientHello: datagram})
}

// AcceptPSK answers one ClientHello with the external PSK psk, which must not be nil.
func AcceptPSK(datagram, psk []byte) (conn *Conn, serverFlight []byte, err error) {
	return acceptOffer(&tls.Certificate{}, &Offer{ClientHello: datagram, PSK: psk})
}

func acceptOffer(certificate *tls.Certificate, offer *Offer) (*Conn, []byte, error) {
	var server Server
	server.Accept(certificate, offer)
	return offer.Conn, offer.ServerFlight, offer.Err
}

func (s *Server) setCertificate(certificate *tls.Certificate) error {
	if certificate == s.certificate {
		return nil
	}
	key, isECDSA := certificate.PrivateKey.(*ecdsa.PrivateKey)
	if !isECDSA || len(certificate.Certificate) == 0 {
		return errCertificateKey
	}
	signer, err := p256sign.NewSigner(key)
	if err != nil {
		return errCertificateKey
	}
	s.certificate, s.signer = certificate, signer
	return nil
}

func parseClientHello(datagram cryptobyte.String) (clientHello, error) {
	body, ok := readPlaintextRecord(&datagram, typeClientHello)
	hello := clientHello{body: body}
	var sessionID, cookie, suites, versions, shares, profiles cryptobyte.String
	const nullCompression = 0x0100
	if !ok || !datagram.Empty() || !body.Skip(2+randomSize) || !body.ReadUint8LengthPrefixed(&sessionID) ||
		!body.ReadUint8LengthPrefixed(&cookie) || !cookie.Empty() || !body.ReadUint16LengthPrefixed(&suites) ||
		!readExpected(&body, nullCompression) {
		return hello, errMalformedHello
	}
	if hello.extensionSet, ok = parseExtensions(body); !ok {
		return hello, errMalformedHello
	}
	if hello.keyShare.ReadUint16LengthPrefixed(&shares) {
		hello.share = findShare(shares)
	}
	if hello.share == nil || !containsValue(suites, suiteAES128GCM) ||
		!hello.supportedVersions.ReadUint8LengthPrefixed(&versions) || !containsValue(versions, versionDTLS13) ||
		!hello.useSRTP.ReadUint16LengthPrefixed(&profiles) || !containsValue(profiles, profileAES128GCM) {
		return hello, errUnsupportedHello
	}
	return hello, nil
}

func (h *clientHello) checkSignatureAlgorithms() error {
	var algorithms cryptobyte.String
	if !h.signatureAlgorithms.ReadUint16LengthPrefixed(&algorithms) || !containsValue(algorithms, signatureECDSAP256) {
		return errSignatureAlgorithm
	}
	return nil
}

func (h *clientHello) checkPSK(earlySecret *digest) error {
	if !h.verifyBinder(earlySecret) {
		return ErrBadBinder
	}
	var modes cryptobyte.String
	if !h.pskModes.ReadUint8LengthPrefixed(&modes) || !slices.Contains(modes, pskModeDHE) {
		return errPSKMode
	}
	return nil
}

func (h *clientHello) verifyBinder(earlySecret *digest) bool {
	var identities, binders, binder cryptobyte.String
	data := h.preSharedKey
	if h.lastType != extensionPreSharedKey || !data.ReadUint16LengthPrefixed(&identities) || identities.Empty() {
		return false
	}
	expected := computeBinder(earlySecret, h.body, len(data))
	return data.ReadUint16LengthPrefixed(&binders) && data.Empty() && binders.ReadUint8LengthPrefixed(&binder) &&
		hmac.Equal(binder, expected[:])
}
