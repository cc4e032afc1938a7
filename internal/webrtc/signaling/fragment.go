package signaling

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

// Fragment is a trickle-ice-sdpfrag body (RFC 8840). Its candidates are not kept, because an
// ICE-lite agent learns them from their checks.
type Fragment struct {
	// Credentials is zero if the fragment has only candidates.
	Credentials    peer.Credentials
	mediaLine, mid string
}

// ParseFragment parses the body of a PATCH request or response.
func ParseFragment(text string) (Fragment, error) {
	var fragment Fragment
	fields := map[string]*string{
		"a=ice-ufrag:": &fragment.Credentials.Ufrag, "a=ice-pwd:": &fragment.Credentials.Password,
		"m=": &fragment.mediaLine, "a=mid:": &fragment.mid,
	}
	for _, line := range splitLines(text) {
		if len(line) < 2 || line[1] != '=' {
			return Fragment{}, fmt.Errorf("SDP fragment has the line %.40q, expected type=value", line)
		}
		for prefix, field := range fields {
			if value, ok := strings.CutPrefix(line, prefix); ok && *field == "" {
				*field = value
			}
		}
	}
	if fragment.Credentials == (peer.Credentials{}) {
		return fragment, nil
	}
	return fragment, fragment.Credentials.Validate()
}

// BuildRestart returns the fragment that restarts ICE with local on the media section that f names.
func (f Fragment) BuildRestart(local Transport) string {
	var w sdpWriter
	if len(local.Addresses) > 0 {
		w.writeLine("a=ice-lite")
	}
	w.writeLine("a=ice-options:trickle")
	w.writeLine("m=%s", cmp.Or(f.mediaLine, "audio 9 RTP/AVP 0"))
	w.writeLine("a=mid:%s", cmp.Or(f.mid, "0"))
	w.writeCredentials(local.Credentials)
	w.writeCandidates(local.Addresses)
	return w.String()
}
