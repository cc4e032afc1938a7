package replicated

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

// incompleteFileName exists from the creation or repair of the log until the set is next synchronized.
const incompleteFileName = "incomplete"

var anyVersionHeader = regexp.MustCompile(`^liverelay (\w+) \d+$`)

// logFile is a header line and one JSON entry per line. Each write starts and ends with a line break,
// so that a torn write damages no entry before or after it.
type logFile[K comparable, E Entry[K, E]] struct {
	schema               Schema[E]
	path, incompletePath string
	// wasComplete means that the log, when opened, was undamaged and came from a synchronized set.
	wasComplete bool
}

// openLogFile creates a missing log, and rewrites a damaged one with its readable entries.
func openLogFile[K comparable, E Entry[K, E]](
	schema Schema[E], directory string, logger *slog.Logger,
) (*logFile[K, E], []E, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, nil, err
	}
	file := &logFile[K, E]{
		schema:         schema,
		path:           filepath.Join(directory, schema.Name+".log"),
		incompletePath: filepath.Join(directory, incompleteFileName),
	}
	content, err := os.ReadFile(file.path)
	isMissing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !isMissing {
		return nil, nil, err
	}
	entries, isIntact, err := file.parseLog(content)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", file.path, err)
	}
	if isIntact {
		_, err := os.Stat(file.incompletePath)
		file.wasComplete = errors.Is(err, fs.ErrNotExist)
		return file, entries, nil
	}
	if !isMissing {
		logger.Warn("log is damaged; recovering from other nodes", "path", file.path, "kept", len(entries))
	}
	if err := fileio.WriteAtomically(file.incompletePath, nil, 0o600); err != nil {
		return nil, nil, err
	}
	return file, entries, file.replaceEntries(entries)
}

func (f *logFile[K, E]) header() string { return "liverelay " + f.schema.Name + " 1" }

// parseLog returns the readable entries. It fails only for another version of the format.
func (f *logFile[K, E]) parseLog(content []byte) (entries []E, isIntact bool, err error) {
	header, body, _ := bytes.Cut(content, []byte("\n"))
	header = bytes.TrimSpace(header)
	isIntact = string(header) == f.header()
	if match := anyVersionHeader.FindSubmatch(header); !isIntact && match != nil && string(match[1]) == f.schema.Name {
		return nil, false, fmt.Errorf("header is %.40q, expected %q", header, f.header())
	}
	for line := range bytes.FieldsFuncSeq(body, func(c rune) bool { return c == '\n' || c == '\r' }) {
		var entry E
		if json.Unmarshal(line, &entry) != nil || entry.Validate() != nil {
			isIntact = false
			continue
		}
		entries = append(entries, entry)
	}
	return entries, isIntact, nil
}

func (f *logFile[K, E]) markComplete() error { return os.RemoveAll(f.incompletePath) }

func (f *logFile[K, E]) appendEntries(entries []E) error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(f.appendLines(nil, entries))
	return errors.Join(err, file.Sync(), file.Close())
}

func (f *logFile[K, E]) replaceEntries(entries []E) error {
	return fileio.WriteAtomically(f.path, f.appendLines([]byte(f.header()), entries), 0o600)
}

func (f *logFile[K, E]) appendLines(dst []byte, entries []E) []byte {
	dst = append(dst, '\n')
	for _, entry := range entries {
		if f.schema.StripEntry != nil {
			entry = f.schema.StripEntry(entry)
		}
		line, _ := json.Marshal(entry) // An entry is always encodable.
		dst = append(append(dst, line...), '\n')
	}
	return dst
}
