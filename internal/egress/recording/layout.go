// Package recording defines how recordings are stored, and reads them.
//
// Recorders never coordinate. Each writes immutable segments, whose names follow from their frames, and index pages
// of its own. A reader merges all pages by the frames' positions, and derives the recordings from the generations.
// docs/egress.md specifies the layout.
package recording

import (
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// layoutVersion starts every key.
	layoutVersion = "v1"
	indexRoot     = layoutVersion + "/index"
	openRoot      = layoutVersion + "/open"

	// WindowDuration divides capture time into windows. A segment has the frames of one window.
	WindowDuration = 4 * sample.Second
	// windowsPerPage makes the index of 12 hours 72 objects, each of which is rewritten for 10 minutes.
	windowsPerPage = 150

	pageExtension     = ".cbor"
	deletionExtension = ".deleted"
	endExtension      = ".ended"
)

func getMediaDirectory(show string, generation media.Generation) string {
	return fmt.Sprintf("%s/media/%s/%d", layoutVersion, show, generation)
}

func getSegmentKey(show string, generation media.Generation, name string) string {
	return getMediaDirectory(show, generation) + "/" + name + ".mp4"
}

func getIndexDirectory(show string, generation media.Generation) string {
	return fmt.Sprintf("%s/%s/%d", indexRoot, show, generation)
}

func getPageKey(show string, page PageID, writer string) string {
	return fmt.Sprintf("%s/%d-%s%s", getIndexDirectory(show, page.Generation), page.Number, writer, pageExtension)
}

func getDeletionKey(show string, generation media.Generation, untilTime int64) string {
	return fmt.Sprintf("%s/%d%s", getIndexDirectory(show, generation), untilTime, deletionExtension)
}

func getEndKey(show string, endTime time.Time) string {
	return fmt.Sprintf("%s/%s/%d%s", indexRoot, show, endTime.UnixMicro(), endExtension)
}

func getOpenKey(show string, generation media.Generation) string {
	return fmt.Sprintf("%s/%s/%d", openRoot, show, generation)
}

// parseNumber returns the number with which the last element of key starts, or 0.
func parseNumber(key string) int64 {
	name := path.Base(key)
	if index := strings.IndexAny(name, "-."); index >= 0 {
		name = name[:index]
	}
	number, _ := strconv.ParseInt(name, 10, 64)
	return number
}
