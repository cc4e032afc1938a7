package egress

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress/aac"
	"github.com/liverelay/liverelay/internal/egress/cache"
	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	maxClipDuration = time.Hour
	// maxClipSize is half of what the 32-bit offsets of the MP4 file allow, because it applies to an estimate.
	maxClipSize = 2 << 30
	// A player fetches a clip in many ranges, for as long as it plays.
	clipLifetime  = 10 * time.Minute
	clipCacheSize = 4 << 30
	// clipQueueTimeout is how long a clip waits for others before it is refused.
	clipQueueTimeout = 5 * time.Second
	clipBuildTimeout = 5 * time.Minute
	clipWriteTimeout = 2 * maxClipDuration
)

// clipFile has no name, so its space is free when the garbage collector has closed it or the process has ended.
type clipFile struct {
	file *os.File
	size int64
	etag string
}

func newClipCache() *cache.Cache[uint64, *clipFile] {
	clips := cache.New[uint64](clipCacheSize, clipLifetime, func(clip *clipFile) int { return int(clip.size) })
	clips.LoadTimeout = clipBuildTimeout
	return clips
}

func (s *Server) serveClip(writer http.ResponseWriter, request *http.Request, show string) error {
	loaded, bounds, err := s.loadRange(request, show)
	if err != nil {
		return err
	}
	variant, err := selectVariant(loaded.Variants, request.URL.Query().Get("rendition"))
	if err != nil {
		return err
	}
	duration := bounds.End - bounds.Start
	if size := duration / sample.Second * int64(variant.Bitrate+aac.Bitrate) / 8; duration > maxClipDuration.Microseconds() || size > maxClipSize {
		return rpc.NewError(http.StatusBadRequest, "the clip would have %.0f s and %d MiB, expected at most %.0f s and %d MiB: "+
			"set start and end, or use index.m3u8", recording.ConvertToSeconds(duration), size>>20, maxClipDuration.Seconds(), maxClipSize>>20)
	}
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(clipWriteTimeout)) // Every server of net/http supports it.
	items := loaded.PlanItems(packager.RankTracks(loaded.Variants, variant.Track), bounds)
	// A late upload that fills a gap changes the key.
	key := xxhash.Sum64(fmt.Append(nil, show, items, loaded.Gaps))
	clip, err := s.clips.Get(request.Context(), key, func(ctx context.Context) (*clipFile, error) {
		return s.buildClip(ctx, loaded.ReadSamples, items)
	})
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", mp4Type)
	writer.Header().Set("ETag", clip.etag)
	http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(clip.file, 0, clip.size))
	return nil
}

// selectVariant returns the variant with the highest bitrate if trackText is empty.
func selectVariant(variants []packager.Variant, trackText string) (packager.Variant, error) {
	var tracks []media.Track
	for _, variant := range variants {
		if trackText == "" || trackText == strconv.Itoa(int(variant.Track)) {
			return variant, nil
		}
		tracks = append(tracks, variant.Track)
	}
	return packager.Variant{}, rpc.NewError(http.StatusBadRequest, "rendition is %.32q, expected one of %d", trackText, tracks)
}

func (s *Server) buildClip(ctx context.Context, read packager.Reader, items []packager.Item) (*clipFile, error) {
	select {
	case s.clipSlots <- struct{}{}:
		defer func() { <-s.clipSlots }()
	case <-time.After(clipQueueTimeout):
		return nil, rpc.NewError(http.StatusServiceUnavailable, "this server is busy with other clips")
	}
	scratch, err := createUnnamedFile(s.options.ClipDirectory)
	if err != nil {
		return nil, err
	}
	defer scratch.Close()
	file, err := createUnnamedFile(s.options.ClipDirectory)
	if err != nil {
		return nil, err
	}
	digest := xxhash.New()
	if err := packager.WriteClip(ctx, io.MultiWriter(file, digest), scratch, s.options.FFmpegPath, read, items); err != nil {
		file.Close()
		return nil, err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	return &clipFile{file, size, fmt.Sprintf(`"%016x"`, digest.Sum64())}, err
}

func createUnnamedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "clip")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
