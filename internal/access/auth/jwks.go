package auth

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	jwksRefreshInterval  = 5 * time.Minute // Bounds the time for which a withdrawn key stays valid.
	jwksMinInterval      = 5 * time.Second // 1,500 relays send the issuer at most 300 requests/s.
	jwksTimeout          = 10 * time.Second
	maxJWKSSize          = 1 << 20
	maxMissingKeyCount   = 4096
	maxJWKSRedirectCount = 10
	// missingKeyTimeout is how long an unknown key may still appear, although the issuer's responses lack it.
	// A CDN ignores a request to revalidate, and often does not say how long it keeps a response.
	missingKeyTimeout = 30 * time.Second
	// maxCacheLifetime caps what a response's Cache-Control adds to missingKeyTimeout.
	maxCacheLifetime = time.Hour
)

// jwksCache holds the keys of a remote JWK Set. Lookups come from relay shards, so they only
// signal the fetch goroutine; keyfunc's client fetches on the caller's goroutine instead.
type jwksCache struct {
	url            string
	logger         *slog.Logger
	limiter        *rate.Limiter
	keys           atomic.Pointer[map[string][]crypto.PublicKey]
	refreshRequest chan struct{}

	mutex sync.Mutex
	// completeTime is the time before which every published key is in keys.
	completeTime time.Time
	missingKeys  map[[16]byte]time.Time // Hash of a key ID to the time of its first miss.
}

func newJWKSCache(url string, logger *slog.Logger) *jwksCache {
	cache := &jwksCache{
		url:            url,
		logger:         logger,
		limiter:        rate.NewLimiter(rate.Every(jwksMinInterval), 2),
		refreshRequest: make(chan struct{}, 1),
		missingKeys:    map[[16]byte]time.Time{},
	}
	cache.keys.Store(&map[string][]crypto.PublicKey{})
	return cache
}

// getKeys returns nil for a nil cache. Each fetch gives another pointer.
func (c *jwksCache) getKeys() *map[string][]crypto.PublicKey {
	if c == nil {
		return nil
	}
	return c.keys.Load()
}

func (c *jwksCache) requestRefresh() {
	select {
	case c.refreshRequest <- struct{}{}:
	default:
	}
}

// requestKey schedules a fetch. It returns false once a fetch has succeeded without keyID, so long
// after the first request for it that no cache can have served an older set. keyID may be any name of the missing key.
// searchedKeys is the result of getKeys before the failed lookup.
func (c *jwksCache) requestKey(keyID string, searchedKeys *map[string][]crypto.PublicKey) (isPending bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestRefresh()
	hash := HashClaim(keyID)
	firstMiss, ok := c.missingKeys[hash]
	if !ok {
		if len(c.missingKeys) >= maxMissingKeyCount {
			clear(c.missingKeys)
		}
		firstMiss = time.Now()
		c.missingKeys[hash] = firstMiss
	}
	return c.keys.Load() != searchedKeys || c.completeTime.Before(firstMiss)
}

func (c *jwksCache) run(ctx context.Context, onLoad func()) {
	for c.limiter.Wait(ctx) == nil {
		startTime := time.Now()
		keys, cacheLifetime, err := FetchJWKS(ctx, c.url)
		if err != nil {
			if ctx.Err() == nil {
				c.logger.Warn("JWKS fetch failed; cached keys stay in use", "error", err)
			}
			continue
		}
		c.mutex.Lock()
		c.keys.Store(&keys)
		// A key ID, or the absence of one, gets retries again at a later rotation.
		maps.DeleteFunc(c.missingKeys, func(_ [16]byte, firstMiss time.Time) bool {
			return c.completeTime.Sub(firstMiss) > jwksRefreshInterval
		})
		c.completeTime = startTime.Add(-missingKeyTimeout - cacheLifetime)
		c.mutex.Unlock()
		onLoad()
		select {
		case <-ctx.Done():
		case <-c.refreshRequest:
		case <-time.After(jwksRefreshInterval):
		}
	}
}

// IsAuthenticatedURL reports whether no other host can alter the response from target.
func IsAuthenticatedURL(target *url.URL) bool {
	return target.Host != "" &&
		(target.Scheme == "https" || target.Scheme == "http" && IsLoopbackHost(target.Hostname()))
}

// IsLoopbackHost reports whether host is localhost or a loopback IP address.
func IsLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func checkJWKSRedirect(request *http.Request, previous []*http.Request) error {
	request.Close = true // http.Client does not copy it from the first request.
	leavesHTTPS := previous[len(previous)-1].URL.Scheme == "https" && request.URL.Scheme != "https"
	if leavesHTTPS || !IsAuthenticatedURL(request.URL) {
		return fmt.Errorf("JWKS redirect has the scheme %q, expected https", request.URL.Scheme)
	}
	if len(previous) > maxJWKSRedirectCount {
		return fmt.Errorf("JWKS request exceeds the limit of %d redirects", maxJWKSRedirectCount)
	}
	return nil
}

// FetchJWKS returns the supported signature keys of the JWK Set at jwksURL by key ID, and how long an HTTP
// cache may have kept the set. A set without such a key is an error.
func FetchJWKS(
	ctx context.Context,
	jwksURL string,
) (_ map[string][]crypto.PublicKey, cacheLifetime time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(ctx, jwksTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, jwksURL, nil)
	if err != nil {
		return nil, 0, err
	}
	request.Header.Set("Cache-Control", "no-cache") // RFC 9111, section 5.2.1.4: revalidate.
	// A kept connection may have died without notice, and a timeout would not close it.
	request.Close = true
	client := *http.DefaultClient
	client.CheckRedirect = checkJWKSRedirect
	response, err := client.Do(request)
	if err != nil {
		// The *url.Error has the URL's query, which can be a credential.
		return nil, 0, fmt.Errorf("JWKS request: %w", errors.Unwrap(err))
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, 0, fmt.Errorf("JWKS request returned status %d", response.StatusCode)
	}
	keys, err := decodeJWKS(response.Body)
	return keys, parseCacheLifetime(response.Header), err
}

var maxAgePattern = regexp.MustCompile(`(?i)(?:max-age|s-maxage)="?(\d{1,9})`)

func parseCacheLifetime(header http.Header) (lifetime time.Duration) {
	for _, match := range maxAgePattern.FindAllStringSubmatch(strings.Join(header.Values("Cache-Control"), ","), -1) {
		seconds, _ := strconv.Atoi(match[1]) // The pattern admits only numbers that fit.
		lifetime = max(lifetime, time.Duration(seconds)*time.Second)
	}
	return min(lifetime, maxCacheLifetime)
}
