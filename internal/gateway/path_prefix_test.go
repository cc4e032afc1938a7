package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestLocationHasTheProxysPathPrefix(t *testing.T) {
	for prefix, expected := range map[string]string{
		"":               "",
		"/":              "",
		"/live":          "/live",
		"live/":          "/live",
		"/shop, /live":   "/shop/live",
		"/caf%C3%A9":     "/caf%C3%A9",
		"//example.com":  "/example.com",
		`/\example.com`:  "/%5Cexample.com",
		"/live?a=1#b":    "/live%3Fa=1%23b",
		"/bad-escape-%z": "",
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/shows/a/whep", nil)
		request.Header.Set("X-Forwarded-Prefix", prefix)
		if location := buildLocation(request, "name"); location != expected+"/v1/shows/a/whep/name" {
			t.Errorf("prefix %q: Location = %q, expected the prefix %q", prefix, location, expected)
		}
	}
}
