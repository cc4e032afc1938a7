// Package web embeds the player, publish and status pages. src holds the TypeScript sources, and
// `npm run build` compiles them into static/assets.
package web

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
)

//go:embed static
var files embed.FS

const cacheControl = "public, max-age=300"

// contentSecurityPolicy allows blob: for the worker that reads cues.
const contentSecurityPolicy = "default-src 'self'; img-src 'self' data:; worker-src blob:; base-uri 'none'"

// RegisterHandlers serves a gateway's pages at /player/ and /publish/. Those send tokens only to their own gateway, and
// to the valid base URLs in fallbackURLs.
func RegisterHandlers(mux *http.ServeMux, fallbackURLs []string) {
	policy := contentSecurityPolicy + "; connect-src 'self'"
	for _, fallbackURL := range fallbackURLs {
		policy += " " + strings.TrimRight(fallbackURL, "/") + "/"
	}
	registerPages(mux, policy, "/player/", "/publish/")
	list, _ := json.Marshal(append([]string{}, fallbackURLs...)) // Strings always have an encoding.
	mux.HandleFunc("GET /assets/fallback-gateways.js", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Cache-Control", cacheControl)
		writer.Header().Set("Content-Type", "text/javascript; charset=utf-8")
		fmt.Fprintf(writer, "export const FALLBACK_GATEWAYS = %s;\n", list)
	})
}

// RegisterStatusPage serves /status/, which needs the admin API on the same origin. It may play video
// from gatewayURL, unless that is empty.
func RegisterStatusPage(mux *http.ServeMux, gatewayURL string) {
	registerPages(mux, contentSecurityPolicy+"; frame-ancestors 'none'; connect-src 'self' "+gatewayURL, "/status/")
}

// registerPages also serves the modules at /assets/, and redirects the root to the first path.
func registerPages(mux *http.ServeMux, policy string, paths ...string) {
	static, _ := fs.Sub(files, "static") // The name is a valid path.
	fileServer := http.FileServerFS(static)
	for _, path := range append(paths, "/assets/{file}") {
		mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Cache-Control", cacheControl)
			writer.Header().Set("Content-Security-Policy", policy)
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			fileServer.ServeHTTP(writer, request)
		})
	}
	mux.Handle("GET /{$}", newRedirectHandler(paths[0]))
	for _, path := range paths {
		mux.Handle("GET "+strings.TrimSuffix(path, "/"), newRedirectHandler(path))
	}
}

// newRedirectHandler serves a URL in the root directory. Its Location is relative, and so keeps the path prefix of a
// reverse proxy, which http.Redirect would not.
func newRedirectHandler(path string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Location", "."+path)
		writer.WriteHeader(http.StatusTemporaryRedirect)
	}
}
