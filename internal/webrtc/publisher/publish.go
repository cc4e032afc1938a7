package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	deleteTimeout = 2 * time.Second
	// silentReasonTimeout is how long a reconnect waits for the DELETE at an origin that may be dead.
	silentReasonTimeout = 250 * time.Millisecond
)

// Publish publishes until ctx ends, and then deletes the session. Once the server has accepted an offer,
// it reconnects after every failure except a refusal that a retry cannot fix, such as a revoked token,
// and its replacement by a later host. Before that, it retries only when the server says that it is unavailable.
// When ctx ends it returns nil, unless every handshake so far has failed.
func Publish(ctx context.Context, options Options) error {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	var deletions sync.WaitGroup
	defer deletions.Wait()
	var handshakeErr error
	var earlier Reconnection
	for hasPublished := false; ; {
		startTime := time.Now()
		client, err := runConnection(ctx, earlier.PrepareOptions(options))
		duration := time.Since(startTime)
		if client != nil {
			hasPublished = hasPublished || len(client.layers.layers) > 0
			isClosedByOrigin := errors.Is(err, peer.ErrClosedByRemote)
			earlier.RecordSession(client, duration, !isClosedByOrigin)
			deletion := make(chan error, 1)
			deletions.Go(func() { deletion <- deleteSession(ctx, client, options.Logger) })
			// With the reconnect parameter, the gateway asks a silent origin for the reason.
			if isClosedByOrigin || earlier.value == "" {
				err = cmp.Or(waitForEndReason(deletion, err), err)
			}
		}
		if hasPublished {
			handshakeErr = nil
		} else if client != nil && ctx.Err() == nil {
			handshakeErr = fmt.Errorf("no handshake with an origin succeeded: %w", err)
		}
		if ctx.Err() != nil {
			return handshakeErr
		}
		retryDelay, isRetryable := earlier.PlanRetry(err)
		if !isRetryable {
			return err
		}
		options.Logger.Warn("publisher reconnects", "error", err, "delay", retryDelay)
		select {
		case <-ctx.Done():
			return handshakeErr
		case <-time.After(retryDelay):
		}
	}
}

// runConnection returns the closed Client, or nil if signaling failed.
func runConnection(ctx context.Context, options Options) (*Client, error) {
	conn, err := udpio.Listen(udpio.Options{})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	options.Wake = conn.Wake
	client, err := Connect(ctx, options)
	if err != nil {
		return nil, err
	}
	options.Logger.Info("WHIP session created", "origin", client.session.PeerConfig.RemoteCandidates[0].Remote, "region", client.session.Region)
	if options.OnAccepted != nil {
		options.OnAccepted()
	}
	var renewal sync.WaitGroup
	defer renewal.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewal.Go(func() { keepAdmissionValid(ctx, client.session, options.listURLs(), options.Logger) })
	err = udpio.Drive(ctx, conn, client)
	client.Close(time.Now(), conn)
	conn.Flush()
	return client, err
}

// waitForEndReason returns the DELETE's status 410, with which a server forbids a reconnect, or nil. The
// wait must precede the next connection, because that one would itself replace the session.
func waitForEndReason(deletion <-chan error, connectionErr error) error {
	timeout := silentReasonTimeout
	if errors.Is(connectionErr, peer.ErrClosedByRemote) {
		timeout = deleteTimeout
	}
	select {
	case err := <-deletion:
		if refusal, ok := errors.AsType[*signaling.StatusError](err); ok && refusal.Status == http.StatusGone {
			return refusal
		}
	case <-time.After(timeout):
	}
	return nil
}

// deleteSession does not retry: the session may have died with its origin, and otherwise expires.
func deleteSession(ctx context.Context, client *Client, logger *slog.Logger) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), deleteTimeout)
	defer cancel()
	err := client.Delete(ctx)
	if err != nil {
		logger.Debug("WHIP DELETE failed", "error", err)
	}
	return err
}
