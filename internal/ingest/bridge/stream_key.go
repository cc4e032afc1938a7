package bridge

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"strconv"
	"strings"

	"github.com/liverelay/liverelay/internal/ids"
)

// accessControlPrefix starts a stream ID in the syntax of SRT's access control guidelines.
const accessControlPrefix = "#!::"

var (
	errBadStreamKey = errors.New("the stream key must be SHOW?token=JWT")
	errNotPublisher = fmt.Errorf("this server does not play shows; %w", errBadStreamKey)
)

// feedID identifies a show's main or standby encoder.
type feedID struct {
	show      string
	isStandby bool
}

// parseStreamKey accepts any path before the show. Its errors never quote the key, which may be a bare token.
func parseStreamKey(streamKey string) (feed feedID, token string, err error) {
	showPath, query, _ := strings.Cut(strings.TrimSpace(streamKey), "?")
	values, _ := url.ParseQuery(query) // Only the known parameters have to parse.
	feed.show = strings.TrimSpace(path.Base(showPath))
	token = strings.TrimSpace(values.Get("token"))
	if token == "" || ids.ValidateShowName(feed.show) != nil {
		return feedID{}, "", errBadStreamKey
	}
	if feed.isStandby, err = strconv.ParseBool(values.Get("standby")); err != nil && values.Has("standby") {
		return feedID{}, "", fmt.Errorf("%w, and its parameter standby must be true or false", errBadStreamKey)
	}
	return feed, token, nil
}

// parseStreamID returns the stream key of an SRT stream ID, which is either the key or #!::r=KEY,m=publish.
func parseStreamID(streamID string) (streamKey string, err error) {
	// Some encoders pass on the percent-encoding of their URL.
	if decoded, err := url.PathUnescape(streamID); err == nil {
		streamID = decoded
	}
	pairs, hasPrefix := strings.CutPrefix(strings.TrimSpace(streamID), accessControlPrefix)
	if !hasPrefix {
		return streamID, nil
	}
	for pair := range strings.SplitSeq(pairs, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(pair), "="); {
		case name == "r":
			streamKey = value
		case name == "m" && value != "publish":
			return "", errNotPublisher
		}
	}
	return streamKey, nil
}
