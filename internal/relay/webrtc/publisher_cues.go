package webrtc

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/ingest"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func (s *Server) waitForCues(ctx context.Context, request signaling.CueRequest) (signaling.CueList, error) {
	var log *ingest.CueLog
	var parent string
	findLog := func(_ time.Time, session *session) (signaling.SessionState, error) {
		if session.host == nil {
			return signaling.SessionState{}, errUnknownSession
		}
		log, parent = &session.host.Cues, session.host.GetParent()
		return signaling.SessionState{}, nil
	}
	if _, err := s.callBoundSession(ctx, request.SessionReference, findLog); err != nil {
		return signaling.CueList{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, signaling.MaxCueWait)
	defer cancel()
	messages, nextIndex := log.WaitForCues(ctx, request.FirstIndex)
	now := s.group.Cascade.GetRegionTime()
	list := signaling.CueList{NextIndex: nextIndex, TimeMillis: now.UnixMilli(), Cues: []cue.Message{}, Parent: parent, Guests: log.GetGuests()}
	for _, message := range messages {
		if !message.IsExpired(now) {
			list.Cues = append(list.Cues, message)
		}
	}
	return list, nil
}
