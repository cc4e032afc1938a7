package dev

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/web"
)

// startStatusServer serves the status page from this process, so that it outlives every node. No node
// has the endpoints under /v1/dev.
func (e *environment) startStatusServer(ctx context.Context, tasks *sync.WaitGroup) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	e.statusURL = fmt.Sprintf("http://%s/status/#token=%s", listener.Addr(), url.QueryEscape(e.cluster.AdminToken))
	router := admin.Router{Mux: http.NewServeMux(), Token: e.cluster.AdminToken, Logger: e.Logger}
	web.RegisterStatusPage(router.Mux, e.cluster.GetGatewayURL())
	router.Mux.HandleFunc("GET /v1/", e.forwardAdminRequest)
	router.Handle("GET /v1/dev/cluster", func(*http.Request) (any, error) { return e.describeCluster(), nil })
	for name, action := range map[string]func(*localcluster.Node) error{
		"start": func(node *localcluster.Node) error { return errors.Join(node.Start(), e.writeClusterFile()) },
		"kill":  func(node *localcluster.Node) error { node.Kill(); return e.writeClusterFile() },
	} {
		router.Handle("POST /v1/dev/nodes/{name}/"+name, func(request *http.Request) (any, error) {
			if node := e.cluster.GetNode(request.PathValue("name")); node != nil {
				return nil, action(node)
			}
			return nil, &rpc.Error{Status: http.StatusNotFound, Message: fmt.Sprintf("node %q was not found", request.PathValue("name"))}
		})
	}
	server := &http.Server{Handler: router.Mux, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	tasks.Go(func() {
		if err := server.Serve(listener); ctx.Err() == nil {
			e.Logger.Error("the status page has stopped", "error", err)
		}
	})
	return nil
}

// forwardAdminRequest passes a request, with its token, to a running gateway or relay.
func (e *environment) forwardAdminRequest(writer http.ResponseWriter, request *http.Request) {
	for _, node := range slices.Backward(e.cluster.Nodes) {
		if node.Role != config.RoleStore && node.IsRunning() {
			proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.Config.Admin.Listen.String()})
			proxy.ErrorLog = slog.NewLogLogger(e.Logger.Handler(), slog.LevelDebug)
			proxy.ServeHTTP(writer, request)
			return
		}
	}
	rpc.WriteJSON(writer, http.StatusServiceUnavailable, &rpc.Error{Message: "no relay or gateway is running"})
}
