package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Load reads, parses and validates a scenario file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// Parse parses and validates a scenario. An unknown field is an error that names it.
func Parse(text []byte) (*Scenario, error) {
	text = bytes.TrimPrefix(text, []byte("\uFEFF"))
	var parsed Scenario
	decoder := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().EnableUnmarshalerInterface()
	if err := decoder.Decode(&parsed); err != nil {
		return nil, describeDecodeError(err)
	}
	if err := parsed.validate(); err != nil {
		return nil, err
	}
	return &parsed, nil
}

func describeDecodeError(err error) error {
	if strictError, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var fieldErrors []error
		for _, field := range strictError.Errors {
			line, _ := field.Position()
			fieldErrors = append(fieldErrors, fmt.Errorf("line %d: unknown field %q", line, strings.Join(field.Key(), ".")))
		}
		return errors.Join(fieldErrors...)
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := decodeError.Position()
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	return err
}
