package revocation

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"

	"github.com/liverelay/liverelay/internal/support/fileio"
)

const (
	logFileName = "revocations.log"
	logHeader   = "liverelay revocations 1"
	// incompleteFileName exists from the creation or repair of the log until the list is next synchronized.
	incompleteFileName = "incomplete"
)

var anyVersionHeader = regexp.MustCompile(`^liverelay revocations \d+$`)

// logFile is a header line and one JSON entry per line. Each write starts and ends with a line break,
// so that a torn write damages no entry before or after it.
type logFile struct {
	path, incompletePath string
	// wasComplete means that the log, when opened, was undamaged and came from a synchronized list.
	wasComplete bool
}

// openLogFile creates a missing log, and rewrites a damaged one with its readable entries.
func openLogFile(directory string, logger *slog.Logger) (*logFile, []Entry, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, nil, err
	}
	file := &logFile{
		path:           filepath.Join(directory, logFileName),
		incompletePath: filepath.Join(directory, incompleteFileName),
	}
	content, err := os.ReadFile(file.path)
	isMissing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isMissing {
		return nil, nil, err
	}
	entries, isIntact, err := parseLog(content)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", file.path, err)
	}
	if isIntact {
		_, err := os.Stat(file.incompletePath)
		file.wasComplete = errors.Is(err, fs.ErrNotExist)
		return file, entries, nil
	}
	if !isMissing {
		logger.Warn("revocation log is damaged; recovering from other nodes", "path", file.path, "kept", len(entries))
	}
	if err := fileio.WriteAtomically(file.incompletePath, nil, 0o600); err != nil {
		return nil, nil, err
	}
	return file, entries, file.replaceEntries(entries)
}

// parseLog returns the readable entries. It fails only for another version of the format.
func parseLog(content []byte) (entries []Entry, isIntact bool, err error) {
	header, body, _ := bytes.Cut(content, []byte("\n"))
	header = bytes.TrimSpace(header)
	isIntact = string(header) == logHeader
	if !isIntact && anyVersionHeader.Match(header) {
		return nil, false, fmt.Errorf("header is %.40q, expected %q", header, logHeader)
	}
	for line := range bytes.FieldsFuncSeq(body, func(c rune) bool { return c == '\n' || c == '\r' }) {
		var entry Entry
		if json.Unmarshal(line, (*storedEntry)(&entry)) != nil || entry.validate() != nil {
			isIntact = false
			continue
		}
		entries = append(entries, entry)
	}
	return entries, isIntact, nil
}

func (f *logFile) markComplete() error { return os.RemoveAll(f.incompletePath) }

func (f *logFile) appendEntries(entries []Entry) error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(appendLines(nil, entries))
	return errors.Join(err, file.Sync(), file.Close())
}

func (f *logFile) replaceEntries(entries []Entry) error {
	return fileio.WriteAtomically(f.path, appendLines([]byte(logHeader), entries), 0o600)
}

func appendLines(dst []byte, entries []Entry) []byte {
	dst = append(dst, '\n')
	for _, entry := range entries {
		line, _ := json.Marshal(storedEntry(entry)) // Entry is always encodable.
		dst = append(append(dst, line...), '\n')
	}
	return dst
}
