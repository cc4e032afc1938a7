// Command e2e runs the end-to-end tests, each in its own process and network namespace. Run it from the repository's root:
//
//	go run ./scripts/e2e [-run REGEXP] [-parallel N] [-count N] [-v] [-- TEST_FLAGS]
//
// It divides the cores on which it may run into groups, and pins each test to one group. See journal/ci-time.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

const packageDirectory = "e2e"

var (
	runPattern       = flag.String("run", "", "run only the tests and subtests that match, as with go test")
	maxParallelCount = flag.Int("parallel", 0, "run at most this many tests at once (default: as many as the cores allow)")
	repeatCount      = flag.Int("count", 1, "run each test this many times")
	isVerbose        = flag.Bool("v", false, "also print the output of the tests that pass")
	savesDurations   = flag.Bool("save-durations", false, "update "+durationsPath+", by which the longest tests start first")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runTests(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "e2e:", err)
		os.Exit(1)
	}
}

func runTests(ctx context.Context) error {
	if *maxParallelCount < 0 || *repeatCount < 1 {
		return fmt.Errorf("-parallel is %d and -count is %d, expected positive numbers", *maxParallelCount, *repeatCount)
	}
	source, err := parsePackage(packageDirectory)
	if err != nil {
		return err
	}
	namePattern, subtestPattern, _ := strings.Cut(*runPattern, "/")
	tests, err := selectTests(source.tests, namePattern)
	if err != nil {
		return err
	}
	durations, err := readDurations()
	if err != nil {
		return err
	}
	durations.sortLongestFirst(tests)

	directory, err := os.MkdirTemp("", "liverelay-e2e-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := buildPrograms(ctx, directory, source.releaseCommits); err != nil {
		return err
	}
	launcher, err := newLauncher(ctx, directory, subtestPattern, flag.Args())
	if err != nil {
		return err
	}
	if *maxParallelCount == 0 {
		*maxParallelCount = math.MaxInt
	}
	report := newReport(*isVerbose)
	scheduleTests(ctx, slices.Repeat(tests, *repeatCount), len(launcher.coreGroups), *maxParallelCount, launcher.runTest, report.addResult)
	err = errors.Join(report.printSummary(), ctx.Err())
	if *savesDurations {
		err = errors.Join(err, durations.save(source.tests, report.results))
	}
	return err
}

func selectTests(tests []test, namePattern string) ([]test, error) {
	pattern, err := regexp.Compile(namePattern)
	if err != nil {
		return nil, fmt.Errorf("-run: %w", err)
	}
	selected := slices.DeleteFunc(slices.Clone(tests), func(t test) bool { return !pattern.MatchString(t.name) })
	if len(selected) == 0 {
		return nil, fmt.Errorf("no test in %s matches %q", packageDirectory, namePattern)
	}
	return selected, nil
}

// buildPrograms builds before any test starts, because a test's namespace cannot download modules.
func buildPrograms(ctx context.Context, directory string, releaseCommits []string) error {
	for _, arguments := range [][]string{
		{"build", "-o", directory, "./cmd/...", "./examples/shop"}, // Its test builds it again, without a network.
		{"test", "-c", "-o", filepath.Join(directory, testBinaryName), "./" + packageDirectory},
	} {
		if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("go %s: %w\n%s", arguments[0], err, output)
		}
	}
	for _, commit := range releaseCommits {
		if _, err := testtool.BuildRelease(ctx, commit); err != nil && !errors.Is(err, testtool.ErrMissingCommit) {
			return err
		}
	}
	return nil
}
