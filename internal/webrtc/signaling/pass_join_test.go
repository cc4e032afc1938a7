package signaling

import (
	"reflect"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

func newTestPassJoin(show string) *PassJoin {
	join := &PassJoin{Show: show}
	join.Start = StartAtNextKeyframe
	join.Nonce[0] = 1
	join.Pass[0] = 2
	join.CertificateDigest[0] = 3
	return join
}

func TestEveryShowNameFitsInAPassUfrag(t *testing.T) {
	for size := 1; size <= ids.MaxShowNameSize; size++ {
		join := newTestPassJoin(strings.Repeat("s", size))
		credentials := DerivePassCredentials(control.Key{}, join.FormatUfrag())
		requireNoError(t, credentials.Validate())
		if parsed := ParsePassJoin(credentials.Ufrag); !reflect.DeepEqual(parsed, join) {
			t.Errorf("parsed %+v, expected %+v", parsed, join)
		}
	}
}

func TestPasswordAndSessionKeyDependOnTheWholeUfrag(t *testing.T) {
	original := DerivePassCredentials(control.Key{}, newTestPassJoin("demo").FormatUfrag())
	for index := range original.Ufrag {
		changed := DerivePassCredentials(control.Key{}, original.Ufrag[:index]+"+"+original.Ufrag[index+1:])
		if changed.Password == original.Password || DeriveSessionKey(changed.Ufrag) == DeriveSessionKey(original.Ufrag) {
			t.Errorf("a change at index %d keeps the password or the session key", index)
		}
	}
}

// A second encoding of one join would get another session key.
func FuzzParsePassJoin(f *testing.F) {
	valid := newTestPassJoin("demo").FormatUfrag()
	for _, ufrag := range []string{"", "AQ", valid, valid + "\n", valid[:100], newTestPassJoin("../a").FormatUfrag()} {
		f.Add(ufrag)
	}
	f.Fuzz(func(t *testing.T, ufrag string) {
		key := DeriveSessionKey(ufrag)
		join := ParsePassJoin(ufrag)
		if join == nil {
			return
		}
		requireNoError(t, ids.ValidateShowName(join.Show))
		if formatted := join.FormatUfrag(); formatted != ufrag || len(key) <= SessionKeySize {
			t.Errorf("ufrag %q is formatted as %q, with the session key %q", ufrag, formatted, key)
		}
	})
}
