package client

import (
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
)

// refreshToken calls the app after delay, until it returns a token other than expired.
func (v *Viewer) refreshToken(ctx context.Context, expired string, delay time.Duration) {
	for ; ; delay = refreshInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		token, err := v.options.RefreshToken(ctx)
		if err == nil && token == expired {
			err = errors.New("it returned the expired token")
		}
		if err == nil {
			v.postTask(func(now time.Time) {
				v.token = token
				v.tokenTime = now
				v.engine.SetToken(token)
			})
			return
		}
		v.postTask(func(time.Time) { v.reportRefreshFailure("RefreshToken", err) })
	}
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
