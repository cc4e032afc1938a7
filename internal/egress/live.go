package egress

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress/cache"
	"github.com/liverelay/liverelay/internal/egress/live"
	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/sample"
)

const (
	// answerLifetime is how long a server repeats the primary's playlist or thumbnail. It adds to their age.
	answerLifetime  = 100 * time.Millisecond
	answerCacheSize = 32 << 20
	// segmentLifetime covers the requests of the players at the live edge.
	segmentLifetime  = 6 * time.Second
	segmentCacheSize = 128 << 20

	liveSegmentFormat = "%d-%d.m4s"
	signatureSize     = 16
)

// liveCaches make the primary's work independent of the number of viewers.
type liveCaches struct {
	fetchedVariants                                  *cache.Cache[showRequest, variantsResponse]
	fetchedThumbnails                                *cache.Cache[showRequest, thumbnailResponse]
	fetchedPlaylists, fetchedSegments, builtSegments *cache.Cache[showRequest, []byte]
}

func newLiveCaches() liveCaches {
	return liveCaches{
		fetchedVariants:   cache.New[showRequest](answerCacheSize, answerLifetime, func(variantsResponse) int { return 0 }),
		fetchedThumbnails: cache.New[showRequest](answerCacheSize, answerLifetime, func(r thumbnailResponse) int { return cap(r.JPEG) }),
		fetchedPlaylists:  cache.NewForBytes[showRequest](answerCacheSize, answerLifetime),
		fetchedSegments:   cache.NewForBytes[showRequest](segmentCacheSize, segmentLifetime),
		builtSegments:     cache.NewForBytes[showRequest](segmentCacheSize, segmentLifetime),
	}
}

func fetchCached[Response any](
	ctx context.Context, client Client, answers *cache.Cache[showRequest, Response], path string, request showRequest,
) (Response, error) {
	return answers.Get(ctx, request, func(ctx context.Context) (Response, error) { return callPrimary[Response](ctx, client, path, request) })
}

func (s *Server) serveThumbnail(writer http.ResponseWriter, request *http.Request, call showRequest) error {
	width, err := parseWidth(request.URL.Query().Get("width"))
	if err != nil {
		return err
	}
	call.Width = width
	picture, err := fetchCached(request.Context(), s.options.Client, s.fetchedThumbnails, thumbnailPath, call)
	if err == nil {
		writer.Header().Set("Liverelay-Capture-Time", sample.ConvertToTime(picture.CaptureTime).Format(time.RFC3339Nano))
		writeBody(writer, "image/jpeg", picture.JPEG)
	}
	return err
}

func (s *Server) buildThumbnail(ctx context.Context, liveKey string, request showRequest) (response thumbnailResponse, err error) {
	response.JPEG, response.CaptureTime, err = s.thumbnails.GetJPEG(ctx, liveKey, request.Width)
	return response, err
}

func (s *Server) serveLiveVariants(writer http.ResponseWriter, request *http.Request, call showRequest) error {
	response, err := fetchCached(request.Context(), s.options.Client, s.fetchedVariants, variantsPath, call)
	if err != nil {
		return err
	}
	return writeVariants(writer, response.Variants, addJoinParameter(request, copyQuery(request, "token"), response.JoinNumber))
}

func writeVariants(writer http.ResponseWriter, variants []packager.Variant, query string) error {
	playlist, err := packager.BuildMultivariantPlaylist(variants, query)
	if err == nil {
		writeBody(writer, playlistType, playlist)
	}
	return err
}

func (s *Server) listLiveVariants(ctx context.Context, liveKey string, _ showRequest) (variantsResponse, error) {
	session, err := s.hub.OpenSession(ctx, liveKey)
	if err != nil {
		return variantsResponse{}, err
	}
	return variantsResponse{Variants: session.ListVariants(), JoinNumber: session.FindJoinNumber()}, nil
}

