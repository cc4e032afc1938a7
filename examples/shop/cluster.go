// This file has all that the backend sends to liverelay: tokens and HTTP requests.

package main

import (
	"bytes"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const noEgressMessage = "Thumbnails and clips need an egress server. For `liverelay dev`, put ffmpeg on PATH and start again."

type cluster struct {
	GatewayURL string `json:"gateway_url"`
	AdminURL   string `json:"admin_url"`
	EgressURL  string `json:"egress_url"` // Optional.

	tokenKey     crypto.PrivateKey
	backendToken string
	webhooks     *standardwebhooks.Webhook
	client       http.Client
}

func loadCluster(directory string) (*cluster, error) {
	description, descriptionErr := readText(directory, "cluster.json")
	key, keyErr := readText(directory, "token.key")
	token, tokenErr := readText(directory, "backend.token")
	secret, secretErr := readText(directory, "webhook.secret")
	if err := errors.Join(descriptionErr, keyErr, tokenErr, secretErr); err != nil {
		return nil, fmt.Errorf("-directory %s is incomplete (examples/shop/run.sh creates one):\n%w", directory, err)
	}
	c := &cluster{backendToken: token, client: http.Client{Timeout: 10 * time.Second}}
	if err := json.Unmarshal([]byte(description), c); err != nil || c.GatewayURL == "" || c.AdminURL == "" {
		return nil, errors.Join(errors.New("cluster.json must be a JSON object with gateway_url and admin_url"), err)
	}
	c.tokenKey, keyErr = jwt.ParseEdPrivateKeyFromPEM([]byte(key))
	c.webhooks, secretErr = standardwebhooks.NewWebhook(secret)
	return c, errors.Join(keyErr, secretErr)
}

// readText drops the byte order mark and the line ending that an editor may add.
func readText(directory, name string) (string, error) {
	content, err := os.ReadFile(filepath.Join(directory, name))
	text := strings.Trim(string(content), "\ufeff \t\r\n")
	if err == nil && text == "" {
		err = fmt.Errorf("%s is empty", name)
	}
	return text, err
}

func (c *cluster) signToken(lifetime time.Duration, claims jwt.MapClaims) (string, error) {
	claims["iat"], claims["exp"] = time.Now().Unix(), time.Now().Add(lifetime).Unix()
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(c.tokenKey)
}

func (c *cluster) signViewerToken(show string, viewer user) (string, error) {
	return c.signToken(time.Hour, jwt.MapClaims{"show": show, "role": "viewer", "sub": viewer.Subject})
}

func (c *cluster) callAdmin(ctx context.Context, method, path string, input any) error {
	_, err := c.sendRequest(ctx, method, c.AdminURL+"/v1/shows/"+path, c.backendToken, input)
	return err
}

// sendRequest repeats the same request for up to a minute after no answer, 429 or a server error, which is always safe.
func (c *cluster) sendRequest(ctx context.Context, method, url, token string, input any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var body []byte
	if input != nil {
		body, _ = json.Marshal(input) // Inputs hold only strings and numbers.
	}
	for {
		request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+token)
		delay := 250 * time.Millisecond
		response, err := c.client.Do(request)
		if err == nil {
			answer, readErr := io.ReadAll(response.Body)
			response.Body.Close()
			if response.StatusCode < 300 {
				return answer, readErr
			}
			err = fmt.Errorf("%s %s: %s: %q", method, url, response.Status, answer)
			if response.StatusCode < 500 && response.StatusCode != http.StatusTooManyRequests {
				return nil, err
			}
			seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")) // 0 without the header.
			delay = max(delay, time.Duration(seconds)*time.Second)
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(delay):
		}
	}
}
