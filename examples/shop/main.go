// Command shop is a live shopping site on liverelay's public interfaces. docs/shop.md describes it, and run.sh runs it.
package main

import (
	"crypto/rand"
	"embed"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"sync"
	"time"
)

//go:embed static
var files embed.FS

// shop keeps in memory what a real one keeps in its database.
type shop struct {
	cluster        *cluster
	sellerPassword string
	sessionKey     []byte
	mutex          sync.Mutex // Guards shows and their content. No network call holds it.
	shows          map[string]*show
}

func main() {
	address := flag.String("listen", "127.0.0.1:8080", "address of the pages and the webhook receiver")
	directory := flag.String("directory", ".", "directory with cluster.json, token.key, backend.token, webhook.secret and seller.password")
	flag.Parse()
	log.Fatal(run(*address, *directory))
}

func run(address, directory string) (err error) {
	s := &shop{sessionKey: []byte(rand.Text() + rand.Text()), shows: map[string]*show{}}
	if s.cluster, err = loadCluster(directory); err != nil {
		return err
	}
	if s.sellerPassword, err = readText(directory, "seller.password"); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	if s.cluster.EgressURL == "" {
		fmt.Println(noEgressMessage)
	}
	fmt.Printf("Buy:  http://%s/\nSell: http://%[1]s/seller.html, with the password in %s\n", listener.Addr(), filepath.Join(directory, "seller.password"))
	return (&http.Server{Handler: s.newHandler(), ReadTimeout: 10 * time.Second}).Serve(listener)
}

func (s *shop) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /api/sessions", s.serveAPI(anyone, s.signIn))
	mux.Handle("GET /api/shows", s.serveAPI(anyUser, s.listShows))
	mux.Handle("POST /api/shows", s.serveAPI(anySeller, s.startShow))
	mux.Handle("GET /api/shows/{show}", s.serveAPI(anyUser, s.getShow))
	mux.Handle("POST /api/shows/{show}/end", s.serveAPI(showOwner, s.endShow))
	mux.Handle("POST /api/shows/{show}/guests", s.serveAPI(showOwner, s.inviteGuest))
	mux.Handle("DELETE /api/shows/{show}/guests/{guest}", s.serveAPI(showOwner, s.removeGuest))
	mux.Handle("POST /api/shows/{show}/lots", s.serveAPI(showOwner, s.openLot))
	mux.Handle("POST /api/shows/{show}/lots/{lot}/bids", s.serveAPI(anyUser, s.placeBid))
	mux.Handle("GET /api/shows/{show}/lots/{lot}/clip", s.serveAPI(anyUser, s.getClip))
	mux.HandleFunc("POST /webhooks", s.receiveWebhook)
	mux.HandleFunc("GET /liverelay/{module}", func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, s.cluster.GatewayURL+"/assets/"+url.PathEscape(request.PathValue("module")), http.StatusFound)
	})
	pages, _ := fs.Sub(files, "static") // The name is a valid path.
	mux.Handle("GET /", http.FileServerFS(pages))
	policy := fmt.Sprintf("default-src 'self' %s %s; img-src data: %[2]s; worker-src blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
		s.cluster.GatewayURL, s.cluster.EgressURL)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", policy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		request.Body = http.MaxBytesReader(writer, request.Body, 64<<10)
		mux.ServeHTTP(writer, request)
	})
}