func (s *Server) serveLivePlaylist(writer http.ResponseWriter, request *http.Request, call showRequest) error {
	track, err := parsePlaylistName(request)
	if err != nil {
		return err
	}
	joinNumber, err := parseJoinNumber(request)
	if err != nil {
		return err
	}
	call.Track = track
	playlist, err := fetchCached(request.Context(), s.options.Client, s.fetchedPlaylists, playlistPath, call)
	if err == nil {
		writeBody(writer, playlistType, markIndependentSegments(playlist, joinNumber))
	}
	return err
}

// buildLivePlaylist gives all viewers the same URIs, so that a CDN holds each segment once. Only a playlist reveals
// them. The signature is in the path, because a CDN may leave the query out of its key.
func (s *Server) buildLivePlaylist(ctx context.Context, liveKey string, request showRequest) ([]byte, error) {
	session, err := s.hub.OpenSession(ctx, liveKey)
	if err != nil {
		return nil, err
	}
	playlist, key := session.BuildPlaylist(request.Track), s.options.GetSigningKeys()[0]
	for index, item := range playlist.Items {
		name := fmt.Sprintf(liveSegmentFormat, request.Track, item.StartTime/live.SegmentDuration)
		playlist.Items[index].URI = "segments/" + signSegment(key, liveKey, name) + "/" + name
	}
	return playlist.Marshal("")
}

func signSegment(key []byte, liveKey, name string) string {
	digest := hmac.New(sha256.New, key)
	digest.Write([]byte(liveKey + "/" + name))
	return fmt.Sprintf("%x", digest.Sum(nil)[:signatureSize])
}

func (s *Server) serveLiveSegment(writer http.ResponseWriter, request *http.Request, show string) error {
	name, isIndependent := strings.CutPrefix(request.PathValue("segment"), independentPrefix)
	fetched := showRequest{Show: show, IsIndependent: isIndependent, Link: s.options.FindLink(show)}
	isSigned := slices.ContainsFunc(s.options.GetSigningKeys(), func(key []byte) bool {
		return hmac.Equal([]byte(signSegment(key, formatLiveKey(show, fetched.Link), name)), []byte(request.PathValue("signature")))
	})
	if _, err := fmt.Sscanf(name, liveSegmentFormat, &fetched.Track, &fetched.Number); err != nil || !isSigned {
		return rpc.NewError(http.StatusForbidden, "the segment's URL is not from a playlist")
	}
	segment, err := fetchCached(request.Context(), s.options.Client, s.fetchedSegments, segmentPath, fetched)
	if err == nil {
		writer.Header().Set("Cache-Control", fmt.Sprintf("public, max-age=%d, immutable", live.RetainedCount*live.SegmentDuration/sample.Second))
		writeBody(writer, mp4Type, segment)
	}
	return err
}

func (s *Server) buildLiveSegment(ctx context.Context, liveKey string, request showRequest) ([]byte, error) {
	return s.builtSegments.Get(ctx, request, func(ctx context.Context) ([]byte, error) {
		segment, read, err := s.hub.FindSegment(liveKey, request.Track, request.Number)
		if err != nil {
			return nil, err
		}
		segment.IsIndependent = segment.IsIndependent || request.IsIndependent
		return packager.BuildSegment(ctx, s.encoder, read, segment)
	})
}

// serveInitialization reveals nothing: its answer follows from the URL alone.
func serveInitialization(writer http.ResponseWriter, request *http.Request, _ string) error {
	format := sample.Format(strings.TrimSuffix(request.PathValue("format"), ".mp4"))
	if format == packager.AudioInitializationName {
		format = ""
	}
	segment, err := packager.BuildInitialization(format)
	if err != nil {
		return rpc.NewError(http.StatusNotFound, "%v", err)
	}
	writer.Header().Set("Cache-Control", "public, max-age=86400, immutable")
	writeBody(writer, mp4Type, segment)
	return nil
}
