package admin

import (
	"context"
	"errors"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/media/cue"
)

const (
	reserveCuePath = "/v1/admin/reserve-cue"
	releaseCuePath = "/v1/admin/release-cue"
)

// reserveResponse carries a rejection as a result, because the caller would take an error to the region's next peer.
type reserveResponse struct {
	Cues             []cue.Cue `json:"cues"`
	RejectionStatus  int       `json:"rejection_status"`
	RejectionMessage string    `json:"rejection_message"`
}

// peerReserver is the showlog.Reserver of another region.
type peerReserver struct {
	local *Region
	name  string
}

func (r *Region) listPeerReservers() (reservers []showlog.Reserver) {
	for name := range r.PeerRegions {
		reservers = append(reservers, peerReserver{r, name})
	}
	return reservers
}

func (p peerReserver) ReserveCue(ctx context.Context, request showlog.ReserveRequest) ([]cue.Cue, error) {
	// The reservation has half of the post's time, which must suffice for a second peer.
	response, err := callPeerRegion[reserveResponse](ctx, p.local, p.name, reserveCuePath, request, peerHedgeDelay/4)
	if response.RejectionStatus != 0 {
		return nil, &rpc.Error{Status: response.RejectionStatus, Message: response.RejectionMessage}
	}
	return response.Cues, err
}

func (p peerReserver) ReleaseCue(ctx context.Context, request showlog.ReserveRequest) error {
	_, err := callPeerRegion[struct{}](ctx, p.local, p.name, releaseCuePath, request, peerHedgeDelay)
	return err
}

func (r *Region) reserveCue(ctx context.Context, request showlog.ReserveRequest) (reserveResponse, error) {
	cues, err := r.ShowLog.ReserveCue(ctx, request)
	if rejection, _ := errors.AsType[*rpc.Error](err); showlog.IsRejection(err) {
		return reserveResponse{RejectionStatus: rejection.Status, RejectionMessage: rejection.Message}, nil
	}
	return reserveResponse{Cues: cues}, err
}

func (r *Region) releaseCue(ctx context.Context, request showlog.ReserveRequest) (struct{}, error) {
	return struct{}{}, r.ShowLog.ReleaseCue(ctx, request)
}
