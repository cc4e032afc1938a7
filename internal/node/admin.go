package node

import (
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/admin"
)

func (n *node) startAdminServer() error {
	admin.RegisterMonitoring(n.adminMux, n.metrics, n.checkReadiness)
	if n.config.Admin.Pprof {
		admin.RegisterProfiles(n.adminMux)
	}
	server := &http.Server{Handler: n.adminMux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	return n.startHTTPServer("admin.listen", n.config.Admin.Listen, server)
}
