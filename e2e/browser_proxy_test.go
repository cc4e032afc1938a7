package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
)

// The proxy does not tell the gateway of its prefix.
func TestClientsStayBelowAProxysPathPrefix(t *testing.T) {
	show := startMediaShow(t)
	target, err := url.Parse(show.cluster.GetGatewayURL())
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var deleteCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/live/") {
			t.Errorf("%s %s is outside the prefix", request.Method, request.URL.Path)
		} else if request.Method == http.MethodDelete {
			deleteCount.Add(1)
		}
		http.StripPrefix("/live", proxy).ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	gatewayURL := server.URL + "/live"
	waitForDeletes := func(expected int32) {
		t.Helper()
		waitUntil(t, func() error {
			if count := deleteCount.Load(); count < expected {
				return fmt.Errorf("%d DELETE requests, expected %d", count, expected)
			}
			return nil
		})
	}

	publisherToken := signToken(t, show.cluster, show.name, auth.RolePublisher)
	publisher, _ := startProcess(t, getBinaryPath("liverelay"), "publish", "--gateway", gatewayURL, "--show", show.name, "--token", publisherToken)
	page := openPage(t, "about:blank")
	playerURL := gateway.BuildPlayerURL(gatewayURL, show.name, signToken(t, show.cluster, show.name, auth.RoleViewer))
	for index, redirectedPath := range []string{"/", "/player"} {
		requireNoError(t, page.Navigate(strings.Replace(playerURL, "/player/", redirectedPath, 1)))
		waitForMovingVideo(t, page)
		requireNoError(t, page.Run(`document.getElementById("stop").click()`))
		waitForDeletes(int32(index + 1))
	}
	requireNoError(t, publisher.Process.Signal(os.Interrupt))
	waitForDeletes(3)

	requireNoError(t, page.Navigate(gateway.BuildPublishURL(gatewayURL, show.name, publisherToken)))
	requireNoError(t, page.Run(`document.getElementById("start").click()`))
	waitForPageText(t, page, `(?s)Live.*fps`)
	requireNoError(t, page.Run(`document.getElementById("stop").click()`))
	waitForDeletes(4)
}
