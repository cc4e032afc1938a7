// Package dev implements `liverelay dev`: a one-region cluster on loopback that plays a demo show.
package dev

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

const (
	startTimeout  = time.Minute
	tokenLifetime = 30 * 24 * time.Hour
)

// Options configures Run. Every field but WebhookURL is required.
type Options struct {
	Executable     string
	StateDirectory string
	WebhookURL     string
	Output         io.Writer
	Logger         *slog.Logger
}

type environment struct {
	Options
	cluster   *localcluster.Cluster
	statusURL string
	ingestURL string     // For WHIP. Empty without ffmpeg.
	rtmpURL   string     // Empty without ffmpeg.
	fileMutex sync.Mutex // Orders the writes of cluster.json.
	// demo is published by this process, and live is left for the user's encoder.
	demo, live show
}

type show struct {
	name, publisherToken, viewerToken, playerURL string
	// guestURL is a publish page that joins the show as a guest.
	guestURL string
}

// Run runs the cluster until ctx ends. A node that exits stays down until the status page restarts it.
func Run(ctx context.Context, options Options) error {
	runContext, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster, err := localcluster.New(localcluster.Options{
		Executable: options.Executable, Directory: options.StateDirectory, Regions: []localcluster.Region{planRegion()},
		OnExit: func(node *localcluster.Node, err error) {
			if runContext.Err() == nil {
				options.Logger.Warn("node exited", "node", node.Name, "error", err, "log", node.GetLogPath())
			}
		},
	})
	if err != nil {
		return err
	}
	e := &environment{Options: options, cluster: cluster}
	var tasks sync.WaitGroup
	if err = e.start(runContext, &tasks); err == nil {
		<-ctx.Done()
	}
	cancel()
	tasks.Wait()
	removeErr := e.removeClusterFile()
	cluster.Close()
	if ctx.Err() != nil {
		return removeErr
	}
	return err
}

func (e *environment) start(ctx context.Context, tasks *sync.WaitGroup) error {
	startContext, abortStart := context.WithCancelCause(ctx)
	defer abortStart(nil)
	startContext, cancel := context.WithTimeout(startContext, startTimeout)
	defer cancel()
	// A script that waits for cluster.json must not read the file of a killed run.
	if err := errors.Join(e.removeClusterFile(), e.configureBackend(), e.initializeShow(&e.demo, "demo"), e.initializeShow(&e.live, "live")); err != nil {
		return err
	}
	if err := e.cluster.Start(startContext); err != nil {
		return err
	}
	tasks.Go(func() {
		if err := e.publishDemo(ctx); err != nil {
			e.Logger.Error("the demo publisher has stopped", "error", err)
			abortStart(err)
		}
	})
	if err := e.waitForDemoFrame(startContext); err != nil {
		return err
	}
	if err := e.startIngest(ctx, tasks); err != nil {
		return err
	}
	if err := e.startStatusServer(ctx, tasks); err != nil {
		return err
	}
	if err := e.printInstructions(); err != nil {
		return err
	}
	return e.writeClusterFile()
}

func (e *environment) initializeShow(target *show, name string) (err error) {
	claims := auth.Claims{Show: name, Role: auth.RolePublisher, ExpiresAt: time.Now().Add(tokenLifetime)}
	if target.publisherToken, err = e.cluster.Signer.SignToken(claims); err != nil {
		return err
	}
	guest := claims
	guest.Show, guest.Subject = name+"-guest", "Guest"
	guest.Additional = map[string]json.RawMessage{"parent": json.RawMessage(strconv.Quote(name))}
	guestToken, err := e.cluster.Signer.SignToken(guest)
	if err != nil {
		return err
	}
	target.guestURL = gateway.BuildPublishURL(e.cluster.GetGatewayURL(), guest.Show, guestToken)
	claims.Role = auth.RoleViewer
	target.viewerToken, err = e.cluster.Signer.SignToken(claims)
	target.name, target.playerURL = name, gateway.BuildPlayerURL(e.cluster.GetGatewayURL(), name, target.viewerToken)
	return err
}

func (e *environment) getClusterFilePath() string {
	return filepath.Join(e.StateDirectory, "cluster.json")
}

func (e *environment) removeClusterFile() error {
	if err := os.Remove(e.getClusterFilePath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
