package auth

import (
	"strings"
	"testing"
)

func TestHasMalformedPEMFindsEachSkippedBlock(t *testing.T) {
	const beginLine = "-----BEGIN PUBLIC KEY-----\n"
	const block = beginLine + "AAAA\n-----END PUBLIC KEY-----\n"
	for suffix, expected := range map[string]bool{
		block:                            false,
		"subject=CN=FRONT-END\n" + block: false,
		"#" + strings.ReplaceAll(block, "\n", "\n#"): false,
		"---END---\n":                             false,
		block[1:]:                                 true,
		block[len(beginLine):]:                    true,
		strings.ReplaceAll(block, " ", "\u00a0"):  true,
		strings.ReplaceAll(block, "--", "\u2014"): true,
		"\xff\xfe" + strings.Join(strings.Split(block, ""), "\x00") + "\x00": true, // UTF-16.
	} {
		if actual := HasMalformedPEM([]byte(block + suffix)); actual != expected {
			t.Errorf("HasMalformedPEM with the suffix %q = %t, expected %t", suffix, actual, expected)
		}
	}
}
