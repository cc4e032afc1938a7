package aesgcm

import (
	"bytes"
	"crypto/cipher"
	"math/rand/v2"
	"reflect"
	"testing"
)

func requireStandardResults(t *testing.T, key *[KeySize]byte, nonce, plaintext, additionalData []byte) {
	t.Helper()
	aead, _ := New(key)
	standard, _ := newStandard(key)
	if reflect.TypeOf(aead) == reflect.TypeOf(standard) {
		t.Skip("the assembly does not run here: it needs amd64 with VAES and VPCLMULQDQ")
	}
	expected := standard.Seal(nil, nonce, plaintext, additionalData)
	guard := bytes.Repeat([]byte{0xA5}, 300)
	buffer := append(append(bytes.Clone(plaintext), make([]byte, 16)...), guard...)
	sealed := aead.Seal(buffer[:0], nonce, buffer[:len(plaintext)], additionalData)
	if !bytes.Equal(sealed, expected) || !bytes.Equal(aead.Seal(nil, nonce, plaintext, additionalData), expected) {
		t.Fatalf("Seal differs for %d bytes with %d additional bytes", len(plaintext), len(additionalData))
	}
	if opened, err := aead.Open(sealed[:0], nonce, sealed, additionalData); err != nil || !bytes.Equal(opened, plaintext) || !bytes.HasSuffix(buffer, guard) {
		t.Fatalf("Open differs or overruns for %d bytes: %v", len(plaintext), err)
	}
	if _, err := aead.Open(nil, nonce, expected, append(bytes.Clone(additionalData), 0)); err == nil {
		t.Fatal("Open accepted other additional data")
	}
	expected[int(nonce[0])*len(expected)/256] ^= 1 << (nonce[1] % 8)
	if _, err := aead.Open(nil, nonce, expected, additionalData); err == nil {
		t.Fatal("Open accepted a flipped bit")
	}
}

func TestEverySizeMatchesTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	drawBytes := func(size int) []byte {
		data := make([]byte, size)
		_, _ = random.Read(data)
		return data
	}
	for size := range 4400 { // Beyond 4,064 bytes the counter carries into its second byte.
		requireStandardResults(t, (*[KeySize]byte)(drawBytes(KeySize)), drawBytes(12), drawBytes(size), drawBytes(size*7%601))
		requireStandardResults(t, (*[KeySize]byte)(drawBytes(KeySize)), drawBytes(12), drawBytes(size), drawBytes(12)) // An RTP header.
	}
}

func FuzzMatchesTheStandardLibrary(f *testing.F) {
	f.Add([]byte("key and nonce"), []byte("plaintext"), []byte("header"))
	f.Add([]byte("key and nonce"), make([]byte, 1024), make([]byte, 300))
	f.Fuzz(func(t *testing.T, keyAndNonce, plaintext, additionalData []byte) {
		var padded [KeySize + 12]byte
		copy(padded[:], keyAndNonce)
		requireStandardResults(t, (*[KeySize]byte)(padded[:]), padded[KeySize:], plaintext, additionalData)
	})
}

func BenchmarkSeal(b *testing.B) {
	for name, newAEAD := range map[string]func(*[KeySize]byte) (cipher.AEAD, error){"default": New, "standard": newStandard} {
		b.Run(name, func(b *testing.B) {
			aead, _ := newAEAD(&[KeySize]byte{})
			packet, output := make([]byte, 1200), make([]byte, 0, 1216)
			for b.Loop() {
				aead.Seal(output, packet[:12], packet[12:], packet[:12])
			}
		})
	}
}

// BenchmarkSealForManyViewers has a relay's cache misses: the key changes after each 10 packets, and
// the output is a buffer of 512 packets.
func BenchmarkSealForManyViewers(b *testing.B) {
	const viewerCount, packetsPerViewer, outputPacketCount, sealedSize = 6000, 10, 512, 1216
	var viewers [viewerCount]cipher.AEAD
	for index := range viewers {
		viewers[index], _ = New(&[KeySize]byte{byte(index), byte(index >> 8)})
	}
	frame, output, nonce := make([]byte, packetsPerViewer*1188), make([]byte, outputPacketCount*sealedSize), make([]byte, 12)
	for index := 0; b.Loop(); index++ {
		header := output[index%outputPacketCount*sealedSize:][:12]
		header[3], nonce[11] = byte(index), byte(index)
		viewers[index/packetsPerViewer%viewerCount].Seal(header, nonce, frame[index%packetsPerViewer*1188:][:1188], header)
	}
}

// BenchmarkSealOnce has the size of a DTLS record with a Grant, and is mostly the expansion of the key.
func BenchmarkSealOnce(b *testing.B) {
	record, output := make([]byte, 200), make([]byte, 0, 216)
	for b.Loop() {
		SealOnce(&[KeySize]byte{}, Nonce{}, output, record[5:], record[:5])
	}
}
