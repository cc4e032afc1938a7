package egress

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

const testToken = "valid"

var startTime = time.Date(2027, 1, 8, 12, 0, 1, 300e6, time.UTC)

// testbed has two servers with one storage. Only the show "show" is live.
type testbed struct {
	testing.TB
	catalog    *recording.Catalog
	stream     *media.Stream
	client     Client
	urls       []string
	registries []*prometheus.Registry
}

func startTestbed(t testing.TB, objects storage.Storage) *testbed {
	b := &testbed{TB: t, catalog: recording.NewCatalog(objects), stream: media.NewStream()}
	var members []membership.Member
	for _, name := range []string{"first", "second"} {
		members = append(members, membership.Member{Name: name, ID: ids.DeriveRelayID(name), Role: membership.RoleEgress, NodeAddress: name + ":1"})
	}
	network := &rpctest.Network{}
	for _, member := range members {
		node, registry := network.AddNode(t.Context(), member.NodeAddress), prometheus.NewRegistry()
		b.client = Client{GetMembers: func() []membership.Member { return members }, RPCClient: node.Client}
		server := NewServer(t.Context(), Options{
			Client: b.client, Catalog: recording.NewCatalog(objects), IsLive: func(show string) bool { return show == "show" },
			Source: func(string) (*media.Stream, func()) { return b.stream, func() {} },
			AuthorizeViewer: func(token, _ string, _ Scope) (string, error) {
				if !strings.HasPrefix(token, testToken) {
					return "", rpc.NewError(http.StatusForbidden, "revoked")
				}
				return "", nil
			},
			FindLink:       func(string) Link { return Link{} },
			FindEndTime:    func(string) time.Time { return time.Time{} },
			GetSigningKeys: func() [][]byte { return [][]byte{[]byte("key")} },
			FFmpegPath:     testtool.FindProgram(t, "ffmpeg"), ClipDirectory: t.TempDir(), MaxLiveShowCount: 10,
			Registerer: registry, Logger: slog.Default(),
		})
		server.RegisterHandlers(node.Mux)
		public := httptest.NewServer(server.NewHTTPServer().Handler)
		t.Cleanup(public.Close)
		b.urls, b.registries = append(b.urls, public.URL+"/v1/shows/"), append(b.registries, registry)
	}
	return b
}

// storeRecording returns the path of a ready recording.
func (b *testbed) storeRecording(generations ...egresstest.Generation) string {
	for _, generation := range generations {
		frames := generation.BuildFrames()
		egresstest.StoreFrames(b, b.catalog, "show", frames, nil)
		if err := b.catalog.MarkReady(b.Context(), "show", []media.Generation{frames[0].Generation}); err != nil {
			b.Fatal(err)
		}
	}
	return fmt.Sprintf("show/recordings/%d", generations[0].StartTime.UnixMilli())
}

// getURL adds the token.
func (b *testbed) getURL(path string) string {
	if strings.Contains(path, "?") {
		return b.urls[0] + path + "&token=" + testToken
	}
	return b.urls[0] + path + "?token=" + testToken
}

// fetch takes the names and values of headers in turn.
func (b *testbed) fetch(expectedStatus int, url string, headers ...string) ([]byte, http.Header) {
	b.Helper()
	request, _ := http.NewRequestWithContext(b.Context(), http.MethodGet, url, nil)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		b.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		b.Fatalf("%s: status %d, expected %d: %.200s %v", url, response.StatusCode, expectedStatus, body, err)
	}
	return body, response.Header
}

type decodedFrame struct {
	Type  string  `json:"media_type"`
	Time  float64 `json:"pts_time,string"`
	Width int     `json:"width"`
}

// decodeFrames fails if ffprobe reports an error.
func decodeFrames(t testing.TB, url string) (video, audio []decodedFrame) {
	t.Helper()
	var log bytes.Buffer
	command := exec.CommandContext(t.Context(), testtool.FindProgram(t, "ffprobe"), "-v", "error", "-err_detect", "explode",
		"-show_entries", "frame=media_type,pts_time,width", "-of", "json", url)
	command.Stderr = &log
	output, err := command.Output()
	var result struct{ Frames []decodedFrame }
	if err != nil || log.Len() > 0 || json.Unmarshal(output, &result) != nil {
		t.Fatalf("ffprobe %s: %v: %.1000s", url, err, &log)
	}
	for _, frame := range result.Frames {
		if frame.Type == "video" {
			video = append(video, frame)
		} else {
			audio = append(audio, frame)
		}
	}
	return video, audio
}
