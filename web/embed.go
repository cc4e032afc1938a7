// Package web embeds the player, publish and status pages. src holds the TypeScript sources, and
// `npm run build` compiles them into static/assets.
package web

import (
	"embed"
	"io/fs"
	"net/http"
	"strings"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy allows blob: for the worker that reads cues.
const contentSecurityPolicy = "default-src 'self'; img-src 'self' data:; worker-src blob:; base-uri 'none'"

// RegisterHandlers serves a gateway's pages at /player/ and /publish/.
func RegisterHandlers(mux *http.ServeMux) {
	registerPages(mux, contentSecurityPolicy, "/player/", "/publish/")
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
			writer.Header().Set("Cache-Control", "public, max-age=300")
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
