package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

var recordedShowCount = flag.Int("recorded-shows", 50, "the number of shows in BenchmarkRecording")

// BenchmarkRecording records shows of 2 Mbit/s with audio to MinIO. Each iteration is one minute, and the figures are
// the sums of both egress servers.
func BenchmarkRecording(b *testing.B) {
	s3 := egresstest.StartS3(b)
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{
		Executable: getBinaryPath("liverelay"), Directory: b.TempDir(),
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1, EgressCount: 2}},
		Configure: func(node *localcluster.Node) {
			node.Config.Egress.Directory, node.Config.Egress.S3URL, node.Config.Egress.S3KeyFile = "", s3.Options.URL, s3.KeyFile
		},
	})
	if err != nil {
		b.Fatal(err)
	}
	defer cluster.Close()
	sumMetric := func(name string) (sum float64) {
		for _, server := range cluster.ListNodes(config.RoleEgress, "") {
			value, err := server.GetMetric(b.Context(), name)
			if err != nil {
				b.Fatal(err)
			}
			sum += value
		}
		return sum
	}
	idleMemory, showCount := sumMetric("process_resident_memory_bytes"), float64(*recordedShowCount)
	var publishers sync.WaitGroup
	b.Cleanup(publishers.Wait)
	for index := range *recordedShowCount {
		show := fmt.Sprint("show-", index)
		token, _ := cluster.Signer.SignToken(auth.Claims{Show: show, Role: auth.RolePublisher, Additional: map[string]json.RawMessage{"record": []byte("true")}})
		video, _ := source.NewSynthetic(source.SyntheticOptions{Show: show, Kbps: 2000})
		withAudio, _ := source.NewSyntheticAudio(video, 64)
		publishers.Go(func() {
			_ = publisher.Publish(b.Context(), publisher.Options{ // A failure lowers the uploaded bitrate.
				URL: signaling.BuildEndpointURL(cluster.GetGatewayURL(), show, signaling.WHIP), Token: token,
				Sources: []source.Source{withAudio}, Logger: slog.New(slog.DiscardHandler),
			})
		})
		time.Sleep(4 * time.Second / time.Duration(*recordedShowCount))
	}
	time.Sleep(20 * time.Second)
	startCPU, startBytes := sumMetric("process_cpu_seconds_total"), sumMetric("liverelay_egress_uploaded_bytes_total")
	var mebibytes []float64
	for b.Loop() {
		time.Sleep(time.Minute)
		mebibytes = append(mebibytes, (sumMetric("process_resident_memory_bytes")-idleMemory)/showCount/(1<<20))
	}
	seconds := b.Elapsed().Seconds()
	b.Logf("MiB per show after each minute: %.1f", mebibytes)
	b.ReportMetric(showCount*seconds/(sumMetric("process_cpu_seconds_total")-startCPU), "shows/core")
	b.ReportMetric(mebibytes[len(mebibytes)-1], "MiB/show")
	b.ReportMetric((sumMetric("liverelay_egress_uploaded_bytes_total")-startBytes)*8/1e6/seconds/showCount, "uploaded-Mbit/s/show")
}
