package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress"
	"github.com/liverelay/liverelay/internal/egress/aac"
	"github.com/liverelay/liverelay/internal/egress/recorder"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/config"
)

// egressKeyLabel derives the keys that sign the URLs of live segments.
const egressKeyLabel = "liverelay egress segment 1"

func startEgress(n *node) (service, error) {
	settings := &n.config.Egress
	if err := aac.CheckFFmpeg(n.taskContext, settings.FFmpeg); err != nil {
		return service{}, fmt.Errorf("egress.ffmpeg: %w", err)
	}
	objects, err := n.openEgressStorage()
	if err != nil {
		return service{}, err
	}
	if err := n.joinGossip(membership.Member{}); err != nil {
		return service{}, err
	}
	manager, err := n.startCascade()
	if err != nil {
		return service{}, err
	}
	source := func(show string) (*media.Stream, func()) {
		feed := manager.AcquireForJoin(show)
		feed.ApplyLatestRoute() // The stream of a new guest must have no frame of the name's earlier publisher.
		return feed.Stream, feed.Release
	}
	catalog := recording.NewCatalog(objects)
	queueDirectory := filepath.Join(n.config.Node.StateDirectory, "egress-"+n.config.Node.Name)
	shows, err := recorder.New(recorder.Options{
		Catalog: catalog, Source: source, ListShows: n.listRecorderShows,
		FindRole: func(show string) recorder.Role {
			return egress.FindRole(n.members.GetMembers(), n.config.Node.Name, show)
		},
		FindEndTime: n.findEndTime, AnnounceRecording: n.announceRecording,
		QueueDirectory: queueDirectory, MaxQueueSize: int64(settings.MaxQueueMiB) << 20, Retention: settings.Retention,
		Registerer: n.metrics, Logger: n.logger,
	})
	if err != nil {
		return service{}, fmt.Errorf("the queue in node.state_directory: %w", err)
	}
	n.startLoop(shows.Run)

	server := egress.NewServer(n.taskContext, egress.Options{
		Client:  n.newEgressClient(),
		Catalog: catalog, Source: source, AuthorizeViewer: n.newViewerAuthorizer(), FindEndTime: n.findEndTime,
		FindLink:       n.findLink,
		IsLive:         func(show string) bool { return new(n.routes.Find(show)).IsLive(time.Now()) },
		GetSigningKeys: func() [][]byte { return n.Keyring.DeriveNodeKeys(egressKeyLabel) },
		FFmpegPath:     settings.FFmpeg, ClipDirectory: queueDirectory, MaxLiveShowCount: settings.MaxLiveShows,
		Registerer: n.metrics, Logger: n.logger,
	})
	server.RegisterHandlers(n.rpcMux)
	httpServer := server.NewHTTPServer()
	httpServer.ConnState = gateway.LimitConnections(n.config.Gateway.MaxConnections) // The queue needs descriptors too.
	if !settings.PlainHTTP {
		httpServer.TLSConfig = &tls.Config{GetCertificate: n.getHTTPSCertificate}
	}
	n.addGauge("liverelay_egress_certificate_expiry_timestamp_seconds", "Expiry of the HTTPS certificate, in Unix time.", n.gatewayCertificateExpiry)
	drain := func(ctx context.Context) error {
		n.members.UpdateSelf(func(self *membership.Member) { self.Draining = true })
		return errors.Join(shows.Drain(ctx), httpServer.Shutdown(ctx))
	}
	return service{checkReadiness: n.checkGatewayReadiness, drain: drain}, n.startHTTPServer("egress.listen", settings.Listen, httpServer)
}

func (c *Credentials) loadEgressCredentials(settings config.Egress) (err error) {
	if settings.S3URL != "" {
		if c.s3Key, err = storage.LoadS3Key(settings.S3KeyFile); err != nil {
			return fmt.Errorf("egress.s3_key_file: %w", err)
		}
	}
	if settings.PlainHTTP {
		return nil
	}
	c.certificateFiles = certificateFiles{settings.TLSCertificateFile, settings.TLSKeyFile, "egress.tls_certificate_file", "egress.tls_key_file"}
	return c.certificateFiles.loadChain(&c.gatewayCertificate)
}

func (c *Credentials) getHTTPSCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &c.gatewayCertificate.Load().Certificate, nil
}

func (n *node) openEgressStorage() (storage.Storage, error) {
	settings := &n.config.Egress
	if settings.S3URL != "" {
		return storage.OpenS3(storage.S3Options{URL: settings.S3URL, Region: settings.S3Region, Key: n.s3Key})
	}
	return storage.OpenDirectory(settings.Directory)
}

func (n *node) newEgressClient() egress.Client {
	return egress.Client{GetMembers: n.members.GetMembers, RPCClient: n.rpcClient}
}

func (n *node) listRecorderShows(yield func(recorder.Show) bool) {
	regions := n.config.Egress.Regions
	for _, entry := range n.routes.ListLive(time.Now()) {
		isForeign := len(regions) > 0 && !slices.Contains(regions, entry.Origin.Region)
		if !yield(recorder.Show{
			Name: entry.Show, Generation: entry.Generation, HasRecord: entry.Settings.Record, Parent: entry.Parent, IsForeign: isForeign,
		}) {
			return
		}
	}
}

// findEndTime includes the end of a guest's parent.
func (n *node) findEndTime(show string) (endTime time.Time) {
	for _, name := range [...]string{show, n.routes.Find(show).Parent} {
		if end, isFound := n.revocations.FindShowEnd(name); isFound && time.UnixMicro(end.Time).After(endTime) {
			endTime = time.UnixMicro(end.Time)
		}
	}
	return endTime
}

func (n *node) findLink(show string) egress.Link {
	entry := n.routes.Find(show)
	return egress.Link{Parent: entry.Parent, Generation: entry.LinkGeneration}
}

func (n *node) announceRecording(ctx context.Context, show string, description recording.Description) error {
	event, err := egress.BuildReadyEvent(show, description)
	if err != nil {
		return err
	}
	return n.registry.PostEvent(ctx, event)
}

// newViewerAuthorizer returns a function that answers as a gateway does, but refuses a publisher's token.
func (n *node) newViewerAuthorizer() func(token, show string, scope egress.Scope) (string, error) {
	playback := &gateway.PlaybackVerifier{Tokens: n.Verifier, Routes: n.routes}
	return func(token, show string, scope egress.Scope) (parent string, err error) {
		if n.checkAccessData() != nil || !n.revocations.IsCurrent() {
			return "", rpc.NewError(http.StatusServiceUnavailable, "this server cannot check tokens yet")
		}
		var verified auth.VerifiedToken
		if scope == egress.ScopeLive {
			verified, err = playback.VerifyToken(token, show, n.getWallTime())
		} else {
			verified, err = n.Verifier.VerifyPlayback(token, show, n.getWallTime(), func(string) bool { return true })
			err = gateway.ConvertTokenError(err)
		}
		if err != nil {
			return "", err
		}
		if verified.Identity.Link.IsConversation() {
			return "", rpc.NewError(http.StatusForbidden, "%v: it has role %q, expected %q", auth.ErrTokenScope, auth.RolePublisher, auth.RoleViewer)
		}
		if status := n.getAccessStatus(verified.Identity, show); status != control.StatusOK {
			return "", rpc.NewError(http.StatusForbidden, "%s", status)
		}
		return verified.Parent, nil
	}
}
