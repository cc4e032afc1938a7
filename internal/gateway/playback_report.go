package gateway

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const bitratesHeader = "Liverelay-Bitrates"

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
	bitrates, err := callSessionRelay[rtpmedia.Bitrates](request.Context(), e.gateway, relay, signaling.ReportPlaybackPath, call)
	if err == nil {
		writer.Header().Set(bitratesHeader, fmt.Sprintf("link=%d, lowest=%d", bitrates.Link, bitrates.Lowest))
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

// parseLimits reads the parameters of an offer.
func parseLimits(query url.Values) (rtpmedia.RenditionLimits, error) {
	var values [4]uint64
	for index, parameter := range []struct {
		name     string
		bitCount int
	}{{"max_bitrate", 32}, {"display_size", 16}, {"video_cutoff", 32}, {"reserved_bitrate", 32}} {
		var err error
		if values[index], err = strconv.ParseUint(cmp.Or(query.Get(parameter.name), "0"), 10, parameter.bitCount); err != nil {
			return rtpmedia.RenditionLimits{}, fmt.Errorf("parameter %s is %.40q, expected a whole number below %d",
				parameter.name, query.Get(parameter.name), uint64(1)<<parameter.bitCount)
		}
	}
	return rtpmedia.RenditionLimits{
		MaxBitrate: uint32(values[0]), DisplaySize: uint16(values[1]), VideoCutoff: uint32(values[2]), ReservedBitrate: uint32(values[3]),
	}, nil
}

// readReport returns a zero report with an error.
func readReport(writer http.ResponseWriter, request *http.Request) (report signaling.PlaybackReport, err error) {
	body, err := ReadBody(writer, request, "application/json")
	if err != nil {
		return report, err
	}
	if err := json.Unmarshal([]byte(body), &report); err != nil {
		return signaling.PlaybackReport{}, fmt.Errorf("malformed playback report: %w", err)
	}
	return report, nil
}
