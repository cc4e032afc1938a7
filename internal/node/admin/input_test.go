package admin

import (
	"net/http"
	"testing"
)

func TestInputThatWouldBeMisreadIsRefused(t *testing.T) {
	for pattern, body := range map[string]string{
		"POST /v1/revocations":                 "{\"subject\": \"Jos\xe9\"}",
		"GET /v1/sessions?subject=b;1":         "",
		"GET /v1/sessions?subject=100%":        "",
		"GET /v1/sessions?subject=":            "",
		"GET /v1/sessions?subject=a&subject=b": "",
	} {
		if response := serveRequest("token", "token", pattern, body); response.Code != http.StatusBadRequest {
			t.Errorf("%s %q: status %d, expected 400", pattern, body, response.Code)
		}
	}
}
