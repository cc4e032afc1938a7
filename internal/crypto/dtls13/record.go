package dtls13

import (
	"crypto/aes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/liverelay/liverelay/internal/crypto/aesgcm"
)

const (
	contentAlert       = 21
	contentHandshake   = 22
	contentApplication = 23
	contentAck         = 26

	epochHandshake   = 2
	epochApplication = 3

	// The first byte of the unified header is 001CSLEE (RFC 9147, section 4). Connection IDs are
	// never negotiated, so C is 0.
	headerFixedMask    = 0xf0
	headerFixedBits    = 0x20
	headerLongSequence = 0x08
	headerHasLength    = 0x04
	headerEpochMask    = 0x03

	plaintextHeaderSize = 13
	unifiedHeaderSize   = 5
	tagSize             = 16
	nonceSize           = 12
	replayWindowSize    = 64

	// RecordOverhead is how many bytes AppendRecord adds to a plaintext.
	RecordOverhead = unifiedHeaderSize + 1 + tagSize
)

var (
	errMalformedRecord = errors.New("dtls13: malformed record")
	errRecordIntegrity = errors.New("dtls13: record fails authentication")
)

// appendPlaintextRecord appends record 0 of epoch 0, which holds one whole Hello message.
func appendPlaintextRecord(dst []byte, messageType uint8, body []byte) []byte {
	dst = append(dst, contentHandshake, versionDTLS12>>8, versionDTLS12&0xff, 0, 0, 0, 0, 0, 0, 0, 0)
	dst = binary.BigEndian.AppendUint16(dst, uint16(messageHeaderSize+len(body)))
	return appendMessage(dst, messageType, 0, body)
}

// readPlaintextRecord consumes a record of epoch 0 that holds one whole message, and returns its body.
func readPlaintextRecord(input *cryptobyte.String, messageType uint8) (body cryptobyte.String, ok bool) {
	var contentType uint8
	var epoch uint16
	var fragment cryptobyte.String
	ok = input.ReadUint8(&contentType) && contentType == contentHandshake && input.Skip(2) &&
		input.ReadUint16(&epoch) && epoch == 0 && input.Skip(6) && input.ReadUint16LengthPrefixed(&fragment) &&
		readMessage(&fragment, messageType, &body) && fragment.Empty()
	return body, ok
}

type encryptedRecord struct {
	epoch              uint8
	sequenceSize       int
	header, ciphertext []byte
}

// readEncryptedRecord consumes one record with a unified header.
func readEncryptedRecord(input *cryptobyte.String) (encryptedRecord, error) {
	start := *input
	var flags uint8
	if !input.ReadUint8(&flags) || flags&headerFixedMask != headerFixedBits {
		return encryptedRecord{}, errMalformedRecord
	}
	record := encryptedRecord{epoch: flags & headerEpochMask, sequenceSize: 1}
	if flags&headerLongSequence != 0 {
		record.sequenceSize = 2
	}
	ok := input.Skip(record.sequenceSize)
	size := uint16(len(*input))
	if flags&headerHasLength != 0 {
		ok = ok && input.ReadUint16(&size)
	}
	record.header = start[:len(start)-len(*input)]
	if !ok || size <= tagSize || !input.ReadBytes(&record.ciphertext, int(size)) {
		return encryptedRecord{}, errMalformedRecord
	}
	return record, nil
}

// trafficKeys protects one direction of one epoch. Each record expands the keys again: a handshake has about ten
// records, and the rest of a session a few each minute.
type trafficKeys struct {
	key, sequenceKey [16]byte
	iv               [nonceSize]byte
	epoch            uint8
	// nextSequence is one above the highest record number that was sealed or opened.
	nextSequence uint64
	// Bit i of openedMask is set if record nextSequence-1-i was opened.
	openedMask uint64
}

func deriveTrafficKeys(trafficSecret *digest, epoch uint8) trafficKeys {
	keys := trafficKeys{epoch: epoch}
	expandLabel(keys.key[:], trafficSecret, "key", nil)
	expandLabel(keys.iv[:], trafficSecret, "iv", nil)
	expandLabel(keys.sequenceKey[:], trafficSecret, "sn", nil)
	return keys
}

func (k *trafficKeys) makeNonce(sequence uint64) aesgcm.Nonce {
	nonce := k.iv
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^sequence)
	return nonce
}

// computeSequenceMask returns what encrypts the record number of ciphertext (RFC 9147, section 4.2.3).
func (k *trafficKeys) computeSequenceMask(ciphertext []byte) [aes.BlockSize]byte {
	return aesgcm.EncryptBlock(&k.sequenceKey, [aes.BlockSize]byte(ciphertext))
}

// sealRecord appends a record under the next record number.
func (k *trafficKeys) sealRecord(dst []byte, contentType uint8, content []byte) []byte {
	record := slices.Grow(dst, RecordOverhead+len(content))
	record = append(record, headerFixedBits|headerLongSequence|headerHasLength|k.epoch)
	record = binary.BigEndian.AppendUint16(record, uint16(k.nextSequence))
	record = binary.BigEndian.AppendUint16(record, uint16(len(content)+1+tagSize))
	header := record[len(dst):]
	inner := append(append(record[len(record):], content...), contentType)

	ciphertext := aesgcm.SealOnce(&k.key, k.makeNonce(k.nextSequence), inner[:0], inner, header)
	k.nextSequence++
	mask := k.computeSequenceMask(ciphertext)
	subtle.XORBytes(header[1:3], header[1:3], mask[:])
	return record[:len(record)+len(ciphertext)]
}

// openRecord returns the record's content in a new slice. contentType is 0 for a record that was
// opened before or is older than the replay window.
func (k *trafficKeys) openRecord(record encryptedRecord) (contentType uint8, content []byte, err error) {
	header := append(make([]byte, 0, len(record.header)+len(record.ciphertext)-tagSize), record.header...)
	mask := k.computeSequenceMask(record.ciphertext)
	var truncated uint64
	for index := range record.sequenceSize {
		header[1+index] ^= mask[index]
		truncated = truncated<<8 | uint64(header[1+index])
	}
	sequence := extendSequence(k.nextSequence, truncated, 8*record.sequenceSize)
	content, err = aesgcm.OpenOnce(&k.key, k.makeNonce(sequence), header[len(header):], record.ciphertext, header)
	if err != nil {
		return 0, nil, errRecordIntegrity
	}
	for contentType == 0 {
		if len(content) == 0 {
			return 0, nil, errMalformedRecord
		}
		contentType, content = content[len(content)-1], content[:len(content)-1]
	}
	if !k.markOpened(sequence) {
		return 0, nil, nil
	}
	return contentType, content, nil
}

// extendSequence returns the record number nearest to expected whose low bitCount bits are truncated.
func extendSequence(expected, truncated uint64, bitCount int) uint64 {
	shift := 64 - bitCount
	sequence := int64(expected) + int64((truncated-expected)<<shift)>>shift
	if sequence < 0 {
		return truncated
	}
	return uint64(sequence)
}

// markOpened adds sequence to the replay window and reports whether it was new.
func (k *trafficKeys) markOpened(sequence uint64) bool {
	if sequence >= k.nextSequence {
		k.openedMask <<= sequence + 1 - k.nextSequence
		k.nextSequence = sequence + 1
	}
	age := k.nextSequence - 1 - sequence
	if age >= replayWindowSize || k.openedMask&(1<<age) != 0 {
		return false
	}
	k.openedMask |= 1 << age
	return true
}
