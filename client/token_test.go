package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

const savedToken = "\uFEFFa.b.c\r\n"

func TestRequestsCarryATokenWithoutItsLineEnding(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, "received <"+request.Header.Get("Authorization")+">", http.StatusForbidden)
	}))
	defer gateway.Close()
	publisher, err := NewPublisher(PublisherOptions{Gateways: []string{gateway.URL}, Show: "show", HasAudio: true, Token: savedToken})
	if err != nil {
		t.Fatal(err)
	}
	_, passErr := FetchPass(t.Context(), gateway.Client(), gateway.URL, "show", savedToken)
	for _, err := range []error{publisher.Run(t.Context()), passErr} {
		if err == nil || !strings.Contains(err.Error(), "received <Bearer a.b.c>") {
			t.Errorf("err = %v, expected the gateway's refusal of the token a.b.c", err)
		}
	}
}

func TestViewerUsesTokensWithoutTheirLineEnding(t *testing.T) {
	viewer, err := New(Options{
		Bootstrap: makeBootstrap(t, "127.0.0.1:7000"), Show: "show", Token: savedToken,
		RefreshToken: func(context.Context) (string, error) { return savedToken, nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	if refreshed, err := viewer.options.RefreshToken(t.Context()); viewer.token != "a.b.c" || refreshed != "a.b.c" {
		t.Errorf("token = %q, then %q with err = %v, expected a.b.c twice", viewer.token, refreshed, err)
	}
}

func TestTokenOfSeveralLinesIsUnauthorized(t *testing.T) {
	options := newPublisherOptions(Layer{MaxBitrate: 500_000})
	options.Token = "secret\nsecret"
	if _, err := NewPublisher(options); !errors.Is(err, ErrUnauthorized) || strings.Contains(err.Error(), "secret") {
		t.Errorf("err = %v, expected ErrUnauthorized without the token's text", err)
	}
}
