package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// handleReport passes a WHEP player's playback totals to its relay.
func (e *endpoint) handleReport(writer http.ResponseWriter, request *http.Request) error {
	relay, reference, err := e.findSession(request)
	if err != nil {
		return err
	}
	report, err := readReport(writer, request)
	if err != nil {
		return err
	}
	call := signaling.ReportRequest{SessionReference: reference, Report: report}
	_, err = callSessionRelay[struct{}](request.Context(), e.gateway, relay, signaling.ReportPlaybackPath, call)
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

// readReport returns a zero report with an error.
func readReport(writer http.ResponseWriter, request *http.Request) (report signaling.PlaybackReport, err error) {
	body, err := readBody(writer, request, "application/json")
	if err != nil {
		return report, err
	}
	if err := json.Unmarshal([]byte(body), &report); err != nil {
		return signaling.PlaybackReport{}, fmt.Errorf("malformed playback report: %w", err)
	}
	return report, nil
}
