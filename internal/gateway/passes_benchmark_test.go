package gateway

import (
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// BenchmarkPassRequest uses one open HTTPS connection. With -cpu 1, the result includes the client's work.
func BenchmarkPassRequest(b *testing.B) {
	relay := membership.Member{MediaAddresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7000")}}
	g := &testGateway{Deployment: authtest.New(b), relays: slices.Repeat([]membership.Member{relay}, 4)}
	server := httptest.NewTLSServer(g.newPassHandler())
	defer server.Close()
	token := g.SignToken("demo", auth.RoleViewer)
	for b.Loop() {
		if _, err := client.FetchPass(b.Context(), server.Client(), server.URL, "demo", token); err != nil {
			b.Fatal(err)
		}
	}
}
