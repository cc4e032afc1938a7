package admin

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/audience"
)

func TestOpenAPIDocumentMatchesTheCode(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	if err == nil {
		err = document.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	checkSameItems := func(subject string, documented, implemented []string) {
		slices.Sort(documented)
		if slices.Sort(implemented); !slices.Equal(documented, implemented) {
			t.Errorf("%s: documented %v, implemented %v", subject, documented, implemented)
		}
	}
	var patterns []string
	for path, item := range document.Paths.Map() {
		for method := range item.Operations() {
			patterns = append(patterns, method+" "+path)
		}
	}
	checkSameItems("endpoints", patterns, slices.Collect(maps.Keys(new(Region).listEndpoints())))
	for name, value := range map[string]any{
		"Node": NodeStatus{}, "NodeList": nodeList{}, "NodeFailure": audience.Failure{}, "Show": showSummary{}, "ShowList": showList{},
		"Audience": showAudience{}, "RegionAudience": audience.RegionCount{}, "Cue": cueRequest{}, "CueReceipt": cueReceipt{},
		"GlobalShowList": globalShowList{}, "GlobalShow": globalShow{}, "Settings": shows.Settings{},
		"RegionList": regionList{}, "Overview": overview{},
		"Feed": feed{}, "FeedList": feedList{}, "Session": Session{}, "SessionList": sessionList{}, "Revocation": revocationRequest{},
	} {
		var keys []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(value)) {
			if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); !field.Anonymous {
				keys = append(keys, key)
			}
		}
		checkSameItems(name, slices.Collect(maps.Keys(document.Components.Schemas[name].Value.Properties)), keys)
	}
}

func TestEachTokenAllowsOnlyItsEndpoints(t *testing.T) {
	runWithDeployment(t, func(d *deployment) {
		for pattern := range new(Region).listEndpoints() {
			isRead, isDrain := strings.HasPrefix(pattern, "GET"), strings.HasSuffix(pattern, "/drain")
			for token, isAllowed := range map[string]bool{"token": true, "backend": !isDrain, "read": isRead} {
				if status := serveRequest(d.router, token, pattern, "").Code; (status != http.StatusForbidden) != isAllowed || status == http.StatusUnauthorized {
					d.t.Errorf("%s with the token %q: status %d, expected allowed = %t", pattern, token, status, isAllowed)
				}
			}
			disabled := Router{Mux: http.NewServeMux()}
			disabled.RegisterRegion(new(Region))
			for token, routers := range map[string][]Router{"": {d.router, disabled}, "other": {d.router}} {
				for _, router := range routers {
					if status := serveRequest(router, token, pattern, "").Code; status != http.StatusUnauthorized {
						d.t.Errorf("%s with the token %q: status %d, expected 401", pattern, token, status)
					}
				}
			}
		}
	})
}

func TestErrorResponses(t *testing.T) {
	tests := []struct {
		pattern, body string
		status        int
		message       string
	}{
		{"POST /v1/revocations", `{"subject": "a"}`, 503, "majority"},
		{"POST /v1/revocations", `{}`, 400, "exactly one"},
		{"POST /v1/revocations", `{"subject": "a", "token_id": "b"}`, 400, "exactly one"},
		{"POST /v1/revocations", `{"subject": "a"} {"subject": "b"}`, 400, "one object"},
		{"POST /v1/revocations", `{"subject": "a"}}`, 400, "one object"},
		{"POST /v1/revocations", "\uFEFF{}\r\n", 400, "exactly one"},
		{"POST /v1/revocations", `{"user": "a"}`, 400, "user"},
		{"POST /v1/revocations", `{"token": "a"}`, 400, "invalid token"},
		{"POST /v1/revocations", `{"subject": "a", "ttl_seconds": 0}`, 400, "ttl_seconds"},
		{"POST /v1/revocations", `{"subject": "` + strings.Repeat("a", maxRequestSize) + `"}`, 400, "too large"},
		{"POST /v1/shows/a/end", "", 503, "outcome is unknown"},
		{"POST /v1/shows/a%20b/end", "", 400, "show name"},
		{"POST /v1/revocations", "{\"subject\": \"Jos\xe9\"}", 400, "UTF-8"},
		{"POST /v1/shows/a/end", `{"reason": "a\nb"}`, 400, "one line"},
		{"POST /v1/shows/a/end", `{"reason": "` + strings.Repeat("a", 201) + `"}`, 400, "at most 200"},
		{"POST /v1/shows/a/end", `{"reason": 7}`, 400, "expected a string"},
		{"POST /v1/shows/a/cues", "", 400, "empty"},
		{"POST /v1/shows/a/cues", `{"id": "a", "key": ".."}`, 400, "key is"},
		{"POST /v1/shows/a/cues", `{"id": "a", "key": ""}`, 400, "key is"},
		{"DELETE /v1/shows/a/cues/a%20b", "", 400, "key is"},
		{"PATCH /v1/shows/a", `{}`, 400, "expected presentation_delay_ms"},
		{"PATCH /v1/shows/a", `{"presentation_delay_ms": 299}`, 400, "299"},
		{"GET /v1/shows?scope=all", "", 400, "region or global"},
		{"GET /v1/shows?limit=0", "", 400, "limit"},
		{"GET /v1/sessions?subject=b;1", "", 400, "percent-encoded"},
		{"GET /v1/sessions?subject=100%", "", 400, "percent-encoded"},
		{"GET /v1/sessions?subject=", "", 400, "one non-empty value"},
		{"GET /v1/sessions?subject=a&subject=b", "", 400, "one non-empty value"},
		{"GET /v1/sessions?limit=1001", "", 400, "limit"},
		{"GET /v1/sessions?state=closed", "", 400, "expected open, ended or all"},
		{"GET /v1/sessions?shwo=a", "", 400, "shwo"},
		{"GET /v1/sessions?node=a", "", 404, "not found"},
		{"GET /v1/regions/a", "", 404, "not found"},
		{"GET /v1/shows/a", "", 404, "not found"},
		{"DELETE /v1/sessions/a", "", 404, "not found"},
		{"POST /v1/nodes/a/drain", "", 404, "not found"},
	}
	runWithDeployment(t, func(d *deployment) {
		d.region.Revoke = func(context.Context, revocation.Entry) error { return replicated.ErrNoQuorum }
		for _, test := range tests {
			d.requireResponse(test.pattern, test.body, test.status, test.message)
		}
	})
}
