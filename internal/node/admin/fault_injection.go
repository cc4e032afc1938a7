package admin

import (
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// RegisterClockStep adds the endpoint that steps the node's wall clock.
func (r Router) RegisterClockStep(stepClock func(time.Duration)) {
	r.Handle("POST /v1/testing/clock-step", func(request *http.Request) (any, error) {
		var body struct {
			Step time.Duration `json:"step_ns"`
		}
		if err := decodeBody(request, &body); err != nil {
			return nil, err
		}
		stepClock(body.Step)
		return nil, nil
	})
}

// RegisterFsyncDelay adds the endpoint that slows a store replica's disk.
func (r Router) RegisterFsyncDelay(setDelay func(minDelay, maxDelay time.Duration)) {
	r.Handle("POST /v1/testing/fsync-delay", func(request *http.Request) (any, error) {
		var body struct {
			Min time.Duration `json:"min_ns"`
			Max time.Duration `json:"max_ns"`
		}
		if err := decodeBody(request, &body); err != nil {
			return nil, err
		}
		if body.Min < 0 || body.Min > body.Max {
			return nil, rpc.NewError(http.StatusBadRequest, "min_ns is %d, expected 0 to max_ns (%d)", body.Min, body.Max)
		}
		setDelay(body.Min, body.Max)
		return nil, nil
	})
}
