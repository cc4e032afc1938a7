package gateway

import (
	"net/http"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// serveTime gives the relays' clock to a page that cannot read it from sender reports.
func (g *gateway) serveTime(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	rpc.WriteJSON(writer, http.StatusOK, map[string]int64{"time_ms": g.GetRegionTime().UnixMilli()})
}
