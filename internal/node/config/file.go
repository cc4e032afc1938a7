package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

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
			return nil, fmt.Errorf("%s: %s", path, redactYAMLError(err))
		}
		config.resolvePaths(filepath.Dir(path))
	}
	if err := config.applyEnvironment(environment); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(config.listPaths(), func(path *string) bool { return strings.Contains(*path, "\n") }) {
		return nil, errors.New("a file or directory setting has a line break, expected a path instead of a file's content")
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
	file, err := parser.ParseBytes(text, 0)
	if err != nil {
		return err
	}
	// Directives and comments can precede the one document that has content.
	index := slices.IndexFunc(file.Docs, func(document *ast.DocumentNode) bool {
		return document.Body != nil && document.Body.Type() != ast.DirectiveType
	})
	return decodeDocument(text, keepScalarText(file.Docs[index].Body), target)
}

func decodeDocument(text []byte, body ast.Node, target any) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // The library panics on a tagged scalar for a list.
			isTagged := func(value ast.Node) bool { return value.Type() == ast.TagType }
			err = errors.Join(fmt.Errorf("invalid value, such as a tagged scalar for a list: %v", cause), locateValues(body, isTagged))
		}
	}()
	err = yaml.NodeToValue(body, target, yaml.Strict(),
		yaml.CustomUnmarshaler(decodeInteger), yaml.CustomUnmarshaler(decodeBoolean), yaml.CustomUnmarshaler(decodeDuration))
	if scalar, ok := errors.AsType[scalarError](err); ok {
		// The library's own conversion reports the line, unless it accepts the value or it is a duration.
		if located, ok := errors.AsType[yaml.Error](yaml.Unmarshal(text, target)); ok {
			return errors.Join(err, located)
		}
		return errors.Join(err, locateValues(body, func(value ast.Node) bool { return value.GetToken().Value == scalar.text }))
	}
	return err
}

// locateValues returns an error with the position and text of each key under body whose value matches, or nil.
func locateValues(body ast.Node, matches func(value ast.Node) bool) (err error) {
	for _, node := range ast.Filter(ast.MappingValueType, body) {
		if pair := node.(*ast.MappingValueNode); matches(pair.Value) {
			position := pair.Key.GetToken().Position
			err = errors.Join(err, fmt.Errorf("[%d:%d] %s", position.Line, position.Column, strings.TrimSpace(pair.String())))
		}
	}
	return err
}

// scalarError is an error of decodeBoolean, decodeInteger or decodeDuration, which get no position.
type scalarError struct {
	error
	text string
}

// keepScalarText turns each number or boolean under node into a string if the library would change its text. For a
// string field, it reads 010 as "8" and 1.10 as "1.1".
func keepScalarText(node ast.Node) ast.Node {
	switch node := node.(type) {
	case *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode, *ast.InfinityNode, *ast.NanNode:
		if fmt.Sprint(node.(ast.ScalarNode).GetValue()) != node.GetToken().Value {
			return ast.String(node.GetToken())
		}
	case *ast.AnchorNode:
		node.Value = keepScalarText(node.Value)
	case *ast.TagNode:
		node.Value = keepScalarText(node.Value)
	case *ast.MappingValueNode:
		node.Value = keepScalarText(node.Value)
	case *ast.MappingNode:
		for _, pair := range node.Values {
			keepScalarText(pair)
		}
	case *ast.SequenceNode:
		for index, value := range node.Values {
			node.Values[index] = keepScalarText(value)
		}
	}
	return node
}

// decodeBoolean reads the source text, because keepScalarText makes True a string.
func decodeBoolean(target *bool, source []byte) error {
	if yaml.Unmarshal(source, target) != nil {
		return scalarError{fmt.Errorf("invalid boolean %s: expected true or false", bytes.TrimSpace(source)), string(source)}
	}
	return nil
}

// decodeInteger replaces the library's conversion, which reads 6.000 as 6 and 0600 as 384.
func decodeInteger(target *int, source []byte) (err error) {
	text, _, _ := strings.Cut(string(source), "#")
	digits := strings.Trim(text, "\"' \t\r\n")
	if *target, err = strconv.Atoi(digits); err != nil {
		return scalarError{fmt.Errorf("invalid integer %s: expected decimal digits without separators", strings.TrimSpace(text)), digits}
	}
	return nil
}

// decodeDuration replaces the library's conversion, whose error names neither the line nor the units.
func decodeDuration(target *time.Duration, source []byte) (err error) {
	var text string
	if err = yaml.Unmarshal(source, &text); err == nil {
		*target, err = time.ParseDuration(text)
	}
	if err != nil {
		return scalarError{fmt.Errorf("invalid duration %q: expected a number with the unit ms, s, m or h, such as 2160h for 90 days", text), text}
	}
	return nil
}

func (c *Config) listPaths() []*string {
	paths := []*string{
		&c.Node.KeyFile, &c.Node.StateDirectory, &c.Tokens.PublicKeyFile, &c.Admin.TokenFile,
		&c.Gateway.TLSCertificateFile, &c.Gateway.TLSKeyFile, &c.Store.Directory,
		&c.Admin.BackendTokenFile, &c.Admin.ReadTokenFile, &c.Gateway.WebhookSecretFile,
		&c.Egress.TLSCertificateFile, &c.Egress.TLSKeyFile, &c.Egress.Directory, &c.Egress.S3KeyFile,
	}
	if c.Testing != nil {
		paths = append(paths, &c.Testing.HistoryFile)
	}
	return paths
}

func (c *Config) resolvePaths(directory string) {
	for _, path := range c.listPaths() {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// EncodeYAML returns the configuration in the form that Load reads.
func (c *Config) EncodeYAML() ([]byte, error) { return yaml.Marshal(c) }
