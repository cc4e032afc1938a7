package auth

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

var testWindow = TicketWindow{
	Session: ids.SessionID{1, 15: 2}, FirstEpoch: 3, LastEpoch: 10, StoreGeneration: 1<<63 + 5,
	Expiry: testTime, SessionExpiry: testTime.Add(time.Hour),
	Identity: Identity{[32]byte{6, 31: 7}, [16]byte{8, 15: 9}, [16]byte{10, 15: 11}, 12, 0, KeyFingerprint{}, false, Link{}},
	Show:     strings.Repeat("s", ids.MaxShowNameSize),
}

func TestSealedTickets(t *testing.T) {
	keyring := loadRegion(generateKeyDirectory(t), "eu")
	sealed, secret := keyring.SealTickets(testWindow)
	if window, openedSecret, err := keyring.OpenTickets(sealed); err != nil || window != testWindow || openedSecret != secret {
		t.Fatalf("window = %+v, err = %v, expected %+v and the same secret", window, err, testWindow)
	}
	if len(sealed) > 255 || bytes.Contains(sealed, []byte(testWindow.Show)) {
		t.Errorf("sealed = %q, expected at most 255 encrypted bytes", sealed)
	}
	if _, secondSecret := keyring.SealTickets(testWindow); secondSecret == secret {
		t.Error("two windows have the same secret")
	}
	for index := range sealed {
		modified := bytes.Clone(sealed)
		modified[index] ^= 1
		for _, input := range [][]byte{modified, sealed[:index]} {
			if _, _, err := keyring.OpenTickets(input); !errors.Is(err, ErrTicketInvalid) {
				t.Errorf("modified or truncated at index %d: err = %v", index, err)
			}
		}
	}
}

func FuzzOpenTickets(f *testing.F) {
	keyring := loadRegion(generateKeyDirectory(f), "eu")
	sealed, _ := keyring.SealTickets(testWindow)
	f.Add(sealed)
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, _, err := keyring.OpenTickets(input); (err == nil) != bytes.Equal(input, sealed) {
			t.Fatalf("input %x: err = %v", input, err)
		}
	})
}

func BenchmarkTickets(b *testing.B) {
	keyring := loadRegion(generateKeyDirectory(b), "eu")
	sealed, _ := keyring.SealTickets(testWindow)
	b.Run("seal", func(b *testing.B) {
		for b.Loop() {
			keyring.SealTickets(testWindow)
		}
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			_, _, _ = keyring.OpenTickets(sealed)
		}
	})
}
