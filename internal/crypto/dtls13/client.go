package dtls13

import (
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/sha256"
	"errors"

	"golang.org/x/crypto/cryptobyte"
)

// PSKIdentity is the identity of every PSK. The STUN request around the ClientHello selects the key.
const PSKIdentity = "liverelay"

var (
	errServerHello     = errors.New("dtls13: the ServerHello is malformed or selects parameters that were not offered")
	errMalformedFlight = errors.New("dtls13: the server flight is malformed or incomplete")
	errBadSignature    = errors.New("dtls13: the CertificateVerify signature is wrong")
	errBadFinished     = errors.New("dtls13: the Finished message is wrong")
)

// CertificateVerifier checks a server's DER leaf certificate and returns its key.
type CertificateVerifier func(leaf []byte) (*ecdsa.PublicKey, error)

// Client is a handshake that waits for its server flight. It is immutable, so one ClientHello can be
// raced at several servers.
type Client struct {
	share       keyShare
	earlySecret digest
	usePSK      bool
	hello       []byte
}

// NewClient starts a handshake with the external PSK psk, or with a server certificate if psk is nil.
func NewClient(psk []byte) *Client {
	client := &Client{earlySecret: certificateEarlySecret, usePSK: psk != nil}
	client.share.generateKey()

	extensions := append(appendUint16s(make([]byte, 0, 160), extensionSupportedVersions, 3), 2)
	extensions = appendUint16s(extensions, versionDTLS13, extensionSupportedGroups, 4, 2, groupX25519,
		extensionSignatureAlgorithms, 4, 2, signatureECDSAP256,
		extensionKeyShare, 6+shareSize, 4+shareSize, groupX25519, shareSize)
	extensions = appendUseSRTP(append(extensions, client.share.public[:]...))
	const identitySize, bindersSize = uint16(len(PSKIdentity)), 3 + sha256.Size
	if client.usePSK {
		extensions = append(appendUint16s(extensions, extensionPSKModes, 2), 1, pskModeDHE)
		extensions = appendUint16s(extensions, extensionPreSharedKey, 8+identitySize+bindersSize, 6+identitySize, identitySize)
		// An external PSK has an obfuscated_ticket_age of 0. The binder is filled in below.
		extensions = appendUint16s(append(extensions, PSKIdentity...), 0, 0, 1+sha256.Size)
		extensions = append(append(extensions, sha256.Size), make([]byte, sha256.Size)...)
	}

	body := append(appendHelloPrefix(make([]byte, 0, 256)), 0) // The legacy_cookie is empty.
	body = append(appendUint16s(body, 2, suiteAES128GCM), 1, 0)
	body = append(appendUint16s(body, uint16(len(extensions))), extensions...)
	if client.usePSK {
		client.earlySecret = extractEarlySecret(psk)
		binder := computeBinder(&client.earlySecret, body, bindersSize)
		copy(body[len(body)-sha256.Size:], binder[:])
	}
	client.hello = appendPlaintextRecord(make([]byte, 0, plaintextHeaderSize+messageHeaderSize+len(body)), typeClientHello, body)
	return client
}

// GetHello returns the ClientHello datagram, which the caller must not modify.
func (c *Client) GetHello() []byte { return c.hello }

// HandleFlight verifies the server's whole flight and returns the established connection. A PSK
// handshake does not call verifyCertificate. After an error the Client still accepts a correct flight.
func (c *Client) HandleFlight(flight []byte, verifyCertificate CertificateVerifier) (*Conn, error) {
	input := cryptobyte.String(flight)
	serverHello, ok := readPlaintextRecord(&input, typeServerHello)
	share := c.parseServerHello(serverHello)
	if !ok || share == nil {
		return nil, errServerHello
	}
	var schedule keySchedule
	clientHello := c.hello[plaintextHeaderSize+messageHeaderSize:]
	if err := schedule.start(&c.earlySecret, c.share.computeSecret(share), clientHello, serverHello); err != nil {
		return nil, err
	}
	messages, err := openMessages(input, &schedule.serverSecret)
	if err != nil {
		return nil, err
	}

	var body cryptobyte.String
	if !readMessage(&messages, typeEncryptedExtensions, &body) {
		return nil, errMalformedFlight
	}
	if extensions, ok := parseExtensions(body); !ok || string(extensions.useSRTP) != useSRTPData {
		return nil, errMalformedFlight
	}
	schedule.addMessage(typeEncryptedExtensions, body)
	if !c.usePSK {
		if err := authenticateServer(&messages, &schedule, verifyCertificate); err != nil {
			return nil, err
		}
	}
	expected := computeFinished(&schedule.serverSecret, schedule.getHash())
	if !readMessage(&messages, typeFinished, &body) || !messages.Empty() || !hmac.Equal(body, expected[:]) {
		return nil, errBadFinished
	}
	schedule.addMessage(typeFinished, body)
	return schedule.makeConn(true), nil
}

// parseServerHello returns the server's X25519 share, or nil if body is not an answer to the ClientHello.
func (c *Client) parseServerHello(body cryptobyte.String) []byte {
	var sessionID cryptobyte.String
	var compression uint8
	if !readExpected(&body, versionDTLS12) || !body.Skip(randomSize) || !body.ReadUint8LengthPrefixed(&sessionID) ||
		!sessionID.Empty() || !readExpected(&body, suiteAES128GCM) || !body.ReadUint8(&compression) || compression != 0 {
		return nil
	}
	extensions, ok := parseExtensions(body)
	if !ok || !readExpected(&extensions.supportedVersions, versionDTLS13) ||
		(extensions.preSharedKey != nil) != c.usePSK || (c.usePSK && !readExpected(&extensions.preSharedKey, 0)) {
		return nil
	}
	return findShare(extensions.keyShare)
}

// openMessages decrypts the records of the server's handshake epoch and concatenates their contents.
func openMessages(input cryptobyte.String, serverSecret *digest) (messages cryptobyte.String, err error) {
	keys := deriveTrafficKeys(serverSecret, epochHandshake)
	for !input.Empty() {
		record, err := readEncryptedRecord(&input)
		if err != nil {
			return nil, err
		}
		if record.epoch != epochHandshake {
			continue // Conn.HandleDatagram reads application records that follow the flight.
		}
		contentType, content, err := keys.openRecord(record)
		if err != nil {
			return nil, err
		}
		if contentType != contentHandshake {
			return nil, errMalformedFlight
		}
		messages = append(messages, content...)
	}
	return messages, nil
}

// authenticateServer consumes and verifies the Certificate and CertificateVerify messages.
func authenticateServer(messages *cryptobyte.String, schedule *keySchedule, verifyCertificate CertificateVerifier) error {
	var body, context, entries, leaf, signature cryptobyte.String
	if !readMessage(messages, typeCertificate, &body) {
		return errMalformedFlight
	}
	schedule.addMessage(typeCertificate, body)
	if !body.ReadUint8LengthPrefixed(&context) || !context.Empty() || !body.ReadUint24LengthPrefixed(&entries) ||
		!body.Empty() || !entries.ReadUint24LengthPrefixed(&leaf) || !readMessage(messages, typeCertificateVerify, &body) {
		return errMalformedFlight
	}
	key, err := verifyCertificate(leaf)
	if err != nil {
		return err
	}
	fields, signedHash := body, schedule.getSignedHash()
	if !readExpected(&fields, signatureECDSAP256) || !fields.ReadUint16LengthPrefixed(&signature) || !fields.Empty() ||
		!ecdsa.VerifyASN1(key, signedHash[:], signature) {
		return errBadSignature
	}
	schedule.addMessage(typeCertificateVerify, body)
	return nil
}
