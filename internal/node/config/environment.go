package config

import (
	"encoding"
	"fmt"
	"reflect"
	"regexp"
	"strings"
)

// EnvironmentPrefix starts the name of every override.
const EnvironmentPrefix = "LIVERELAY_"

// serviceLinkPattern matches the variables that Kubernetes defines for a Service such as liverelay-relay.
var serviceLinkPattern = regexp.MustCompile(
	`^\w+_(SERVICE_HOST=|SERVICE_PORT(_\w+)?=|PORT=(tcp|udp|sctp)://|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?=)`)

// applyEnvironment applies LIVERELAY_<SECTION>_<KEY> and LIVERELAY_<SECTION> variables. A variable
// that names no section, such as LIVERELAY_CONFIG, belongs to the command line and is skipped.
func (c *Config) applyEnvironment(environment []string) error {
	for _, variable := range environment {
		name, text, _ := strings.Cut(variable, "=")
		path, hasPrefix := strings.CutPrefix(name, EnvironmentPrefix)
		sectionName, key, hasKey := strings.Cut(strings.ToLower(path), "_")
		field := findField(reflect.ValueOf(c), sectionName)
		if !hasPrefix || !field.IsValid() || serviceLinkPattern.MatchString(variable) {
			continue
		}
		if hasKey {
			if field = findField(field, key); !field.IsValid() {
				return fmt.Errorf("environment variable %s: section %q has no key %q", name, sectionName, key)
			}
		}
		if err := setField(field, text); err != nil {
			return fmt.Errorf("environment variable %s: %w", name, err)
		}
	}
	return nil
}

// findField returns the field with the given YAML key, or the zero Value. It allocates a nil parent.
func findField(parent reflect.Value, key string) reflect.Value {
	if parent.Kind() == reflect.Pointer && parent.IsNil() {
		parent.Set(reflect.New(parent.Type().Elem()))
	}
	if parent = reflect.Indirect(parent); parent.Kind() == reflect.Struct {
		for field, value := range parent.Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name == key {
				return value
			}
		}
	}
	return reflect.Value{}
}

// setField takes strings and addresses verbatim, lists of them separated by commas, and the rest as YAML.
func setField(field reflect.Value, text string) error {
	switch target := field.Addr().Interface().(type) {
	case *string:
		*target = text
	case encoding.TextUnmarshaler:
		return target.UnmarshalText([]byte(text))
	case *[]string, *[]Address:
		items := strings.Fields(strings.ReplaceAll(text, ",", " "))
		field.Set(reflect.MakeSlice(field.Type(), len(items), len(items)))
		for index, item := range items {
			if err := setField(field.Index(index), item); err != nil {
				return err
			}
		}
	default:
		return decodeYAML([]byte(text), target)
	}
	return nil
}
