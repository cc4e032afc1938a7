package egress

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress/live"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/media"
)

// A parent's token gets only what a show has sent as that parent's guest, whatever its name is used for before and after.

// Link is a show's latest use as a guest. It is zero for a show of its own.
type Link struct {
	Parent string
	// Generation is the first one with that parent.
	Generation media.Generation
}

type parentKey struct{}

// getTokenParent returns the show claim of the request's token if that is not the request's show, or "".
func getTokenParent(request *http.Request) string {
	parent, _ := request.Context().Value(parentKey{}).(string)
	return parent
}

func setTokenParent(request *http.Request, parent string) *http.Request {
	if parent == "" {
		return request
	}
	return request.WithContext(context.WithValue(request.Context(), parentKey{}, parent))
}

// linkSeparator is in no show name.
const linkSeparator = "@"

// formatLiveKey names the live segments and thumbnails of show. Each link starts them anew.
func formatLiveKey(show string, link Link) string {
	if link.Parent == "" {
		return show
	}
	return fmt.Sprint(show, linkSeparator, link.Generation)
}

func parseLiveKey(key string) (show string) {
	show, _, _ = strings.Cut(key, linkSeparator)
	return show
}

// handleLiveCall passes the show's live key to handle. The link must last until the result is complete.
func handleLiveCall[Response any](
	s *Server, mux *http.ServeMux, path string, handle func(ctx context.Context, key string, request showRequest) (Response, error),
) {
	handleCall(s, mux, path, func(ctx context.Context, request showRequest) (none Response, _ error) {
		link := s.options.FindLink(request.Show)
		if request.Link != (Link{}) && request.Link != link {
			return none, live.ErrNotLive
		}
		response, err := handle(ctx, formatLiveKey(request.Show, link), request)
		if link.Parent != "" && s.options.FindLink(request.Show) != link {
			return none, live.ErrNotLive
		}
		return response, err
	})
}

// liveHandler gets the request for the show's primary.
type liveHandler func(writer http.ResponseWriter, request *http.Request, call showRequest) error

// requireLiveToken binds a request with a parent's token to the link by which it is authorized.
func (s *Server) requireLiveToken(next liveHandler) handler {
	return s.requireToken(ScopeLive, func(writer http.ResponseWriter, request *http.Request, show string) error {
		call := showRequest{Show: show}
		if parent := getTokenParent(request); parent != "" {
			if call.Link = s.options.FindLink(show); call.Link.Parent != parent {
				return live.ErrNotLive
			}
		}
		return next(writer, request, call)
	})
}

func newParentError(parent, show string) error {
	return rpc.NewError(http.StatusForbidden, "token does not grant this access: it has show %q, and %q has no such recording as its guest", parent, show)
}

// findPermittedRecording returns the recording that the request's path names.
func (s *Server) findPermittedRecording(ctx context.Context, request *http.Request, show string) (*recording.Recording, error) {
	found, err := s.options.Catalog.FindRecording(ctx, show, request.PathValue("id"))
	if parent := getTokenParent(request); parent != "" && (isNotFound(err) || err == nil && found.Parent != parent) {
		return nil, newParentError(parent, show)
	}
	return found, err
}

// filterRecordings leaves a parent's token the recordings of its guest.
func (s *Server) filterRecordings(request *http.Request, show string, list *RecordingList) error {
	parent := getTokenParent(request)
	if parent == "" {
		return nil
	}
	list.Recordings = slices.DeleteFunc(list.Recordings, func(summary recording.Summary) bool { return summary.Parent != parent })
	if len(list.Recordings) == 0 && s.options.FindLink(show).Parent != parent {
		return newParentError(parent, show)
	}
	return nil
}

// describeGuests returns the recordings of the guests of parent.
func (s *Server) describeGuests(ctx context.Context, parent *recording.Recording) ([]recording.GuestDescription, error) {
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	guests, err := s.options.Catalog.ListGuestRecordings(ctx, parent)
	var descriptions []recording.GuestDescription
	for _, guest := range guests {
		descriptions = append(descriptions, guest.DescribeAsGuest())
	}
	return descriptions, err
}
