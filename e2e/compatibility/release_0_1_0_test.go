// Package compatibility opens the files and messages that earlier versions wrote. Never regenerate testdata.
//
// Commit b3634df wrote testdata/0.1.0 at the start time of a synctest bubble, so nothing in it has expired
// inside one. Its keys protect nothing.
package compatibility

import (
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/store/replica"
)

const releaseDirectory = "testdata/0.1.0/"

var (
	sessionID = ids.SessionID{1}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func readFile(name string) []byte { return must(os.ReadFile(releaseDirectory + name)) }

func copyDirectory(t *testing.T, name string) string {
	directory := t.TempDir()
	requireEqual(t, os.CopyFS(directory, os.DirFS(releaseDirectory+name)), nil)
	return directory
}

func requireEqual[T any](t *testing.T, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("got %+v, expected %+v", actual, expected)
	}
}

func parseRequest(t *testing.T, name string, key control.Key) (request control.Request) {
	t.Helper()
	requireEqual(t, request.Parse(readFile(name)), nil)
	requireEqual(t, request.VerifyIntegrity(key), true)
	return request
}

func TestKeyFilesSignVerifyAndRotate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := auth.KeyDirectory(copyDirectory(t, "keys"))
		publicKeys := must(auth.LoadTokenPublicKeys(keys.GetTokenPublicKeyPath()))
		verifier := must(auth.NewTokenVerifier(auth.VerifierOptions{PublicKeys: publicKeys}))
		signer := must(auth.LoadTokenSigner(keys.GetTokenKeyPath()))
		newToken := must(signer.SignToken(auth.Claims{Show: "demo", Role: auth.RoleViewer}))
		for _, token := range []string{string(readFile("token.jwt")), newToken} {
			_, err := verifier.VerifyToken(token, "demo", auth.RoleViewer, time.Now())
			requireEqual(t, err, nil)
		}
		requireEqual(t, must(auth.LoadAdminToken(keys.GetAdminTokenPath()))+"\n", string(readFile("keys/admin.token")))

		keyring := must(auth.LoadKeyring(keys.GetRegionPath("eu")))
		must(keys.RotateKeys(auth.PhaseStage, auth.RotationScope{}))
		requireEqual(t, must(keyring.Reload(keys.GetRegionPath("eu"))), true)
	})
}

func TestSealedTicketsAuthenticateTheirResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring := must(auth.LoadKeyring(releaseDirectory + "keys/region-eu.key"))
		grant := must(control.ParseGrant(append(readFile("grant.bin"), new(control.AddressProof)[:]...)))
		window, secret, err := keyring.OpenTickets(grant.Tickets.Sealed)
		requireEqual(t, err, nil)
		requireEqual(t, secret, grant.Tickets.Secret)
		identity := must(auth.ParseIdentity(string(readFile("token.jwt"))))
		identity.ExpiresAt = 0 // A ticket omits it.
		requireEqual(t, window, auth.TicketWindow{
			Session:         sessionID,
			FirstEpoch:      1,
			LastEpoch:       8,
			StoreGeneration: 5,
			Expiry:          time.Unix(time.Now().Unix()+600, 0),
			SessionExpiry:   time.Unix(time.Now().Unix()+3600, 0),
			Identity:        identity,
			Show:            "demo",
		})

		key, _ := control.DeriveResumeKeys(secret, window.Identity.TokenHash, 2, 7)
		resume := parseRequest(t, "resume.bin", key)
		requireEqual(t, resume.SealedTickets, grant.Tickets.Sealed)
		requireEqual(t, resume.Epoch, 2)
		requireEqual(t, resume.Target, 7)
		requireEqual(t, resume.PreviousRelays, []ids.RelayID{6})
		requireEqual(t, string(resume.Continuation), "continuation")
	})
}

func TestTicketLogKeepsItsRedemption(t *testing.T) {
	snapshot := must(replica.ReadSnapshot(copyDirectory(t, "store")))
	record := snapshot.GetRecord(sessionID)
	requireEqual(t, record.RedeemedEpoch, 2)
	requireEqual(t, record.IssuedEpoch, 10)
	requireEqual(t, snapshot.GetGeneration(), 7728390209736876183)
}

func TestRevocationLogKeepsEachKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := replicated.Options{IsStore: true, Directory: copyDirectory(t, "store")}
		// The second pass opens whatever the first has migrated.
		for range 2 {
			list := must(revocation.Open(options))
			identity := must(auth.ParseIdentity(string(readFile("token.jwt"))))
			requireEqual(t, list.IsRevoked(identity) || list.IsShowEnded("demo", identity), false)
			requireEqual(t, list.IsShowEnded("ended", identity), true)
			requireEqual(t, list.IsRevoked(auth.Identity{TokenIDHash: auth.HashClaim("token-2")}), true)
			identity.SubjectHash = auth.HashClaim("subject-2")
			requireEqual(t, list.IsRevoked(identity), true)
		}
	})
}
