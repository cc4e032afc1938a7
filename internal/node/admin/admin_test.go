package admin

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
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
		"Node": NodeStatus{}, "NodeList": nodeList{}, "NodeFailure": nodeFailure{}, "Show": showSummary{}, "ShowList": showList{},
		"Audience": audience{}, "RegionAudience": regionAudience{},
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

func serveRequest(configuredToken, token, pattern, body string) *httptest.ResponseRecorder {
	router := Router{Mux: http.NewServeMux(), Token: configuredToken, Logger: slog.New(slog.DiscardHandler)}
	router.RegisterRegion(&Region{
		GetMembers: func() []membership.Member { return nil },
		Revoke:     func(context.Context, revocation.Entry) error { return replicated.ErrNoQuorum },
		GetTime:    time.Now,
	})
	method, target, _ := strings.Cut(pattern, " ")
	request, recorder := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	router.Mux.ServeHTTP(recorder, request)
	return recorder
}

func TestEveryEndpointRequiresTheToken(t *testing.T) {
	for pattern := range new(Region).listEndpoints() {
		for _, tokens := range [][2]string{{"token", ""}, {"token", "other"}, {"", ""}} {
			if status := serveRequest(tokens[0], tokens[1], pattern, "").Code; status != http.StatusUnauthorized {
				t.Errorf("%s with tokens %q: status %d, expected 401", pattern, tokens, status)
			}
		}
	}
}

func TestErrorResponses(t *testing.T) {
	for _, test := range []struct {
		pattern, body string
		status        int
		message       string
	}{
		{"POST /v1/revocations", `{"subject": "a"}`, 503, "majority"},
		{"POST /v1/revocations", `{}`, 400, "exactly one"},
		{"POST /v1/revocations", `{"subject": "a", "token_id": "b"}`, 400, "exactly one"},
		{"POST /v1/revocations", `{"subject": "a"} {"subject": "b"}`, 400, "one object"},
		{"POST /v1/revocations", `{"user": "a"}`, 400, "user"},
		{"POST /v1/revocations", `{"token": "a"}`, 400, "invalid token"},
		{"POST /v1/revocations", `{"subject": "a", "ttl_seconds": 0}`, 400, "ttl_seconds"},
		{"POST /v1/revocations", `{"subject": "` + strings.Repeat("a", maxRequestSize) + `"}`, 400, "too large"},
		{"POST /v1/shows/a/end", "", 503, "outcome is unknown"},
		{"POST /v1/shows/a%20b/end", "", 400, "show name"},
		{"GET /v1/sessions?limit=1001", "", 400, "limit"},
		{"GET /v1/sessions?state=closed", "", 400, "expected open, ended or all"},
		{"GET /v1/sessions?shwo=a", "", 400, "shwo"},
		{"GET /v1/sessions?node=a", "", 404, "not found"},
		{"GET /v1/regions/a", "", 404, "not found"},
		{"GET /v1/shows/a", "", 404, "not found"},
		{"DELETE /v1/sessions/a", "", 404, "not found"},
		{"POST /v1/nodes/a/drain", "", 404, "not found"},
	} {
		if response := serveRequest("token", "token", test.pattern, test.body); response.Code != test.status || !strings.Contains(response.Body.String(), test.message) {
			t.Errorf("%s %.50s: status %d and body %s, expected %d and %q", test.pattern, test.body, response.Code, response.Body, test.status, test.message)
		}
	}
}
