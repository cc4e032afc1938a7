package forge

import (
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
)

// PassFlaw is a reason for which a join's pass must bring no media.
type PassFlaw string

// The values of PassFlaw.
const (
	PassIntact        PassFlaw = "intact"
	PassDamaged       PassFlaw = "damaged"
	PassExpired       PassFlaw = "expired"
	PassOfOtherShow   PassFlaw = "for another show"
	PassWithoutSecret PassFlaw = "without its secret"
	// PassRevoked is intact, and the caller gives it a revoked identity.
	PassRevoked PassFlaw = "revoked"
)

// PassFlaws lists every flaw.
var PassFlaws = []PassFlaw{PassDamaged, PassExpired, PassOfOtherShow, PassWithoutSecret, PassRevoked}

// BuildJoin returns a join with a pass, which no relay with capacity redirects.
func BuildJoin(show string, sealed []byte, secret control.Key) Request {
	request := control.Request{
		Kind: control.KindJoin, Show: show, RedirectCount: 1, DTLS: dtls13.NewClient(nil).GetHello(),
		Pass: sealed, PassSecret: &secret,
	}
	return signRequest(request, request.ReplyKey)
}

// BuildPassJoin returns a join of content.Show with a pass that is valid apart from flaw.
func BuildPassJoin(keyring *auth.Keyring, content pass.Pass, flaw PassFlaw, random *rand.Rand) Request {
	show := content.Show
	if flaw == PassExpired {
		content.Expiry = content.IssueTime.Add(-time.Second)
	}
	if flaw == PassOfOtherShow {
		content.Show += "-other"
	}
	sealed, secret := content.Seal(keyring)
	if flaw == PassDamaged {
		sealed[random.IntN(len(sealed))] ^= 1 << random.IntN(8)
	}
	if flaw == PassWithoutSecret {
		secret = control.Key{}
	}
	return BuildJoin(show, sealed, secret)
}
