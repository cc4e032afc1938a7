package testtool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

// BinaryDirectoryVariable names the directory in which scripts/e2e has built the programs of cmd/ for the e2e tests.
const BinaryDirectoryVariable = "E2E_BINARY_DIRECTORY"

// ErrMissingCommit means that the checkout lacks a release's commit, as a shallow clone does.
var ErrMissingCommit = errors.New("this checkout lacks the commit")

// BuildRelease returns the path of liverelay as of a commit of this repository. It keeps the program in the user's
// cache directory, so each commit is built once for each version of Go.
func BuildRelease(ctx context.Context, commit string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, "liverelay", commit+"-"+runtime.Version())
	path := filepath.Join(directory, "liverelay")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	root, _ := exec.CommandContext(ctx, "git", "rev-parse", "--show-toplevel").Output() // The next command fails too.
	source, err := exec.CommandContext(ctx, "git", "-C", strings.TrimSpace(string(root)), "archive", commit).Output()
	if err != nil {
		return "", fmt.Errorf("%w %s: %w", ErrMissingCommit, commit, err)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	build := exec.CommandContext(ctx, "sh", "-c", "tar -x && GOFLAGS= CGO_ENABLED=0 go build -buildvcs=false ./cmd/liverelay")
	if build.Dir, err = os.MkdirTemp(directory, "source-"); err != nil {
		return "", err
	}
	defer os.RemoveAll(build.Dir)
	build.Stdin = bytes.NewReader(source)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %s: %w\n%s", commit, err, output)
	}
	// The rename is atomic, so concurrent callers never run a partial file.
	return path, os.Rename(filepath.Join(build.Dir, "liverelay"), path)
}
