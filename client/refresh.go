package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

const (
	// refreshInterval separates two calls of RefreshToken, or of RefreshBootstrap.
	refreshInterval = time.Second
	// bootstrapRefreshTimeout allows for a few HTTPS exchanges on a slow link.
	bootstrapRefreshTimeout = 10 * time.Second
	// firstTokenRefreshTimeout ends a call of RefreshToken that hangs. It doubles each time, so that a slow call succeeds.
	firstTokenRefreshTimeout = 10 * time.Second
)

// tokenRefresh schedules the calls of RefreshToken, one at a time.
type tokenRefresh struct {
	// isNeeded is set while the present engine waits for a token.
	isNeeded bool
	// cancel is nil unless a call is running.
	cancel       context.CancelFunc
	nextCallTime time.Time
	// timeout is 0 until a call has timed out.
	timeout time.Duration
}

func (r *tokenRefresh) cancelCall() {
	if r.cancel != nil {
		r.cancel()
	}
}

// pollTokenRefresh calls the app if that is due, and otherwise returns when it will be.
func (v *Viewer) pollTokenRefresh(ctx context.Context, now time.Time) time.Time {
	refresh := &v.tokenRefresh
	if !refresh.isNeeded || refresh.cancel != nil || v.isEngineObsolete() {
		return time.Time{}
	}
	if now.Before(refresh.nextCallTime) {
		return refresh.nextCallTime
	}
	timeout := cmp.Or(refresh.timeout, firstTokenRefreshTimeout)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	refresh.cancel, refresh.nextCallTime = cancel, now.Add(refreshInterval)
	v.goroutines.Go(func() {
		defer cancel()
		token, err := v.options.RefreshToken(ctx)
		endTime, contextErr := time.Now(), ctx.Err()
		v.postTask(func(time.Time) {
			refresh.cancel = nil
			if errors.Is(contextErr, context.Canceled) && err != nil {
				return
			}
			refresh.nextCallTime = endTime.Add(refreshInterval)
			if errors.Is(contextErr, context.DeadlineExceeded) {
				refresh.timeout = 2 * timeout
			}
			if err == nil {
				err = v.applyToken(token)
			}
			if err != nil {
				v.reportRefreshFailure("RefreshToken", err)
			}
		})
	})
	return time.Time{}
}

func (v *Viewer) applyToken(token string) error {
	if token == v.token {
		return errors.New("it returned the expired token")
	}
	v.token, v.tokenRefresh.isNeeded = token, false
	v.engine.SetToken(token)
	return nil
}

// startBootstrapRefresh calls the app, unless a call is running or has just ended. Each untrusted certificate
// asks again.
func (v *Viewer) startBootstrapRefresh(ctx context.Context, now time.Time) {
	if v.options.RefreshBootstrap == nil || now.Before(v.nextBootstrapTime) {
		return
	}
	v.nextBootstrapTime = now.Add(bootstrapRefreshTimeout + refreshInterval)
	v.goroutines.Go(func() {
		callCtx, cancel := context.WithTimeout(ctx, bootstrapRefreshTimeout)
		defer cancel()
		document, err := v.options.RefreshBootstrap(callCtx)
		v.postTask(func(now time.Time) {
			v.nextBootstrapTime = now.Add(refreshInterval)
			if err == nil {
				err = v.applyBootstrap(ctx, now, document)
			}
			if err != nil {
				v.reportRefreshFailure("RefreshBootstrap", err)
			}
		})
	})
}

// applyBootstrap replaces the root keys with those of document, and adds its entries.
func (v *Viewer) applyBootstrap(ctx context.Context, now time.Time, document []byte) error {
	bootstrap, err := control.ParseBootstrap(document)
	if err != nil {
		return err
	}
	trust, err := viewer.NewTrust(bootstrap.RootKeys)
	if err != nil {
		return err
	}
	if err := v.entries.addRegions(bootstrap.Regions); err != nil {
		return err
	}
	v.engine.SetRegions(v.entries.listAddresses())
	v.trust = trust
	v.engine.SetTrust(now, trust)
	v.startLookups(ctx)
	return nil
}

func (v *Viewer) reportRefreshFailure(callback string, err error) {
	v.emitEvent(Event{Kind: EventRefreshFailure, Reason: fmt.Sprintf("%s: %v", callback, err)})
}
