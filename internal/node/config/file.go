package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"

	"github.com/liverelay/liverelay/internal/support/fileio"
)

// Load returns the complete, validated configuration of a node with the given role. environment
// has the form of os.Environ and overrides the file. An empty path means that there is no file.
func Load(path string, role Role, environment []string) (*Config, error) {
	config := New()
	if path != "" {
		text, err := fileio.ReadText(path)
		if err != nil {
			return nil, err
		}
		if err := decodeYAML(text, config); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		config.resolvePaths(filepath.Dir(path))
	}
	if err := config.applyEnvironment(environment); err != nil {
		return nil, err
	}
	config.applyDefaults(role)
	if config.Node.StateDirectory == "" {
		config.Node.StateDirectory = config.deriveStateDirectory(path, environment)
	}
	if err := config.validate(role); err != nil {
		return nil, fmt.Errorf("invalid configuration for role %s:\n%w", role, err)
	}
	return config, nil
}

func decodeYAML(text []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var document, nextDocument any
	if err := decoder.Decode(&document); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err := decoder.Decode(&nextDocument); !errors.Is(err, io.EOF) {
		return errors.New(`found a second YAML document after "---", expected one document`)
	}
	if document == nil { // Decoding an empty document would zero the defaults in target.
		return nil
	}
	return yaml.UnmarshalWithOptions(text, target, yaml.Strict(),
		yaml.CustomUnmarshaler(decodeInteger), yaml.CustomUnmarshaler(decodeString))
}

// decodeString keeps the text of a scalar that looks like a number. The library reads 010 as "8" and 1.10 as "1.1".
func decodeString(target *string, source []byte) error {
	file, err := parser.ParseBytes(source, 0)
	if err != nil || len(file.Docs) == 0 {
		return err
	}
	node := file.Docs[0].Body
	if tag, ok := node.(*ast.TagNode); ok && tag.Start.Value == "!!str" {
		node = tag.Value
	}
	switch node.(type) {
	case *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode, *ast.InfinityNode, *ast.NanNode:
		*target = node.GetToken().Value
		return nil
	default:
		return yaml.Unmarshal(source, target)
	}
}

// decodeInteger replaces the library's conversion, which reads 6.000 as 6 and 0600 as 384.
func decodeInteger(target *int, source []byte) (err error) {
	text, _, _ := strings.Cut(string(source), "#")
	if *target, err = strconv.Atoi(strings.Trim(text, "\"' \t\r\n")); err != nil {
		return fmt.Errorf("invalid integer %s: expected decimal digits without separators", strings.TrimSpace(text))
	}
	return nil
}

func (c *Config) resolvePaths(directory string) {
	paths := []*string{
		&c.Node.KeyFile, &c.Node.StateDirectory, &c.Tokens.PublicKeyFile, &c.Admin.TokenFile,
		&c.Gateway.TLSCertificateFile, &c.Gateway.TLSKeyFile, &c.Store.Directory,
		&c.Admin.ReadTokenFile, &c.Gateway.WebhookSecretFile,
	}
	if c.Testing != nil {
		paths = append(paths, &c.Testing.HistoryFile)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// EncodeYAML returns the configuration in the form that Load reads.
func (c *Config) EncodeYAML() ([]byte, error) { return yaml.Marshal(c) }
