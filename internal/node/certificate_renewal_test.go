package node

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusedChainStaysRefusedWhenTheWorkingOneExpires(t *testing.T) {
	// Each certificate lasts an hour.
	checkLoneLeafIsRefused(t, 50*time.Minute)
	checkLoneLeafIsRefused(t, 2*time.Hour)
}

// checkLoneLeafIsRefused offers a lone leaf when the chain in use has firstOfferAge, and again 20 minutes later.
func checkLoneLeafIsRefused(t *testing.T, firstOfferAge time.Duration) {
	for _, trustedName := range []string{"root", "other root"} {
		synctest.Test(t, func(t *testing.T) {
			keys := testAuthority{}
			keys.issueCertificate(t, "root", "root")
			trustRoot(t, keys.issueCertificate(t, trustedName, trustedName))
			intermediate := keys.issueCertificate(t, "first", "root")
			var running Credentials
			requireNoError(t, keys.loadChain(t, &running, keys.issueCertificate(t, "leaf", "first"), intermediate))

			time.Sleep(firstOfferAge)
			trustedRoots.AppendCertsFromPEM(keys.issueCertificate(t, trustedName, trustedName))
			// Only a trusted root shows that the leaf of another intermediate is incomplete.
			issuerName := map[string]string{"root": "second", "other root": "first"}[trustedName]
			intermediate, leaf := keys.issueCertificate(t, issuerName, "root"), keys.issueCertificate(t, "leaf", issuerName)
			earlierErr := keys.loadChain(t, &running, leaf)
			time.Sleep(20 * time.Minute)
			if earlierErr == nil || keys.loadChain(t, &running, leaf) == nil {
				t.Errorf("with %q trusted, a lone leaf has replaced a chain of age %v", trustedName, firstOfferAge)
			}
			requireNoError(t, keys.loadChain(t, &running, leaf, intermediate))
		})
	}
}

func TestChainOfAnotherRootReplacesAnExpiredOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := testAuthority{}
		trustRoot(t, keys.issueCertificate(t, "root", "root"))
		var running Credentials
		requireNoError(t, keys.loadChain(t, &running, keys.issueCertificate(t, "leaf", "root")))
		time.Sleep(2 * time.Hour)
		keys.issueCertificate(t, "private root", "private root")
		requireNoError(t, keys.loadChain(t, &running, keys.issueCertificate(t, "leaf", "private root")))
	})
}

func TestCompletePrivateChainReplacesAnExpiredOneWithAnIntermediate(t *testing.T) {
	for _, issuerName := range []string{"leaf", "private root", "private intermediate"} {
		synctest.Test(t, func(t *testing.T) {
			keys := testAuthority{}
			trustRoot(t, keys.issueCertificate(t, "root", "root"))
			intermediate := keys.issueCertificate(t, "first", "root")
			var running Credentials
			requireNoError(t, keys.loadChain(t, &running, keys.issueCertificate(t, "leaf", "first"), intermediate))
			time.Sleep(2 * time.Hour)
			issuers := map[string][]byte{"private root": keys.issueCertificate(t, "private root", "private root")}
			issuers["private intermediate"] = keys.issueCertificate(t, "private intermediate", "private root")
			requireNoError(t, keys.loadChain(t, &running, keys.issueCertificate(t, "leaf", issuerName), issuers[issuerName]))
		})
	}
}

func TestVisiblyIncompleteChainIsRefusedAtAStart(t *testing.T) {
	keys := testAuthority{}
	root := keys.issueCertificate(t, "root", "root")
	intermediate, leaf := keys.issueCertificate(t, "intermediate", "root"), keys.issueCertificate(t, "leaf", "intermediate")
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		NotAfter:        time.Now().Add(time.Hour),
		ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 11129, 2, 4, 2}}},
	}, &x509.Certificate{Subject: pkix.Name{CommonName: "intermediate"}}, keys["leaf"].Public(), keys["intermediate"])
	requireNoError(t, err)
	encodeBlock := func(blockType string, data []byte) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})
	}
	publicLeaf := encodeBlock("CERTIFICATE", der)
	requireNoError(t, keys.loadChain(t, &Credentials{}, publicLeaf, intermediate, root, encodeBlock("PRIVATE KEY", der)))
	requireNoError(t, keys.loadChain(t, &Credentials{}, leaf, intermediate, encodeBlock("TRUSTED CERTIFICATE", der)))
	for name, chain := range map[string][][]byte{
		"a lone leaf of a public CA":    {publicLeaf},
		"a damaged third certificate":   {leaf, intermediate, encodeBlock("CERTIFICATE", der[:len(der)-48])},
		"an intermediate in PKCS #7":    {leaf, encodeBlock("PKCS7", der)},
		"OpenSSL's trusted certificate": {leaf, encodeBlock("TRUSTED CERTIFICATE", der)},
	} {
		if keys.loadChain(t, &Credentials{}, chain...) == nil {
			t.Errorf("%s was loaded, expected an error", name)
		}
	}
}

func TestSkippedIntermediateIsRefusedBesideOtherCertificates(t *testing.T) {
	keys := testAuthority{}
	root, otherRoot := keys.issueCertificate(t, "root", "root"), keys.issueCertificate(t, "other root", "other root")
	intermediate, leaf := keys.issueCertificate(t, "intermediate", "root"), keys.issueCertificate(t, "leaf", "intermediate")
	// PKCS #7 has fields before and after its certificates, and OpenSSL appends its trust settings.
	for blockType, prefix := range map[string][]byte{"PKCS7": {0x30, 0x80, 0xa0, 0x80}, "TRUSTED CERTIFICATE": nil} {
		convertBlock := func(certificate []byte) []byte {
			block, _ := pem.Decode(certificate)
			return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: slices.Concat(prefix, block.Bytes, []byte{0x30, 0})})
		}
		for name, test := range map[string]struct {
			chain   [][]byte
			isValid bool
		}{
			"skipped intermediate":      {[][]byte{leaf, convertBlock(intermediate), root}, false},
			"repeated leaf":             {[][]byte{leaf, leaf, convertBlock(intermediate)}, false},
			"redundant intermediate":    {[][]byte{leaf, convertBlock(intermediate), root, intermediate}, true},
			"skipped cross-signed root": {[][]byte{leaf, intermediate, convertBlock(keys.issueCertificate(t, "root", "other root"))}, true},
			"leaf of a skipped root":    {[][]byte{keys.issueCertificate(t, "leaf", "root"), otherRoot, convertBlock(root)}, true},
		} {
			if err := keys.loadChain(t, &Credentials{}, test.chain...); (err == nil) != test.isValid {
				t.Errorf("%s, %s: err = %v, expected isValid = %t", blockType, name, err, test.isValid)
			}
		}
	}
}
