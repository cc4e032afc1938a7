// Package web embeds the player and publish pages. src holds the TypeScript sources, and
// `npm run build` compiles them into static/assets.
package web

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// RegisterHandlers serves the pages at /player/ and /publish/, and the modules at /assets/.
func RegisterHandlers(mux *http.ServeMux) {
	static, _ := fs.Sub(files, "static") // The name is a valid path.
	fileServer := http.FileServerFS(static)
	for _, pattern := range []string{"GET /player/", "GET /publish/", "GET /assets/{file}"} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Cache-Control", "public, max-age=300")
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; base-uri 'none'")
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			fileServer.ServeHTTP(writer, request)
		})
	}
	mux.Handle("GET /{$}", http.RedirectHandler("/player/", http.StatusTemporaryRedirect))
}
