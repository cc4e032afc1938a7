// Package scripts tests the inputs of the build scripts.
package scripts

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	// relativeLink captures the path and the anchor of a Markdown link or an image that has no scheme.
	relativeLink = regexp.MustCompile(`(?:\]\(|<img src=")([^)"#:\s]*)(?:#([^)"\s]+))?[)"]`)
	codeBlock    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	heading      = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	// omittedText is what GitHub leaves out of a heading's anchor: the targets of its links, and punctuation.
	omittedText = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)
)

// listAnchors returns the anchors of a Markdown text's headings. A repeated one gets a number.
func listAnchors(text string) map[string]bool {
	anchors := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		base := strings.ReplaceAll(omittedText.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		anchor := base
		for number := 1; anchors[anchor]; number++ {
			anchor = fmt.Sprintf("%s-%d", base, number)
		}
		anchors[anchor] = true
	}
	return anchors
}

func TestReleaseArchiveHasNoDeadLinks(t *testing.T) {
	repository := os.DirFS("..")
	readText := func(name string) string {
		text, err := fs.ReadFile(repository, name)
		if err != nil {
			t.Fatal(err)
		}
		return codeBlock.ReplaceAllString(string(text), "")
	}
	isArchived := map[string]bool{}
	for _, root := range strings.Fields(readText("scripts/release-files.txt")) {
		err := fs.WalkDir(repository, root, func(name string, _ fs.DirEntry, err error) error {
			isArchived[name] = true
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for name := range isArchived {
		if path.Ext(name) != ".md" {
			continue
		}
		for _, match := range relativeLink.FindAllStringSubmatch(readText(name), -1) {
			target, anchor := path.Join(path.Dir(name), cmp.Or(match[1], path.Base(name))), match[2]
			if !isArchived[target] {
				t.Errorf("%s links to %s, which does not exist or is not in scripts/release-files.txt", name, target)
			} else if anchor != "" && !listAnchors(readText(target))[anchor] {
				t.Errorf("%s links to %s#%s, which is no heading there", name, target, anchor)
			}
		}
	}
}
