package dtls13

import (
	"bytes"
	"encoding/hex"
	"testing"
)

// The expected values come from OpenSSL: `openssl kdf -kdfopt prefix:dtls13 ... TLS13-KDF` for each step.
func TestKeyScheduleMatchesFixedVectors(t *testing.T) {
	earlySecret := extractEarlySecret(bytes.Repeat([]byte{2}, 32))
	share := keyShare{private: [32]byte(bytes.Repeat([]byte{1}, 32))}
	basePoint := [32]byte{9}
	var schedule keySchedule
	requireNoError(t, schedule.start(&earlySecret, share.computeSecret(basePoint[:]), []byte("client hello"), []byte("server hello")))
	binder := computeBinder(&earlySecret, []byte("client hello"), len("hello"))
	conn := schedule.makeConn(true)
	material, err := conn.ExportKeyingMaterial(srtpLabel, 40)
	requireNoError(t, err)
	actual := map[string][]byte{
		"binder":                  binder[:],
		"client handshake secret": schedule.clientSecret[:],
		"server handshake secret": schedule.serverSecret[:],
		"client Finished":         conn.clientFinished[:],
		"client key":              conn.writeKeys.key[:],
		"client IV":               conn.writeKeys.iv[:],
		"server sequence key":     conn.readKeys.sequenceKey[:],
		"SRTP material":           material,
	}
	for name, expected := range map[string]string{
		"binder":                  "d178239a33db41789177a58fdff43af6df4df0a06277b69f1f8377acc5e57d23",
		"client handshake secret": "51bb999ca62ed15b4c13405e3afb531fe99ceae772ba834c5f73ef6aadf1962d",
		"server handshake secret": "8b3cbf3c999197001f8b4fb617e490d026b3bbb76ef7458469cd4919b1827cb5",
		"client Finished":         "df795957fa0e0e2551a6e18c98b67480846e638dc9bd961c03746ad4c5128a23",
		"client key":              "4400efb0d87fb5dc9844ee2f7b6447f8",
		"client IV":               "209f1ad7b553995f46ae1adb",
		"server sequence key":     "ae8a7822626e4de28cb1de63ff28d032",
		"SRTP material":           "e36f4c9ea12dcce0103d852ed8193890ae6cae752aa606b4a4ee260530e1290383c58fa517c617fc",
	} {
		if hex.EncodeToString(actual[name]) != expected {
			t.Errorf("%s = %x, expected %s", name, actual[name], expected)
		}
	}
}
