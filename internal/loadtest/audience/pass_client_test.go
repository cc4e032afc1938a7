package audience

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/liverelay/liverelay/internal/native/control"
)

func TestPassClientReusesConnectionsAndReplacesClosedOnes(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/shows/demo/passes", func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer valid" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		_ = json.NewEncoder(writer).Encode(control.PassDocument{
			Version: control.Version, Sealed: []byte(request.RemoteAddr), Secret: make([]byte, len(control.Key{})),
		})
	})
	server := httptest.NewTLSServer(mux)
	defer server.Close()
	client := passClient{
		address: server.Listener.Addr().String(), tlsConfig: server.Client().Transport.(*http.Transport).TLSClientConfig,
	}
	fetchClientAddress := func() string {
		pass, err := client.fetchPass("demo", "valid")
		if err != nil {
			t.Fatal(err)
		}
		return string(pass.Sealed)
	}

	firstAddress := fetchClientAddress()
	if _, err := client.fetchPass("demo", "invalid"); err == nil {
		t.Error("fetchPass returned no error for status 401")
	}
	if address := fetchClientAddress(); address != firstAddress {
		t.Errorf("the third request came from %s, expected the connection from %s", address, firstAddress)
	}
	server.CloseClientConnections()
	fetchClientAddress()
	server.Close()
	if _, err := client.fetchPass("demo", "valid"); err == nil {
		t.Error("fetchPass returned no error for a closed server")
	}
}
