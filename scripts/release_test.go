// Package scripts tests the inputs of the build scripts.
package scripts

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// relativeLink captures the path of a Markdown link that has no scheme.
var relativeLink = regexp.MustCompile(`\]\(([^)#:\s]+)[)#]`)

func TestReleaseArchiveHasNoDeadLinks(t *testing.T) {
	repository := os.DirFS("..")
	readText := func(name string) string {
		text, err := fs.ReadFile(repository, name)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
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
			if target := path.Join(path.Dir(name), match[1]); !isArchived[target] {
				t.Errorf("%s links to %s, which does not exist or is not in scripts/release-files.txt", name, target)
			}
		}
	}
}
