package auth

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"golang.org/x/time/rate"
)

const (
	jwksRefreshInterval = 5 * time.Minute // Bounds the time for which a withdrawn key stays valid.
	jwksMinInterval     = 5 * time.Second // 1,500 relays send the issuer at most 300 requests/s.
	jwksTimeout         = 10 * time.Second
	maxJWKSSize         = 1 << 20
	maxMissingKeyCount  = 4096
)

// jwksCache holds the keys of a remote JWK Set. Lookups come from relay shards, so they only
// signal the fetch goroutine; keyfunc's client fetches on the caller's goroutine instead.
type jwksCache struct {
	url            string
	logger         *slog.Logger
	limiter        *rate.Limiter
	keys           atomic.Pointer[map[string]crypto.PublicKey]
	refreshRequest chan struct{}

	mutex             sync.Mutex
	startedFetchCount uint64
	lastSuccess       uint64              // Number of the last successful fetch.
	missingKeys       map[[16]byte]uint64 // Hash of a key ID to startedFetchCount at its first miss.
}

func newJWKSCache(url string, logger *slog.Logger) *jwksCache {
	cache := &jwksCache{
		url:            url,
		logger:         logger,
		limiter:        rate.NewLimiter(rate.Every(jwksMinInterval), 2),
		refreshRequest: make(chan struct{}, 1),
		missingKeys:    map[[16]byte]uint64{},
	}
	cache.keys.Store(&map[string]crypto.PublicKey{})
	return cache
}

// requestKey schedules a fetch. It returns false once a fetch that started after the first
// request for keyID has succeeded without that key.
func (c *jwksCache) requestKey(keyID string) (isPending bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	select {
	case c.refreshRequest <- struct{}{}:
	default:
	}
	hash := HashClaim(keyID)
	firstMiss, ok := c.missingKeys[hash]
	if !ok {
		if len(c.missingKeys) >= maxMissingKeyCount {
			clear(c.missingKeys)
		}
		firstMiss = c.startedFetchCount
		c.missingKeys[hash] = firstMiss
	}
	_, arrivedAfterLookup := (*c.keys.Load())[keyID]
	return arrivedAfterLookup || c.lastSuccess <= firstMiss
}

func (c *jwksCache) run(ctx context.Context) {
	for c.limiter.Wait(ctx) == nil {
		c.mutex.Lock()
		c.startedFetchCount++
		c.mutex.Unlock()
		keys, err := FetchJWKS(ctx, c.url)
		if err != nil {
			if ctx.Err() == nil {
				c.logger.Warn("JWKS fetch failed; cached keys stay in use", "error", err)
			}
			continue
		}
		c.mutex.Lock()
		c.keys.Store(&keys)
		c.lastSuccess = c.startedFetchCount
		c.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-c.refreshRequest:
		case <-time.After(jwksRefreshInterval):
		}
	}
}

// FetchJWKS returns the supported signature keys of the JWK Set at url, by key ID.
func FetchJWKS(ctx context.Context, url string) (map[string]crypto.PublicKey, error) {
	ctx, cancel := context.WithTimeout(ctx, jwksTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("JWKS request returned status %d", response.StatusCode)
	}
	var set jwkset.JWKSMarshal
	if err := json.NewDecoder(io.LimitReader(response.Body, maxJWKSSize)).Decode(&set); err != nil {
		return nil, fmt.Errorf("decode JWKS (limit %d bytes): %w", maxJWKSSize, err)
	}
	if set.Keys == nil {
		return nil, errors.New(`JWKS response has no "keys" member`)
	}
	keys := map[string]crypto.PublicKey{}
	for index, entry := range set.Keys {
		// RFC 7517, section 5: keys that are not understood are ignored.
		key, err := jwkset.NewJWKFromMarshal(entry, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{SkipAll: true})
		if err != nil || entry.USE == jwkset.UseEnc {
			continue
		}
		if _, err := getSigningMethod(key.Key()); err != nil {
			continue
		}
		if entry.KID == "" {
			entry.KID = fmt.Sprintf("unnamed-%d", index)
		}
		keys[entry.KID] = key.Key()
	}
	return keys, nil
}
