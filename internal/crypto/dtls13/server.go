package dtls13

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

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

// AcceptFull answers a ClientHello datagram with a handshake that the leaf of certificate
// authenticates. It retains no argument.
func AcceptFull(datagram []byte, certificate *tls.Certificate) (conn *Conn, serverFlight []byte, err error) {
	hello, err := parseClientHello(datagram)
	if err != nil {
		return nil, nil, err
	}
	var algorithms cryptobyte.String
	if !hello.signatureAlgorithms.ReadUint16LengthPrefixed(&algorithms) || !containsValue(algorithms, signatureECDSAP256) {
		return nil, nil, errSignatureAlgorithm
	}
	key, ok := certificate.PrivateKey.(*ecdsa.PrivateKey)
	if !ok || key.Curve != elliptic.P256() || len(certificate.Certificate) == 0 {
		return nil, nil, errCertificateKey
	}
	return answerHello(&hello, &certificateEarlySecret, certificate.Certificate[0], key)
}

// AcceptPSK answers a ClientHello datagram whose first identity is the external PSK psk. It checks the
// binder before any public-key work, and retains no argument.
func AcceptPSK(datagram, psk []byte) (conn *Conn, serverFlight []byte, err error) {
	hello, err := parseClientHello(datagram)
	if err != nil {
		return nil, nil, err
	}
	earlySecret := extractEarlySecret(psk)
	if !hello.verifyBinder(&earlySecret) {
		return nil, nil, ErrBadBinder
	}
	var modes cryptobyte.String
	if !hello.pskModes.ReadUint8LengthPrefixed(&modes) || !slices.Contains(modes, pskModeDHE) {
		return nil, nil, errPSKMode
	}
	return answerHello(&hello, &earlySecret, nil, nil)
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

// answerHello builds the server flight. A nil key selects the PSK handshake.
func answerHello(hello *clientHello, earlySecret *digest, leaf []byte, key *ecdsa.PrivateKey) (*Conn, []byte, error) {
	var share keyShare
	share.generateKey()
	serverHello := appendServerHello(make([]byte, 0, 96), share.public[:], key == nil)
	schedule, err := newKeySchedule(earlySecret, &share, hello.share, hello.body, serverHello)
	if err != nil {
		return nil, nil, err
	}

	messages := make([]byte, 0, 192+len(leaf))
	var sequence uint16
	addMessage := func(messageType uint8, body []byte) {
		sequence++
		messages = appendMessage(messages, messageType, sequence, body)
		schedule.addMessage(messageType, messages[len(messages)-len(body):])
	}
	var scratch [512]byte
	addMessage(typeEncryptedExtensions, appendUseSRTP(appendUint16s(scratch[:0], uint16(4+len(useSRTPData)))))
	if key != nil {
		// The request context and the entry's extension list are empty.
		body := appendUint24(appendUint24(append(scratch[:0], 0), 3+len(leaf)+2), len(leaf))
		addMessage(typeCertificate, append(append(body, leaf...), 0, 0))
		// A nil source of randomness selects RFC 6979, which is faster than the hedged nonce. The signed
		// hash covers the server's random, so no input repeats.
		signature, err := key.Sign(nil, schedule.getSignedHash(), crypto.SHA256)
		if err != nil {
			return nil, nil, fmt.Errorf("dtls13: sign CertificateVerify: %w", err)
		}
		addMessage(typeCertificateVerify, append(appendUint16s(scratch[:0], signatureECDSAP256, uint16(len(signature))), signature...))
	}
	finished := computeFinished(&schedule.serverSecret, schedule.getHash())
	addMessage(typeFinished, finished[:])

	flight := make([]byte, 0, plaintextHeaderSize+messageHeaderSize+len(serverHello)+RecordOverhead+len(messages))
	flight = appendPlaintextRecord(flight, typeServerHello, serverHello)
	keys := deriveTrafficKeys(&schedule.serverSecret, epochHandshake)
	return schedule.makeConn(false), keys.sealRecord(flight, contentHandshake, messages), nil
}

func appendServerHello(dst, share []byte, usePSK bool) []byte {
	extensions := appendUint16s(make([]byte, 0, 64), extensionSupportedVersions, 2, versionDTLS13,
		extensionKeyShare, 4+shareSize, groupX25519, shareSize)
	extensions = append(extensions, share...)
	if usePSK {
		extensions = appendUint16s(extensions, extensionPreSharedKey, 2, 0)
	}
	dst = append(appendUint16s(appendHelloPrefix(dst), suiteAES128GCM), 0)
	return append(appendUint16s(dst, uint16(len(extensions))), extensions...)
}
