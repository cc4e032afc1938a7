package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const maxRevocationSeconds = 10 * 365 * 24 * 60 * 60

type revocationRequest struct {
	Token      string `json:"token"`
	TokenID    string `json:"token_id"`
	Subject    string `json:"subject"`
	TTLSeconds *int64 `json:"ttl_seconds"`
}

func (r *Region) createRevocation(request *http.Request) (any, error) {
	var body revocationRequest
	if err := decodeBody(request, &body); err != nil {
		return nil, err
	}
	ttlSeconds := *cmp.Or(body.TTLSeconds, new(int64(revocation.DefaultLifetime.Seconds())))
	if ttlSeconds < 1 || ttlSeconds > maxRevocationSeconds {
		return nil, rpc.NewError(http.StatusBadRequest, "ttl_seconds is %d, expected 1 to %d", ttlSeconds, maxRevocationSeconds)
	}
	now, err := r.readRegionTime(request.Context())
	if err != nil {
		return nil, err
	}
	var entries []revocation.Entry
	addEntry := func(kind revocation.Kind, hash [16]byte) {
		entries = append(entries, revocation.NewEntry(kind, hash, now, time.Duration(ttlSeconds)*time.Second))
	}
	if body.Token != "" {
		identity, expiry, err := auth.ParseCredential(body.Token)
		if err != nil {
			return nil, rpc.NewError(http.StatusBadRequest, "%v", err)
		}
		addEntry(revocation.KindToken, identity.TokenIDHash)
		if body.TTLSeconds == nil {
			entries[0].Expiry = max(entries[0].Expiry, expiry.Unix())
		}
	}
	if body.TokenID != "" {
		addEntry(revocation.KindToken, auth.HashClaim(body.TokenID))
	}
	if body.Subject != "" {
		addEntry(revocation.KindSubject, auth.HashClaim(body.Subject))
	}
	if len(entries) != 1 {
		return nil, rpc.NewError(http.StatusBadRequest, "expected exactly one of token, token_id and subject")
	}
	return nil, r.storeRevocation(request.Context(), entries[0])
}

// revokeSession revokes the session's token, because a client whose session only closes rejoins at once.
func (r *Region) revokeSession(request *http.Request) (any, error) {
	id := request.PathValue("id")
	list := r.fetchSessions(request.Context(), sessionFilter{ID: id, Limit: 1})
	if len(list.Sessions) == 0 {
		return nil, list.newNotFoundError("session", id)
	}
	hash, err := hex.DecodeString(list.Sessions[0].TokenIDHash)
	if err != nil || len(hash) != 16 {
		return nil, rpc.NewError(http.StatusConflict, "session %s has kind %q and no token to revoke", id, list.Sessions[0].Kind)
	}
	now, err := r.readRegionTime(request.Context())
	if err != nil {
		return nil, err
	}
	entry := revocation.NewEntry(revocation.KindToken, [16]byte(hash), now, revocation.DefaultLifetime)
	return nil, r.storeRevocation(request.Context(), entry)
}

func (r *Region) storeRevocation(ctx context.Context, entry revocation.Entry) error {
	switch err := r.Revoke(ctx, entry); {
	case err == nil:
		return nil
	case errors.Is(err, revocation.ErrFull):
		return rpc.NewError(http.StatusTooManyRequests, "%v", err)
	default:
		return markOutcomeUnknown(err)
	}
}
