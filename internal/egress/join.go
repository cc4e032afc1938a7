package egress

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// Chromium's built-in player starts three segments before a live playlist's end, and can fail if that segment has no
// keyframe. So its playlists name an independent copy of each segment at which it may start.
const (
	// joinParameter is the number of the last such segment. It is in the playlist's URL, so that a segment keeps its
	// URI when the player reloads the playlist (RFC 8216, section 6.2.1).
	joinParameter = "join"
	// independentPrefix precedes the file name of a copy, which has the signature of the original.
	independentPrefix = "independent-"
)

// addJoinParameter extends query, which is empty or starts with '?', if a media element has sent request. Other
// players find a keyframe themselves, and would only decode the lead-in in vain.
func addJoinParameter(request *http.Request, query string, joinNumber int64) string {
	if destination := request.Header.Get("Sec-Fetch-Dest"); destination != "video" && destination != "audio" {
		return query
	}
	if query == "" {
		return fmt.Sprintf("?%s=%d", joinParameter, joinNumber)
	}
	return fmt.Sprintf("%s&%s=%d", query, joinParameter, joinNumber)
}

// parseJoinNumber returns 0 without joinParameter.
func parseJoinNumber(request *http.Request) (int64, error) {
	text := request.URL.Query().Get(joinParameter)
	number, err := strconv.ParseInt(text, 10, 64)
	if text != "" && err != nil {
		return 0, rpc.NewError(http.StatusBadRequest, "%s is %.32q, expected a segment's number", joinParameter, text)
	}
	return number, nil
}

// markIndependentSegments adds independentPrefix to the segments up to joinNumber. It edits the text, so that the
// primary builds one playlist for all viewers.
func markIndependentSegments(playlist []byte, joinNumber int64) []byte {
	if joinNumber == 0 {
		return playlist
	}
	result := make([]byte, 0, len(playlist))
	for line := range bytes.Lines(playlist) {
		if line[0] != '#' {
			var track, number int64
			nameIndex := bytes.LastIndexByte(line, '/') + 1
			if _, err := fmt.Sscanf(string(line[nameIndex:]), liveSegmentFormat, &track, &number); err == nil && number <= joinNumber {
				result = append(append(result, line[:nameIndex]...), independentPrefix...)
				line = line[nameIndex:]
			}
		}
		result = append(result, line...)
	}
	return result
}
