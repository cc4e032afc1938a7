package compatibility

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// A gateway and a relay of different versions must derive the same certificate.
func TestKeyFileOfVersion010YieldsTheRegionalCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring := must(auth.LoadKeyring(releaseDirectory + "keys/region-eu.key"))
		sealed, secret := (&pass.Pass{IssueTime: time.Unix(1_800_000_000, 0)}).Seal(keyring)
		certificate := must(new(signaling.RegionalCertificates).FindCertificate(keyring, sealed, secret))
		requireEqual(t, peer.GetFingerprint(certificate),
			"sha-256 78:A9:EE:6A:02:1A:9A:F3:4D:74:5A:78:35:B4:AD:71:25:00:C3:D9:E0:C9:66:D0:86:2F:82:D7:E4:5B:29:B8")
	})
}
