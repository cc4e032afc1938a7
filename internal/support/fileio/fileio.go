// Package fileio reads the text files that operators edit, and replaces files atomically.
package fileio

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxTextSize is the size limit of configuration and key files, in bytes.
const MaxTextSize = 1 << 20

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// ReadText returns the content of a text file as UTF-8 without a byte order mark, and with LF for each CRLF or CR.
func ReadText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := transform.NewReader(file, unicode.BOMOverride(transform.Nop))
	text, err := io.ReadAll(io.LimitReader(decoder, MaxTextSize+1))
	if err != nil {
		return nil, err
	}
	if len(text) > MaxTextSize {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, MaxTextSize)
	}
	return []byte(lineEnds.Replace(string(text))), nil
}

// WriteAtomically replaces path durably. A concurrent reader sees the old or the new content.
func WriteAtomically(path string, data []byte, mode fs.FileMode) error {
	return ReplaceFile(path, mode, func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

// ReplaceFile is WriteAtomically for the output of write. If write fails, path stays as it is.
func ReplaceFile(path string, mode fs.FileMode, write func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

// SyncPath makes the content of a file, or the names in a directory, durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MakeDirectory creates path and its missing parents durably, with access for their owner only.
func MakeDirectory(path string) error {
	var changedDirectories []string
	for current := filepath.Clean(path); current != filepath.Dir(current); current = filepath.Dir(current) {
		if _, err := os.Stat(current); errors.Is(err, fs.ErrNotExist) {
			changedDirectories = append(changedDirectories, filepath.Dir(current))
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for _, directory := range changedDirectories {
		if err := SyncPath(directory); err != nil {
			return err
		}
	}
	return nil
}
