package bridge

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"
)

const gatewayDialTimeout = 2 * time.Second

// registerGatewayProxy passes the requests that mux has no other handler for to one gateway, and to the next after a
// failure. A publisher needs them for its page, its clock, its admission and the other participants. Viewers are redirected.
func registerGatewayProxy(mux *http.ServeMux, gatewayURLs []string) error {
	var targets []*url.URL
	for _, gatewayURL := range gatewayURLs {
		target, err := url.Parse(gatewayURL)
		if err != nil {
			return err
		}
		targets = append(targets, target)
	}
	// A kept connection may have died with its gateway.
	transport := &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{Timeout: gatewayDialTimeout}).DialContext, TLSHandshakeTimeout: hostTimeout}
	var currentIndex atomic.Int64
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		index := currentIndex.Load()
		(&httputil.ReverseProxy{
			Transport: transport,
			Rewrite:   func(proxied *httputil.ProxyRequest) { proxied.SetURL(targets[index]) },
			ErrorHandler: func(writer http.ResponseWriter, request *http.Request, _ error) {
				if request.Context().Err() == nil {
					currentIndex.CompareAndSwap(index, (index+1)%int64(len(targets)))
				}
				http.Error(writer, "the ingest server's gateway does not answer", http.StatusBadGateway)
			},
		}).ServeHTTP(writer, request)
	})
	mux.HandleFunc("GET /player/", func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, targets[currentIndex.Load()].JoinPath("player/").String(), http.StatusTemporaryRedirect)
	})
	return nil
}
