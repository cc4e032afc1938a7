// Package dtls13 is a sans-I/O DTLS 1.3 (RFC 9147) client and server for the SDK's protocol.
//
// It has one profile: TLS_AES_128_GCM_SHA256, X25519, an ECDSA P-256 server certificate or an external
// PSK with psk_dhe_ke, and use_srtp with AEAD_AES_128_GCM. Each flight is one datagram, and the caller
// retransmits it. There is no fragmentation, HelloRetryRequest, client certificate, early data,
// NewSessionTicket or KeyUpdate, and a failed handshake sends no alert.
package dtls13

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// FinishedSize is how many bytes AppendFinished appends.
const FinishedSize = RecordOverhead + messageHeaderSize + sha256.Size

var (
	// ErrAlert means that the peer sent an authenticated alert, such as close_notify.
	ErrAlert = errors.New("dtls13: the peer sent an alert")

	errNotEstablished = errors.New("dtls13: application record before the client's Finished")
)

// Conn is one side of a connection from the server flight onwards. It is not safe for concurrent use.
type Conn struct {
	exporterSecret digest
	// clientFinished is the verify_data of the client's Finished, and finishedKeys protect its record.
	clientFinished      digest
	finishedKeys        trafficKeys
	readKeys, writeKeys trafficKeys
	established         bool
}

// IsEstablished reports whether the peer's Finished has been verified.
func (c *Conn) IsEstablished() bool { return c.established }

// ExportKeyingMaterial is the exporter of RFC 8446, section 7.5, with an empty context. On a server it
// works before the client's Finished.
func (c *Conn) ExportKeyingMaterial(label string, length int) ([]byte, error) {
	if len(labelPrefix)+len(label) > 255 || length < 0 || length > 255*sha256.Size {
		return nil, fmt.Errorf("dtls13: cannot export %d bytes under a label of %d bytes", length, len(label))
	}
	secret := deriveSecret(&c.exporterSecret, label, emptyHash[:])
	material := make([]byte, length)
	expandLabel(material, &secret, "exporter", emptyHash[:])
	return material, nil
}

// HandleDatagram reads the peer's records and returns the plaintexts of the new application records,
// which the caller owns. It skips repeated records, and neither modifies nor retains datagram. An error
// leaves the Conn unchanged.
func (c *Conn) HandleDatagram(datagram []byte) (applicationRecords [][]byte, err error) {
	next := *c
	for input := cryptobyte.String(datagram); !input.Empty(); {
		if input[0] == contentHandshake {
			if _, ok := readPlaintextRecord(&input, typeServerHello); !ok {
				return nil, errMalformedRecord
			}
			continue
		}
		record, err := readEncryptedRecord(&input)
		if err != nil {
			return nil, err
		}
		plaintext, err := next.handleRecord(record)
		if err != nil {
			return nil, err
		}
		if plaintext != nil {
			applicationRecords = append(applicationRecords, plaintext)
		}
	}
	*c = next
	return applicationRecords, nil
}

// handleRecord returns the plaintext of a new application record, and nil for any other valid record.
func (c *Conn) handleRecord(record encryptedRecord) ([]byte, error) {
	if record.epoch == epochHandshake {
		if c.established {
			return nil, nil
		}
		return nil, c.handleFinished(record)
	}
	if !c.established {
		return nil, errNotEstablished
	}
	contentType, content, err := c.readKeys.openRecord(record)
	switch contentType {
	case contentApplication:
		return content, nil
	case contentAlert:
		return nil, ErrAlert
	}
	return nil, err
}

func (c *Conn) handleFinished(record encryptedRecord) error {
	contentType, content, err := c.finishedKeys.openRecord(record)
	if err != nil {
		return err
	}
	var verifyData cryptobyte.String
	if contentType != contentHandshake || !readMessage((*cryptobyte.String)(&content), typeFinished, &verifyData) ||
		!hmac.Equal(verifyData, c.clientFinished[:]) {
		return errBadFinished
	}
	c.established = true
	return nil
}

// AppendFinished appends a client's Finished, under a new record number at each call.
func (c *Conn) AppendFinished(dst []byte) []byte {
	message := appendMessage(make([]byte, 0, messageHeaderSize+sha256.Size), typeFinished, 1, c.clientFinished[:])
	return c.finishedKeys.sealRecord(dst, contentHandshake, message)
}

// AppendAck appends an established server's ACK of the client's Finished.
func (c *Conn) AppendAck(dst []byte) []byte {
	ack := binary.BigEndian.AppendUint64(appendUint16s(make([]byte, 0, 18), 16), epochHandshake)
	return c.writeKeys.sealRecord(dst, contentAck, binary.BigEndian.AppendUint64(ack, c.finishedKeys.nextSequence-1))
}

// AppendRecord appends one application record. plaintext must not overlap the spare capacity of dst.
func (c *Conn) AppendRecord(dst, plaintext []byte) []byte {
	return c.writeKeys.sealRecord(dst, contentApplication, plaintext)
}
