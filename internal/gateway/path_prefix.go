package gateway

import (
	"net/http"
	"net/url"
	"path"
	"strings"
)

// buildLocation returns the path of the session sessionName below the request's URL, as the client sees that. A reverse
// proxy that removes a path prefix states it in X-Forwarded-Prefix, and a chain of proxies separates theirs by commas.
// The path is absolute, because OBS resolves a relative Location against the root.
func buildLocation(request *http.Request, sessionName string) string {
	segments := []string{"/"}
	for _, value := range request.Header.Values("X-Forwarded-Prefix") {
		for prefix := range strings.SplitSeq(value, ",") {
			if unescaped, err := url.PathUnescape(strings.TrimSpace(prefix)); err == nil {
				segments = append(segments, unescaped)
			}
		}
	}
	// Join and the escapes keep a prefix such as //host or /\host from naming another origin.
	return (&url.URL{Path: path.Join(append(segments, request.URL.Path, sessionName)...)}).EscapedPath()
}
