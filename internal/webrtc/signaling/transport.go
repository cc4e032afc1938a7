// Package signaling implements the SDP and HTTP exchanges of WHIP (RFC 9725) and WHEP for both
// sides, and defines the calls from a gateway to a relay.
package signaling

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

// Media types and the size limit, in bytes, of the HTTP bodies.
const (
	SDPMediaType      = "application/sdp"
	FragmentMediaType = "application/trickle-ice-sdpfrag"
	MaxSDPSize        = 64 << 10
)

// Protocol says which way media flows. Its value is the last segment of the endpoint's path.
type Protocol string

// A WHIP client sends media, and a WHEP client receives it.
const (
	WHIP Protocol = "whip"
	WHEP Protocol = "whep"
)

// Transport is one side's ICE and DTLS description.
type Transport struct {
	Credentials peer.Credentials
	Fingerprint peer.Fingerprint
	// Addresses are a relay's host candidates. Each serves UDP and passive TCP.
	Addresses []netip.AddrPort `json:",omitempty"`
}

type sdpWriter struct{ strings.Builder }

func (w *sdpWriter) writeLine(format string, arguments ...any) {
	fmt.Fprintf(w, format+"\r\n", arguments...)
}

func (w *sdpWriter) writeCredentials(credentials peer.Credentials) {
	w.writeLine("a=ice-ufrag:%s", credentials.Ufrag)
	w.writeLine("a=ice-pwd:%s", credentials.Password)
}

func (w *sdpWriter) writeCandidates(addresses []netip.AddrPort) {
	var paths []udpio.Path
	for _, address := range addresses {
		paths = append(paths, udpio.Path{Remote: address}, udpio.Path{Remote: address, TCP: true})
	}
	sortCandidates(paths)
	for index, path := range paths {
		protocol, typePreference, suffix := "udp", 126, ""
		if path.TCP {
			protocol, typePreference, suffix = "tcp", 90, " tcptype passive"
		}
		priority := typePreference<<24 | (65535-index)<<8 | 255 // RFC 8445 5.1.2.1.
		w.writeLine("a=candidate:%d 1 %s %d %s %d typ host%s", index+1, protocol, priority, path.Remote.Addr().Unmap(), path.Remote.Port(), suffix)
	}
	if len(paths) > 0 {
		w.writeLine("a=end-of-candidates")
	}
}

// sortCandidates puts UDP before TCP, and IPv4 before IPv6, because ffmpeg uses only the first candidate.
func sortCandidates(paths []udpio.Path) {
	getRank := func(path udpio.Path) int {
		rank := path.Remote.Addr().Unmap().BitLen()
		if path.TCP {
			rank += 256
		}
		return rank
	}
	slices.SortStableFunc(paths, func(a, b udpio.Path) int { return cmp.Compare(getRank(a), getRank(b)) })
}

// parseCandidate returns the path of a UDP or passive TCP candidate of component 1 with an IP address.
func parseCandidate(value string) (udpio.Path, bool) {
	fields := strings.Fields(strings.ToLower(value))
	if len(fields) < 8 || fields[1] != "1" {
		return udpio.Path{}, false
	}
	address, addressErr := netip.ParseAddr(fields[4])
	port, portErr := strconv.ParseUint(fields[5], 10, 16)
	isTCP := fields[2] == "tcp" && slices.Contains(fields[8:], "passive")
	return udpio.Path{Remote: netip.AddrPortFrom(address.Unmap(), uint16(port)), TCP: isTCP},
		addressErr == nil && portErr == nil && (isTCP || fields[2] == "udp")
}

// splitLines returns the non-empty lines of text, without a byte order mark or surrounding space.
func splitLines(text string) (lines []string) {
	for line := range strings.FieldsFuncSeq(strings.TrimPrefix(text, "\uFEFF"), func(r rune) bool { return r == '\r' || r == '\n' }) {
		if line = strings.TrimSpace(line); line != "" {
			lines = append(lines, line)
		}
	}
	return lines
}
