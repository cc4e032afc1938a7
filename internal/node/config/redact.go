package config

import (
	"regexp"
	"strings"
)

var (
	quotedLinePattern = regexp.MustCompile(`(?m)^[> ]*\d+ \|.*`)
	wordPattern       = regexp.MustCompile(`\S+`)
	keyPattern        = regexp.MustCompile(`^(-|[\[{]*[a-z_]+:)$`)
	urlSuffixPattern  = regexp.MustCompile(`://\S+`)
)

// redactYAMLError masks URLs, and the values in the source lines that err quotes. A URL can contain a credential, and
// the source can be a key file that was given by mistake.
func redactYAMLError(err error) string {
	text := quotedLinePattern.ReplaceAllStringFunc(err.Error(), func(line string) string {
		number, source, _ := strings.Cut(line, "|")
		return number + "|" + wordPattern.ReplaceAllStringFunc(source, maskValue)
	})
	return urlSuffixPattern.ReplaceAllString(text, "://***")
}

func maskValue(word string) string {
	if keyPattern.MatchString(word) {
		return word
	}
	return strings.Repeat("*", len(word))
}
