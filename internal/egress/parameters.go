package egress

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	minWidth = 16
	maxWidth = 4096
)

// validateQuery refuses what URL.Query would drop, because a clip without its bound is the whole recording.
func validateQuery(request *http.Request) error {
	if _, err := url.ParseQuery(request.URL.RawQuery); err != nil {
		return rpc.NewError(http.StatusBadRequest, "the query is malformed: %v", err)
	}
	return nil
}

// parseWidth returns 0 for an empty text.
func parseWidth(text string) (int, error) {
	width, _ := strconv.Atoi(text)
	if text != "" && (width < minWidth || width > maxWidth) {
		return 0, rpc.NewError(http.StatusBadRequest, "width is %.32q, expected a number from %d to %d", text, minWidth, maxWidth)
	}
	return width, nil
}

func isValidTrack(number int) bool { return number >= 0 && number <= int(media.LastVideoTrack) }

// parsePlaylistName returns the track of a variant's playlist.
func parsePlaylistName(request *http.Request) (media.Track, error) {
	text, hasExtension := strings.CutSuffix(request.PathValue("playlist"), ".m3u8")
	number, err := strconv.Atoi(text)
	if err != nil || !hasExtension || !isValidTrack(number) {
		return 0, rpc.NewError(http.StatusNotFound, "%.64q does not exist; start with index.m3u8", request.PathValue("playlist"))
	}
	return media.Track(number), nil
}

// copyQuery returns the request's parameters of those names, for the URIs of a playlist. A token that came in a header
// is not copied, because URLs are logged.
func copyQuery(request *http.Request, names ...string) string {
	source, copied := request.URL.Query(), url.Values{}
	for _, name := range names {
		if value := source.Get(name); value != "" {
			copied.Set(name, value)
		}
	}
	if len(copied) == 0 {
		return ""
	}
	return "?" + copied.Encode()
}
