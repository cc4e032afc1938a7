// Command backend is the part of an app's backend that lets a user watch a show. It answers
// POST /shows/{show}/watch with a token and a pass, and needs nothing from liverelay: only JWT and HTTP.
//
//	go run ./examples/backend LISTEN_ADDRESS GATEWAY_URL TOKEN_KEY_FILE
package main

import (
	"crypto"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// passTimeout is about the round trip that a pass saves. The request itself may take longer, so that it leaves an
// open connection for the next one.
const passTimeout = 100 * time.Millisecond

type backend struct {
	gatewayURL string
	key        crypto.PrivateKey
	client     *http.Client
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: backend LISTEN_ADDRESS GATEWAY_URL TOKEN_KEY_FILE")
	}
	keyFile, err := os.ReadFile(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	key, err := jwt.ParseEdPrivateKeyFromPEM(keyFile)
	if err != nil {
		log.Fatalf("%s: %v", os.Args[3], err)
	}
	b := &backend{gatewayURL: os.Args[2], key: key, client: &http.Client{
		Timeout: 5 * time.Second,
		Transport: &http.Transport{
			MaxIdleConnsPerHost: 64,
			// Without pings, all requests would stay on the connection to a gateway that has lost power.
			HTTP2: &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 3 * time.Second},
		},
	}}
	http.HandleFunc("POST /shows/{show}/watch", b.handleWatch)
	server := &http.Server{Addr: os.Args[1], ReadHeaderTimeout: 10 * time.Second}
	log.Fatal(server.ListenAndServe())
}

// handleWatch admits everyone. A real backend authenticates the user first, and adds the user's ID as the sub claim.
func (b *backend) handleWatch(writer http.ResponseWriter, request *http.Request) {
	show := request.PathValue("show")
	// Behind a load balancer, use the address that it reports, and never one that the app names.
	address, _, _ := net.SplitHostPort(request.RemoteAddr)
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
		"show": show, "role": "viewer", "ip": address, "jti": rand.Text(),
		"iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix(),
	}).SignedString(b.key)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	passes := make(chan string, 1)
	go func() {
		pass, err := b.fetchPass(show, token)
		if err != nil {
			log.Printf("no pass for show %q: %v", show, err)
		}
		passes <- pass
	}()
	answer := map[string]string{"token": token}
	select {
	case answer["pass"] = <-passes:
	case <-time.After(passTimeout): // The token alone is enough to join.
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(answer)
}

func (b *backend) fetchPass(show, token string) (string, error) {
	request, err := http.NewRequest(http.MethodPost, b.gatewayURL+"/v1/shows/"+url.PathEscape(show)+"/passes", nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := b.client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return "", err
	}
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %q", response.Status, body)
	}
	return string(body), nil
}
