package config

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/goccy/go-yaml"
)

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile("../../../" + path)
	checkEqual(t, err, nil)
	return string(text)
}

func TestExampleFileSuitsEveryRole(t *testing.T) {
	for role := range defaultPorts {
		_, err := Load("../../../deploy/liverelay.yaml", role, nil)
		checkEqual(t, err, nil)
	}
}

func TestComposeServicesHaveValidConfigurations(t *testing.T) {
	var project struct {
		Services map[string]struct {
			Command     []Role
			Environment map[string]string
		}
	}
	checkEqual(t, yaml.UnmarshalWithOptions([]byte(readRepositoryFile(t, "deploy/compose/compose.yaml")), &project, yaml.AllowDuplicateMapKey()), nil)
	delete(project.Services, "keys")
	checkEqual(t, len(project.Services), 7)
	for _, service := range project.Services {
		var environment []string
		for name, value := range service.Environment {
			environment = append(environment, name+"="+value)
		}
		_, err := Load("../../../deploy/compose/liverelay.yaml", service.Command[0], environment)
		checkEqual(t, err, nil)
	}
}

func TestKubernetesPodsHaveValidConfigurations(t *testing.T) {
	podFields := map[string]string{
		"status.podIP": "127.0.0.2", "status.hostIP": "127.0.0.3", "metadata.name": "pod-0", "metadata.labels['apps.kubernetes.io/pod-index']": "0",
		"metadata.labels['topology.kubernetes.io/zone']": "eu-a",
	}
	variablePattern := regexp.MustCompile(`name: (\w+), valueFrom: {fieldRef: {fieldPath: "?([^"}]+)`)
	for role := range defaultPorts {
		manifests := readRepositoryFile(t, "deploy/kubernetes/pod-patch.yaml") + readRepositoryFile(t, "deploy/kubernetes/"+string(role)+".yaml")
		var environment []string
		for _, match := range variablePattern.FindAllStringSubmatch(manifests, -1) {
			environment = append(environment, match[1]+"="+podFields[match[2]])
		}
		config, err := Load("../../../deploy/kubernetes/liverelay.yaml", role, environment)
		checkEqual(t, err, nil)
		checkEqual(t, config.Node.Zone, "eu-a")
	}
}

func TestEveryKeyIsDocumented(t *testing.T) {
	manual := readRepositoryFile(t, "docs/configuration.md")
	for section := range reflect.TypeFor[Config]().Fields() {
		sectionType := section.Type
		if sectionType.Kind() != reflect.Struct {
			sectionType = sectionType.Elem()
		}
		sectionName, _, _ := strings.Cut(section.Tag.Get("yaml"), ",")
		for field := range sectionType.Fields() {
			fieldName, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			if key := sectionName + "." + fieldName; !strings.Contains(strings.ReplaceAll(manual, "[]", ""), "`"+key+"`") {
				t.Errorf("docs/configuration.md does not mention %s", key)
			}
		}
	}
}
