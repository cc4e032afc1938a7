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

	"github.com/liverelay/liverelay/internal/support/fileio"
)

const (
	logFileName = "revocations.log"
	logHeader   = "liverelay revocations 1"
)

// logFile is a header line and one JSON entry per line. Each write starts and ends with a line break,
// so that a torn write damages no entry before or after it.
type logFile struct{ path string }

func openLogFile(directory string, logger *slog.Logger) (*logFile, []Entry, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, nil, err
	}
	file := &logFile{filepath.Join(directory, logFileName)}
	content, err := os.ReadFile(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil, file.replaceEntries(nil)
	} else if err != nil {
		return nil, nil, err
	}
	header, body, _ := bytes.Cut(content, []byte("\n"))
	if string(bytes.TrimSpace(header)) != logHeader {
		return nil, nil, fmt.Errorf("%s starts with %.40q, expected %q", file.path, header, logHeader)
	}
	var entries []Entry
	for line := range bytes.FieldsFuncSeq(body, func(c rune) bool { return c == '\n' || c == '\r' }) {
		var entry Entry
		if err := errors.Join(json.Unmarshal(line, &entry), entry.validate()); err != nil {
			// It was never acknowledged, or it is on another store too.
			logger.Warn("skipped a damaged revocation entry", "path", file.path, "error", err)
			continue
		}
		entries = append(entries, entry)
	}
	return file, entries, nil
}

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
		line, _ := json.Marshal(entry) // Entry is always encodable.
		dst = append(append(dst, line...), '\n')
	}
	return dst
}
