package egress

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/media"
)

// The node RPC paths of an egress server.
const (
	variantsPath        = "/v1/egress/variants"
	playlistPath        = "/v1/egress/playlist"
	segmentPath         = "/v1/egress/segment"
	thumbnailPath       = "/v1/egress/thumbnail"
	recordingsPath      = "/v1/egress/recordings"
	deleteRecordingPath = "/v1/egress/delete-recording"
)

// deletionTimeout allows the removal of the 10,800 segments of 12 hours.
const deletionTimeout = time.Minute

// showRequest is the request of every path, which reads the fields that it needs.
type showRequest struct {
	Show          string      `json:"show"`
	Track         media.Track `json:"track,omitempty"`
	Number        int64       `json:"number,omitempty"`
	IsIndependent bool        `json:"is_independent,omitempty"`
	Width         int         `json:"width,omitempty"`
	RecordingID   string      `json:"recording_id,omitempty"`
	// Link, unless it is zero, must be that of the show.
	Link Link `json:"link,omitzero"`
}

type variantsResponse struct {
	Variants []packager.Variant `json:"variants"`
	// JoinNumber is the last segment at which a player that gets Variants now may start.
	JoinNumber int64 `json:"join_number"`
}

type thumbnailResponse struct {
	JPEG        []byte `json:"jpeg"`
	CaptureTime int64  `json:"capture_time"`
}

// RecordingList is the API's list of a show's recordings.
type RecordingList struct {
	Recordings []recording.Summary `json:"recordings"`
}

// Client calls the egress servers of a region from any member.
type Client struct {
	GetMembers func() []membership.Member
	RPCClient  *rpc.Client
}

// callPrimary calls the show's standby if its primary does not answer. Its error is an *rpc.Error.
func callPrimary[Response any](ctx context.Context, client Client, path string, request showRequest) (response Response, _ error) {
	servers := selectServers(client.GetMembers(), request.Show)
	if len(servers) == 0 {
		return response, rpc.NewError(http.StatusServiceUnavailable, "this region has no egress server")
	}
	for _, server := range servers {
		response, err := rpc.Call[showRequest, Response](ctx, client.RPCClient, server.NodeAddress, path, request)
		if _, hasAnswered := errors.AsType[*rpc.Error](err); err == nil || hasAnswered {
			return response, err
		}
	}
	return response, rpc.NewError(http.StatusServiceUnavailable, "the show's egress servers do not answer")
}

// ListRecordings returns the recordings of show, oldest first.
func (c Client) ListRecordings(ctx context.Context, show string) (RecordingList, error) {
	return callPrimary[RecordingList](ctx, c, recordingsPath, showRequest{Show: show})
}

// DeleteRecording refuses a recording that is not ready.
func (c Client) DeleteRecording(ctx context.Context, show, id string) error {
	ctx, cancel := context.WithTimeout(ctx, deletionTimeout)
	defer cancel()
	_, err := callPrimary[struct{}](ctx, c, deleteRecordingPath, showRequest{Show: show, RecordingID: id})
	return err
}

// FetchThumbnail returns a JPEG picture of show. widthText is the parameter width.
func (c Client) FetchThumbnail(ctx context.Context, show, widthText string) ([]byte, error) {
	width, err := parseWidth(widthText)
	if err != nil {
		return nil, err
	}
	response, err := callPrimary[thumbnailResponse](ctx, c, thumbnailPath, showRequest{Show: show, Width: width})
	return response.JPEG, err
}
