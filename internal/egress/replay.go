package egress

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
)

const (
	// uploadTimeout exceeds the time from a frame until the index has it: a window, and the wait for late frames.
	uploadTimeout      = 7 * time.Second
	uploadPollInterval = 500 * time.Millisecond
	// storageTimeout bounds a request's reads of the index, so that it is refused while the storage hangs.
	storageTimeout  = 10 * time.Second
	replayCacheSize = 128 << 20
)

// replay is the current state of a recording.
type replay struct {
	*recording.Timeline
	source *recording.Recording
	isOpen bool
}

func (s *Server) listRecordings(ctx context.Context, request showRequest) (RecordingList, error) {
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	open, err := s.options.Catalog.ListOpenGenerations(ctx, request.Show)
	if err != nil {
		return RecordingList{}, err
	}
	recordings, err := s.options.Catalog.ListRecordings(ctx, request.Show)
	list := RecordingList{Recordings: []recording.Summary{}}
	for _, found := range recordings {
		list.Recordings = append(list.Recordings, found.Summarize(found.IsOpen(open[request.Show])))
	}
	return list, err
}

func (s *Server) serveRecordings(writer http.ResponseWriter, request *http.Request, show string) error {
	list, err := s.listRecordings(request.Context(), showRequest{Show: show})
	if err == nil {
		err = s.filterRecordings(request, show, &list)
	}
	if err == nil {
		rpc.WriteJSON(writer, http.StatusOK, list)
	}
	return err
}

// checkOpen must follow the reading of the index, because a generation is open before it has one.
func (s *Server) checkOpen(ctx context.Context, found *recording.Recording) (isOpen bool, _ error) {
	open, err := s.options.Catalog.ListOpenGenerations(ctx, found.Show)
	return found.IsOpen(open[found.Show]), err
}

// deleteRecording deletes the guests' recordings first, so that a repetition finds what is left of them.
func (s *Server) deleteRecording(ctx context.Context, request showRequest) (none struct{}, _ error) {
	found, err := s.options.Catalog.FindRecording(ctx, request.Show, request.RecordingID)
	if err != nil {
		return none, err
	}
	guests, err := s.options.Catalog.ListGuestRecordings(ctx, found)
	if err != nil {
		return none, err
	}
	all := append(guests, found)
	for _, next := range all {
		if isOpen, err := s.checkOpen(ctx, next); err != nil {
			return none, err
		} else if isOpen {
			return none, rpc.NewError(http.StatusConflict, "the recording of %q is not ready; end its show, and wait for recording.ready", next.Show)
		}
	}
	for _, next := range all {
		if err := s.options.Catalog.DeleteRecording(ctx, next, time.Now()); err != nil {
			return none, err
		}
	}
	return none, nil
}

func (s *Server) loadReplay(request *http.Request, show string) (result replay, err error) {
	ctx, cancel := context.WithTimeout(request.Context(), storageTimeout)
	defer cancel()
	if result.source, err = s.findPermittedRecording(ctx, request, show); err != nil {
		return result, err
	}
	if result.isOpen, err = s.checkOpen(ctx, result.source); err == nil {
		result.Timeline, err = s.options.Catalog.LoadTimeline(ctx, result.source)
	}
	return result, err
}

// loadRange waits for a bound that has just happened, so a clip can be requested as soon as its last cue is posted.
func (s *Server) loadRange(request *http.Request, show string) (replay, recording.Range, error) {
	start, end := request.URL.Query().Get("start"), request.URL.Query().Get("end")
	for deadline := time.Now().Add(uploadTimeout); ; {
		loaded, err := s.loadReplay(request, show)
		if err != nil {
			return loaded, recording.Range{}, err
		}
		bounds, err := loaded.ResolveRange(start, end)
		isPending := errors.Is(err, recording.ErrUnknownCue) || end != "" && !bounds.IsComplete && bounds.EndTime.Before(deadline)
		if !isPending || !loaded.isOpen || time.Now().After(deadline) {
			return loaded, bounds, err
		}
		select {
		case <-time.After(uploadPollInterval):
		case <-request.Context().Done():
			return loaded, bounds, request.Context().Err()
		}
	}
}

func (s *Server) serveDescription(writer http.ResponseWriter, request *http.Request, show string) error {
	loaded, err := s.loadReplay(request, show)
	if err != nil {
		return err
	}
	description := loaded.Describe(loaded.source.Summarize(loaded.isOpen))
	if description.Guests, err = s.describeGuests(request.Context(), loaded.source); err == nil {
		rpc.WriteJSON(writer, http.StatusOK, description)
	}
	return err
}

func (s *Server) serveReplayVariants(writer http.ResponseWriter, request *http.Request, show string) error {
	loaded, _, err := s.loadRange(request, show)
	if err != nil {
		return err
	}
	return writeVariants(writer, loaded.Variants, copyQuery(request, "token", "start", "end"))
}

func (s *Server) serveReplayPlaylist(writer http.ResponseWriter, request *http.Request, show string) error {
	track, err := parsePlaylistName(request)
	if err != nil {
		return err
	}
	loaded, bounds, err := s.loadRange(request, show)
	if err != nil {
		return err
	}
	tracks := packager.RankTracks(loaded.Variants, track)
	if tracks == nil {
		return rpc.NewError(http.StatusNotFound, "the recording has no rendition %d", track)
	}
	result := packager.MediaPlaylist{
		Items: loaded.PlanItems(tracks, bounds), Cues: loaded.ListCues(bounds),
		Type: playlist.MediaPlaylistTypeVOD, HasEnded: true, TargetDuration: int(recording.MaxItemDuration / sample.Second),
	}
	if loaded.isOpen && !bounds.IsComplete {
		result.Items, result.Type, result.HasEnded = loaded.RemoveUnfinishedItems(result.Items), playlist.MediaPlaylistTypeEvent, false
	}
	if len(result.Items) == 0 {
		return rpc.NewError(http.StatusServiceUnavailable, "the range has no complete segment yet")
	}
	text, err := result.Marshal(copyQuery(request, "token"))
	if err == nil {
		writeLongPlaylist(writer, request, text)
	}
	return err
}

// serveReplaySegment reads the index first, so that a deletion takes effect at once.
func (s *Server) serveReplaySegment(writer http.ResponseWriter, request *http.Request, show string) error {
	ctx, cancel := context.WithTimeout(request.Context(), storageTimeout)
	defer cancel()
	source, err := s.findPermittedRecording(ctx, request, show)
	if err != nil {
		return err
	}
	uri := "segments/" + request.PathValue("segmentURI")
	data, err := s.replaySegments.Get(ctx, fmt.Sprintln(show, source.GetID(), source.StartTime, uri), func(ctx context.Context) ([]byte, error) {
		timeline, err := s.options.Catalog.LoadTimeline(ctx, source)
		if err != nil {
			return nil, err
		}
		segment, isValid := timeline.ParseItemURI(uri)
		if !isValid {
			return nil, rpc.NewError(http.StatusNotFound, "the recording has no segment %.128q", uri)
		}
		return packager.BuildSegment(ctx, s.encoder, timeline.ReadSamples, segment)
	})
	if err == nil {
		writeBody(writer, mp4Type, data)
	}
	return err
}
