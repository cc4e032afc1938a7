package e2e

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestMonitoringFilesAndManualMatchTheMetrics(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	cluster.playAsSubject("user")
	_, metrics := requireResponse(t, http.StatusOK, http.MethodGet,
		"http://"+cluster.startIngest().addresses["admin"]+"/metrics", "", "")
	for _, name := range []string{"gateway-1", "relay-1", "store-1"} {
		body, err := cluster.GetNode(name).CallAdmin(t.Context(), http.MethodGet, "/metrics", nil)
		requireNoError(t, err)
		metrics += string(body)
	}
	egressMetrics, err := startEgressCluster(t, 1, nil).GetNode("egress-1").CallAdmin(t.Context(), http.MethodGet, "/metrics", nil)
	requireNoError(t, err)
	metrics += string(egressMetrics)
	for _, path := range []string{"../deploy/monitoring/alerts.yml", "../deploy/monitoring/dashboard.json", "../docs/monitoring.md"} {
		text, err := os.ReadFile(path)
		requireNoError(t, err)
		requireContains(t, string(text), "liverelay_viewers")
		for _, name := range regexp.MustCompile(`\b(liverelay|process)_\w+(\{(status|result)="\w+"\})?`).FindAllString(string(text), -1) {
			if !strings.Contains(metrics, name+" ") && !strings.Contains(metrics, name+"{") {
				t.Errorf("%s uses %s, which no node exports", path, name)
			}
		}
		for _, match := range regexp.MustCompile(`# TYPE (liverelay_\w+)`).FindAllStringSubmatch(metrics, -1) {
			if strings.HasSuffix(path, ".md") && !strings.Contains(string(text), "`"+match[1]+"`") {
				t.Errorf("%s does not list %s", path, match[1])
			}
		}
	}
}
