package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	deleteTimeout = 2 * time.Second
	// silentReasonTimeout is how long a reconnect waits for the DELETE at an origin that may be dead.
	silentReasonTimeout = 250 * time.Millisecond
	// refreshInterval separates two calls of RefreshToken. Their timeout doubles, so that a slow call succeeds.
	refreshInterval     = time.Second
	firstRefreshTimeout = 10 * time.Second
)

var errNetworkChanged = errors.New("the network has changed")

// Publisher runs one connection after another on real sockets. Its methods are safe for concurrent use.
type Publisher struct {
	socket atomic.Pointer[Socket]
	// networkChanges holds a signal until the goroutine of Run has seen it.
	networkChanges chan struct{}

	// The goroutine of Run owns the remaining fields, and lends knownCueIDs to one poll for cues at a time.
	options     Options
	knownCueIDs map[string]bool
}

// New returns a Publisher that has not started.
func New(options Options) *Publisher {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Listen == nil {
		options.Listen = func() (Socket, error) { return udpio.Listen(udpio.Options{}) }
	}
	p := &Publisher{options: options, networkChanges: make(chan struct{}, 1), knownCueIDs: map[string]bool{}}
	p.options.Wake = p.Wake
	return p
}

// Publish runs a new Publisher.
func Publish(ctx context.Context, options Options) error { return New(options).Run(ctx) }

// Wake makes the connection read its Sources.
func (p *Publisher) Wake() {
	if socket := p.socket.Load(); socket != nil {
		(*socket).Wake()
	}
}

// NotifyNetworkChange moves the session to a new socket. Without a session, it starts the next offer at once.
func (p *Publisher) NotifyNetworkChange() {
	select {
	case p.networkChanges <- struct{}{}:
	default:
	}
	p.Wake()
}

// Run publishes until ctx ends, and then deletes the session. Once the server has accepted an offer,
// it reconnects after every failure except a refusal that a retry cannot fix, such as a revoked token,
// and its replacement by a later host. Before that, it retries only when the server says that it is unavailable.
// When ctx ends it returns nil, unless every handshake so far has failed.
func (p *Publisher) Run(ctx context.Context) error {
	options := &p.options
	var deletions sync.WaitGroup
	defer deletions.Wait()
	var handshakeErr error
	earlier := Reconnection{admission: options.Admission, value: options.Reconnect}
	for hasPublished := false; ; {
		startTime := time.Now()
		client, err := p.runConnection(ctx, earlier.PrepareOptions(*options))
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
		needsToken := options.RefreshToken != nil && ClassifyEnd(err) == ErrTokenExpired //nolint:errorlint // It returns a sentinel.
		if errors.Is(err, errNetworkChanged) {
			retryDelay, earlier.nextDelay = 0, 0
		} else if !isRetryable && !needsToken {
			return err
		}
		p.reportRetry(err)
		options.Logger.Warn("publisher reconnects", "error", err, "delay", retryDelay)
		if needsToken {
			p.refreshToken(ctx)
			earlier.admission = "" // It belongs to the previous token.
		}
		if p.waitForRetry(ctx, retryDelay); ctx.Err() != nil {
			return handshakeErr
		}
	}
}

func (p *Publisher) reportRetry(err error) {
	if p.options.OnRetry != nil {
		p.options.OnRetry(err)
	}
}

func (p *Publisher) waitForRetry(ctx context.Context, delay time.Duration) {
	select {
	case <-ctx.Done():
	case <-p.networkChanges:
	case <-time.After(delay):
	}
}

// callOnNetwork runs call with a context that a network change cancels, because a TCP connection dies with its network.
func (p *Publisher) callOnNetwork(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		select {
		case <-p.networkChanges:
			cancel(errNetworkChanged)
		case <-ctx.Done():
		}
	})
	err := call(ctx)
	cancel(nil)
	if watcher.Wait(); err != nil && errors.Is(context.Cause(ctx), errNetworkChanged) {
		return errNetworkChanged
	}
	return err
}

// refreshToken calls Options.RefreshToken until it has another token, or ctx ends.
func (p *Publisher) refreshToken(ctx context.Context) {
	for timeout := firstRefreshTimeout; ctx.Err() == nil; p.waitForRetry(ctx, refreshInterval) {
		var token string
		err := p.callOnNetwork(ctx, func(ctx context.Context) (err error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if token, err = p.options.RefreshToken(ctx); errors.Is(ctx.Err(), context.DeadlineExceeded) {
				timeout *= 2
			}
			return err
		})
		if err == nil && token != p.options.Token {
			p.options.Token = token
			return
		}
		if ctx.Err() == nil {
			p.reportRetry(fmt.Errorf("RefreshToken: %w", cmp.Or(err, errors.New("it returned the expired token"))))
		}
	}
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
