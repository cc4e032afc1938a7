package gateway

import (
	"errors"
	"net/http"
	"regexp"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// showEndPattern matches the refusals by which clients recognize an operator's end. Each follows a check of the
// request's token or session.
var showEndPattern = regexp.MustCompile(`show(_| has )ended$`)

// addEndReason tells a publisher, and no viewer, why an operator has ended its show or its parent.
func (e *endpoint) addEndReason(handle ShowHandler) ShowHandler {
	if e.protocol != signaling.WHIP || e.FindShowEnd == nil {
		return handle
	}
	return func(writer http.ResponseWriter, request *http.Request) error {
		err := handle(writer, request)
		if refusal, isRefusal := errors.AsType[*rpc.Error](err); isRefusal && showEndPattern.MatchString(refusal.Message) {
			if reason := e.findEndReason(request); reason != "" {
				return rpc.NewError(refusal.Status, "%s; reason: %s", refusal.Message, reason)
			}
		}
		return err
	}
}

// findEndReason returns the message of the latest end of the request's show, or of the parent that its token names.
func (e *endpoint) findEndReason(request *http.Request) string {
	show := request.PathValue("show")
	end, _ := e.FindShowEnd(show)
	token, _ := GetBearerToken(request) // The verification refuses an empty token.
	claimed, _ := auth.ParseAdmittedToken(token, show)
	// A session outlasts its token, which is therefore verified at a time before its expiry.
	if verified, err := e.verifyPublisher(request, claimed.Expiry.Add(-time.Second)); err == nil && verified.Parent != "" {
		if parentEnd, _ := e.FindShowEnd(verified.Parent); parentEnd.Time > end.Time {
			end = parentEnd
		}
	}
	return end.Message
}
