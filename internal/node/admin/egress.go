package admin

import (
	"net/http"

	"github.com/liverelay/liverelay/internal/egress"
)

// jpegResult is sent as it is.
type jpegResult []byte

// callEgress returns an endpoint that the region's egress servers answer.
func (r *Region) callEgress(call func(client egress.Client, request *http.Request, show string) (any, error)) func(*http.Request) (any, error) {
	return func(request *http.Request) (any, error) {
		show, err := parseShowName(request)
		if err != nil {
			return nil, err
		}
		return call(r.Egress, request, show)
	}
}

func getThumbnail(client egress.Client, request *http.Request, show string) (any, error) {
	image, err := client.FetchThumbnail(request.Context(), show, request.URL.Query().Get("width"))
	return jpegResult(image), err
}

func listRecordings(client egress.Client, request *http.Request, show string) (any, error) {
	return client.ListRecordings(request.Context(), show)
}

func deleteRecording(client egress.Client, request *http.Request, show string) (any, error) {
	return nil, client.DeleteRecording(request.Context(), show, request.PathValue("id"))
}
