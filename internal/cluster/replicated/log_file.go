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

const formatVersion = "1"

var anyVersionHeader = regexp.MustCompile(`^liverelay (\w+) \d+$`)

// logFile is a header line and one JSON entry with a checksum per line. Each write starts and ends with a line break,
// so that a torn write damages no entry before or after it.
type logFile[K comparable, E Entry[K, E]] struct {
	schema               Schema[E]
	path, incompletePath string
	// wasComplete means that the log, when opened, was undamaged and came from a synchronized set.
	wasComplete bool
}

// openLogFile returns the log's entries, which are durable unless it also returns an error. It creates a missing log,
// and rewrites one that is damaged or lacks checksums. The file is nil if it must not be written to.
func openLogFile[K comparable, E Entry[K, E]](
	schema Schema[E], directory string, logger *slog.Logger,
) (*logFile[K, E], []E, error) {
	if err := fileio.MakeDirectory(directory); err != nil {
		return nil, nil, err
	}
	removeTemporaryFiles(directory)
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
	parsed, err := parseLog[E](schema.Name, content)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", file.path, err)
	}
	if parsed.isDamaged {
		if !isMissing {
			logger.Warn("log is damaged; recovering from other nodes", "path", file.path, "kept", len(parsed.entries))
		}
		if err := fileio.WriteAtomically(file.incompletePath, nil, 0o600); err != nil {
			return nil, parsed.entries, err
		}
	}
	_, err = os.Stat(file.incompletePath)
	file.wasComplete = errors.Is(err, fs.ErrNotExist)
	if parsed.isDamaged || parsed.lacksChecksums {
		return file, parsed.entries, file.replaceEntries(parsed.entries)
	}
	// The previous process may have died between a write or rename and its fsync.
	return file, parsed.entries, errors.Join(fileio.SyncPath(file.path), fileio.SyncPath(directory))
}

// removeTemporaryFiles deletes what a crash during fileio.WriteAtomically has left. A failure only wastes space.
func removeTemporaryFiles(directory string) {
	names, _ := fs.Glob(os.DirFS(directory), ".*.*[0-9]")
	for _, name := range names {
		_ = os.Remove(filepath.Join(directory, name))
	}
}

func formatHeader(name string) string { return "liverelay " + name + " " + formatVersion }

// Validator is the part of an Entry that reading needs.
type Validator interface{ Validate() error }

// ReadFile returns the undamaged versions in the file of the set called name. It changes nothing.
func ReadFile[E Validator](directory, name string) (entries []E, isDamaged bool, err error) {
	content, err := os.ReadFile(filepath.Join(directory, name+".log"))
	if err != nil {
		return nil, false, err
	}
	parsed, err := parseLog[E](name, content)
	return parsed.entries, parsed.isDamaged, err
}

type parsedLog[E any] struct {
	entries                   []E
	isDamaged, lacksChecksums bool
}

// parseLog returns the undamaged entries. It fails only for another version of the format.
func parseLog[E Validator](name string, content []byte) (parsed parsedLog[E], err error) {
	header, body, isHeaderEnded := bytes.Cut(content, []byte("\n"))
	header = bytes.TrimSpace(header)
	expectedHeader := formatHeader(name)
	parsed.isDamaged = string(header) != expectedHeader
	// An older release only appends lines without a checksum, so one that precedes a checksum has lost its own.
	var uncheckedEntries []E
	for line := range bytes.FieldsFuncSeq(body, func(c rune) bool { return c == '\n' || c == '\r' }) {
		var entry E
		switch hasChecksum, isValid := verifyChecksum(line); {
		case hasChecksum && !isValid || json.Unmarshal(line, &entry) != nil || entry.Validate() != nil:
			parsed.isDamaged = true
		case hasChecksum:
			parsed.isDamaged = parsed.isDamaged || len(uncheckedEntries) > 0
			parsed.entries, uncheckedEntries = append(parsed.entries, entry), nil
		default:
			uncheckedEntries = append(uncheckedEntries, entry)
		}
	}
	match := anyVersionHeader.FindSubmatch(header)
	isOtherVersion := string(header) != expectedHeader && match != nil && string(match[1]) == name
	// A valid checksum shows that only the header is damaged, and a log that ends after its header has nothing to lose.
	if isEmpty := isHeaderEnded && len(body) == 0; isOtherVersion && len(parsed.entries) == 0 && !isEmpty {
		return parsed, fmt.Errorf("header is %.40q, expected %q", header, expectedHeader)
	}
	parsed.entries = append(parsed.entries, uncheckedEntries...)
	parsed.lacksChecksums = len(uncheckedEntries) > 0
	return parsed, nil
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
	header := formatHeader(f.schema.Name)
	size := len(header) // An estimate, because the growth of the buffer would triple a relay's memory.
	for _, entry := range entries {
		size += 100 * (1 + f.schema.WeighEntry(entry))
	}
	return fileio.WriteAtomically(f.path, f.appendLines(append(make([]byte, 0, size), header...), entries), 0o600)
}

// makeReplacement returns a file beside f, with a name that removeTemporaryFiles matches.
func (f *logFile[K, E]) makeReplacement() *logFile[K, E] {
	return &logFile[K, E]{schema: f.schema, path: filepath.Join(filepath.Dir(f.path), "."+filepath.Base(f.path)+".0")}
}

// commitReplacement appends added to replacement, and durably renames that to f.
func (f *logFile[K, E]) commitReplacement(replacement *logFile[K, E], added []E) error {
	if err := replacement.appendEntries(added); err != nil {
		return err
	}
	if err := os.Rename(replacement.path, f.path); err != nil {
		return err
	}
	return fileio.SyncPath(filepath.Dir(f.path))
}

func (f *logFile[K, E]) appendLines(dst []byte, entries []E) []byte {
	dst = append(dst, '\n')
	for _, entry := range entries {
		if f.schema.StripEntry != nil {
			entry = f.schema.StripEntry(entry)
		}
		line, _ := json.Marshal(entry) // An entry is always encodable.
		content := bytes.TrimSuffix(line, []byte("}"))
		dst = append(appendChecksum(append(dst, content...), content), '\n')
	}
	return dst
}
