// Command livekit-adapter presents LiveKit's one-shot signaling endpoint as WHIP and WHEP over HTTPS on loopback.
// LiveKit needs a token per participant, and the load generator has only one. Media does not pass through the adapter.
package main

import (
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

var (
	apiKey          = flag.String("api-key", "benchmark", "LiveKit API key")
	apiSecret       = flag.String("api-secret", "", "LiveKit API secret")
	certificateFile = flag.String("certificate", "", "PEM certificate")
	keyFile         = flag.String("key", "", "PEM private key")
	hasAudio        = flag.Bool("audio", false, "whether the shows have an audio track")
	viewerCount     atomic.Int64
)

func signToken(room, identity string) string {
	isHost := identity == "host"
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
		"iss": *apiKey, "sub": identity, "exp": time.Now().Add(time.Hour).Unix(),
		"video": map[string]any{"roomJoin": true, "room": room, "canPublish": isHost, "canSubscribe": !isHost, "hidden": !isHost},
	}).SignedString([]byte(*apiSecret))
	if err != nil {
		log.Fatal(err)
	}
	return token
}

func forwardRequest(w http.ResponseWriter, r *http.Request, transport http.RoundTripper, identity, path string) {
	room := r.PathValue("room")
	proxy := httputil.ReverseProxy{
		Transport: transport,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL = &url.URL{Scheme: "http", Host: "127.0.0.1:7880", Path: path}
			request.Out.Header.Set("Authorization", "Bearer "+signToken(room, identity))
			if identity != "host" {
				trackNames := `"synthesized-camera"`
				if *hasAudio {
					trackNames += `,"synthesized-microphone"`
				}
				request.Out.Header.Set("X-LiveKit-ClientInfo", `{"subscribedParticipantTrackNames":{"host":[`+trackNames+`]}}`)
			}
		},
		ModifyResponse: func(response *http.Response) error {
			if participant, found := strings.CutPrefix(response.Header.Get("Location"), "/whip/v1/"); found {
				response.Header.Set("Location", fmt.Sprintf("/%s/session/%s/%s", room, identity, participant))
			}
			response.Header.Del("Link")
			return nil
		},
	}
	proxy.ServeHTTP(w, r)
}

func main() {
	flag.Parse()
	transport := &http.Transport{MaxIdleConnsPerHost: 256}
	http.HandleFunc("POST /{room}/whip", func(w http.ResponseWriter, r *http.Request) {
		forwardRequest(w, r, transport, "host", "/whip/v1")
	})
	http.HandleFunc("POST /{room}/whep", func(w http.ResponseWriter, r *http.Request) {
		forwardRequest(w, r, transport, fmt.Sprint("viewer", viewerCount.Add(1)), "/whip/v1")
	})
	http.HandleFunc("/{room}/session/{identity}/{participant}", func(w http.ResponseWriter, r *http.Request) {
		forwardRequest(w, r, transport, r.PathValue("identity"), "/whip/v1/"+r.PathValue("participant"))
	})
	log.Fatal(http.ListenAndServeTLS("127.0.0.1:8889", *certificateFile, *keyFile, nil))
}
