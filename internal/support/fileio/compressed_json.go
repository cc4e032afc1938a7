package fileio

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// WriteCompressedJSON is WriteAtomically for value as JSON in the gzip format, whose checksum reveals damage.
func WriteCompressedJSON(path string, value any) error {
	var content bytes.Buffer
	writer := gzip.NewWriter(&content)
	if err := errors.Join(json.NewEncoder(writer).Encode(value), writer.Close()); err != nil {
		return err
	}
	return WriteAtomically(path, content.Bytes(), 0o600)
}

// ReadCompressedJSON reads a file of WriteCompressedJSON. It returns the zero value with an error, and without one if
// path does not exist.
func ReadCompressedJSON[Value any](path string) (value Value, _ error) {
	content, err := readCompressedFile(path)
	if err == nil {
		err = json.Unmarshal(content, &value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		var zero Value
		return zero, fmt.Errorf("read %s: %w", path, err)
	}
	return value, nil
}

func readCompressedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
