package client

import (
	"context"
	"sync/atomic"
)

// sharedSource holds a token or a bootstrap document for a show's player and those of its guests, so that the app gets
// one call at a time, and none for a value that it has already replaced.
type sharedSource struct {
	// fetch is the app's callback, or nil.
	fetch func(context.Context) (string, error)
	// turn is full during a call of fetch.
	turn   chan struct{}
	latest atomic.Pointer[string]
}

func newSharedSource(initial string, fetch func(context.Context) (string, error)) *sharedSource {
	s := &sharedSource{fetch: fetch, turn: make(chan struct{}, 1)}
	s.latest.Store(&initial)
	return s
}

// newUser returns the latest value, and a function that replaces that user's value. The function is nil if fetch is.
func (s *sharedSource) newUser() (value string, refresh func(context.Context) (string, error)) {
	known := s.latest.Load()
	if s.fetch == nil {
		return *known, nil
	}
	return *known, func(ctx context.Context) (string, error) {
		select {
		case s.turn <- struct{}{}:
			defer func() { <-s.turn }()
		case <-ctx.Done():
			return "", ctx.Err()
		}
		if s.latest.Load() == known {
			fetched, err := s.fetch(ctx)
			if err != nil {
				return "", err
			}
			s.latest.Store(&fetched)
		}
		known = s.latest.Load()
		return *known, nil
	}
}

// convertResult adapts a function that returns a token or a document, or nil.
func convertResult[To, From string | []byte](fetch func(context.Context) (From, error)) func(context.Context) (To, error) {
	if fetch == nil {
		return nil
	}
	return func(ctx context.Context) (To, error) {
		value, err := fetch(ctx)
		return To(value), err
	}
}
