package signaling

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

// A browser with a pass writes the relay's offer itself, and puts its request in that offer's ufrag. The first ICE
// check then starts the session. web/src/pass-offer.ts is the other side, and docs/whip-whep.md has the format.

const passJoinVersion = 1

var (
	ufragEncoding = base64.RawStdEncoding.Strict()
	// minPassUfragSize is far above the size of the ufrags that a relay generates.
	minPassUfragSize = ufragEncoding.EncodedLen(binary.Size(PassJoinHeader{}))
)

// StartMode says where in the show a session starts.
type StartMode uint8

const (
	// StartAtCachedKeyframe shows a picture soonest, and then catches up.
	StartAtCachedKeyframe StartMode = iota
	// StartAtNextKeyframe is for a viewer whose previous session still plays.
	StartAtNextKeyframe
	// startHasFields is a flag. With it, the nonce has the age in milliseconds (4 bytes), the highest bitrate in kbit/s (2)
	// and the display size (2), and only then random bytes. A ufrag has no room for a longer header.
	startHasFields StartMode = 0x80
	// startIsBaselineOnly is a flag for a browser whose decoder may lack the High profile.
	startIsBaselineOnly StartMode = 0x40
	// startHasCutoff is a flag that makes the highest bitrate the video's cutoff too.
	startHasCutoff StartMode = 0x20
)

// PassJoinHeader is the part of a PassJoin that has a fixed size, in wire order.
type PassJoinHeader struct {
	Start StartMode
	Nonce [12]byte
	Pass  [pass.Size]byte
	// CertificateDigest is the SHA-256 of the browser's certificate.
	CertificateDigest [sha256.Size]byte
}

// GetStartMode returns Start without its flags.
func (h *PassJoinHeader) GetStartMode() StartMode {
	return h.Start &^ (startHasFields | startIsBaselineOnly | startHasCutoff)
}

// IsBaselineOnly reports whether the browser's decoder may lack the High profile.
func (h *PassJoinHeader) IsBaselineOnly() bool { return h.Start&startIsBaselineOnly != 0 }

// GetPriorAge returns the time since the player's first session began, or 0. A player of 0.3 states it after "age1".
func (h *PassJoinHeader) GetPriorAge() time.Duration {
	if age, hasAge := bytes.CutPrefix(h.Nonce[:], []byte("age1")); hasAge || h.Start&startHasFields != 0 {
		return time.Duration(binary.BigEndian.Uint32(age)) * time.Millisecond
	}
	return 0
}

// GetLimits returns those with which the session starts.
func (h *PassJoinHeader) GetLimits() (limits rtpmedia.RenditionLimits) {
	if h.Start&startHasFields != 0 {
		limits.MaxBitrate, limits.DisplaySize = 1000*uint32(binary.BigEndian.Uint16(h.Nonce[4:])), binary.BigEndian.Uint16(h.Nonce[6:])
	}
	if h.Start&startHasCutoff != 0 {
		limits.VideoCutoff = limits.MaxBitrate
	}
	return limits
}

// PassJoin is the content of the ufrag of a join with a pass.
type PassJoin struct {
	PassJoinHeader
	Show string
}

// FormatUfrag returns the ufrag that carries j.
func (j *PassJoin) FormatUfrag() string {
	data, _ := binary.Append([]byte{passJoinVersion}, binary.BigEndian, j.PassJoinHeader) // It has a fixed size.
	return ufragEncoding.EncodeToString(append(data, j.Show...))
}

// ParsePassJoin reverses FormatUfrag, or returns nil. It authenticates nothing.
func ParsePassJoin(ufrag string) *PassJoin {
	data, err := ufragEncoding.DecodeString(ufrag)
	hasLineBreak := ufragEncoding.EncodedLen(len(data)) != len(ufrag) // The decoder skips them.
	if err != nil || hasLineBreak || len(data) == 0 || data[0] != passJoinVersion {
		return nil
	}
	var join PassJoin
	headerSize, err := binary.Decode(data[1:], binary.BigEndian, &join.PassJoinHeader)
	join.Show = string(data[1+headerSize:])
	if err != nil || join.GetStartMode() > StartAtNextKeyframe || ids.ValidateShowName(join.Show) != nil {
		return nil
	}
	return &join
}

// DerivePassCredentials returns the relay's ICE credentials. The integrity of a check thus proves that the holder of
// secret wrote the whole ufrag.
func DerivePassCredentials(secret control.Key, ufrag string) peer.Credentials {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write([]byte("liverelay ice-pwd " + ufrag))
	return peer.Credentials{Ufrag: ufrag, Password: ufragEncoding.EncodeToString(mac.Sum(nil))}
}

// DeriveSessionKey returns the key of the session that a relay's ufrag belongs to. For a join with a pass it is a
// digest, so that no viewer can choose the key of another's session.
func DeriveSessionKey(ufrag string) string {
	if len(ufrag) < minPassUfragSize {
		return ufrag[:min(len(ufrag), SessionKeySize)]
	}
	digest := sha256.Sum256([]byte(ufrag))
	return hex.EncodeToString(digest[:sha256.Size/2])
}

// NewPassParameters returns the fixed payload types, SSRCs and extension IDs of a join with a pass.
func NewPassParameters() rtpmedia.Parameters {
	return rtpmedia.Parameters{
		Audio: rtpmedia.TrackParameters{Enabled: true, PayloadType: 111, SSRC: 1001, TransportCC: true},
		Video: rtpmedia.TrackParameters{
			Enabled: true, PayloadType: 106, RTXPayloadType: 107, SSRC: 1002, RTXSSRC: 1003,
			NACK: true, PLI: true, TransportCC: true,
		},
		Extensions: rtpmedia.ExtensionIDs{TransportCC: 3, PlayoutDelay: 5},
	}
}
