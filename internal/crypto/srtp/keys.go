// Package srtp implements SRTP and SRTCP (RFC 3711, RFC 7714) on the standard library's ciphers. The GCM
// profile does not allocate per packet. No type is safe for concurrent use.
package srtp

import "fmt"

// Profile is an IANA DTLS-SRTP protection profile.
type Profile uint16

// The supported profiles.
const (
	ProfileAES128CMSHA1_80 Profile = 0x0001
	ProfileAES128GCM       Profile = 0x0007
)

const (
	keySize     = 16
	cmSaltSize  = 14
	gcmSaltSize = 12
	cmTagSize   = 10
	gcmTagSize  = 16

	// ExporterLabel is the label of RFC 5764, section 4.2.
	ExporterLabel = "EXTRACTOR-dtls_srtp"
)

func (p Profile) getSaltSize() (int, error) {
	switch p {
	case ProfileAES128CMSHA1_80:
		return cmSaltSize, nil
	case ProfileAES128GCM:
		return gcmSaltSize, nil
	}
	return 0, fmt.Errorf("srtp: unsupported profile %#04x", uint16(p))
}

func (p Profile) getTagSize() int {
	if p == ProfileAES128GCM {
		return gcmTagSize
	}
	return cmTagSize
}

// Keys holds the master key and salt of one direction.
type Keys struct {
	Profile Profile
	Key     []byte
	Salt    []byte
}

// ExportKeys returns the keys that the DTLS client and the DTLS server send with. export is the
// connection's keying material exporter.
func ExportKeys(profile Profile, export func(label string, length int) ([]byte, error)) (client, server Keys, err error) {
	saltSize, err := profile.getSaltSize()
	if err != nil {
		return Keys{}, Keys{}, err
	}
	length := 2 * (keySize + saltSize)
	material, err := export(ExporterLabel, length)
	if err != nil {
		return Keys{}, Keys{}, fmt.Errorf("srtp: export keying material: %w", err)
	}
	if len(material) != length {
		return Keys{}, Keys{}, fmt.Errorf("srtp: exporter returned %d bytes, expected %d", len(material), length)
	}
	salts := material[2*keySize:]
	client = Keys{Profile: profile, Key: material[:keySize:keySize], Salt: salts[:saltSize:saltSize]}
	server = Keys{Profile: profile, Key: material[keySize : 2*keySize : 2*keySize], Salt: salts[saltSize:]}
	return client, server, nil
}
