package gateway

import (
	"errors"
	"net/http"
	"regexp"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// showEndPattern matches the refusals by which clients recognize an operator's end. Each follows a check of the
// request's token or session.
var showEndPattern = regexp.MustCompile(`show(_| has )ended$`)

// addEndReason tells a publisher, and no viewer, why an operator has ended its show.
func (e *endpoint) addEndReason(handle showHandler) showHandler {
	if e.protocol != signaling.WHIP || e.FindShowEnd == nil {
		return handle
	}
	return func(writer http.ResponseWriter, request *http.Request) error {
		err := handle(writer, request)
		if refusal, isRefusal := errors.AsType[*rpc.Error](err); isRefusal && showEndPattern.MatchString(refusal.Message) {
			if end, _ := e.FindShowEnd(request.PathValue("show")); end.Message != "" {
				return rpc.NewError(refusal.Status, "%s; reason: %s", refusal.Message, end.Message)
			}
		}
		return err
	}
}
