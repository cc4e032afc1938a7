package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"strconv"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/system"
)

const (
	// ProfileFileName is the name of a CPU profile.
	ProfileFileName  = "cpu.pprof"
	metricsFileName  = "metrics.txt"
	sampleInterval   = time.Second
	progressInterval = 5 * time.Second
	// finalQueryTimeout bounds the requests to the nodes at the end of a run.
	finalQueryTimeout = 3 * time.Second
)

// monitor samples every process and shows progress, from the start of the warm-up to duration_s.
func (e *execution) monitor() {
	var generatorUsage usageCounter
	intervalStart := e.takeGeneratorSnapshot()
	scoredStart := intervalStart
	finishProfiles, finishTraffic := func() {}, func() {}
	duration := e.getOffset(e.endTime)
	for offset := -e.WarmUp.Truncate(sampleInterval); e.sleepUntil(e.startTime.Add(offset)); offset = min(offset+sampleInterval, duration) {
		for _, n := range e.listOwnNodes() {
			if n.sampleUsage(offset) {
				e.printProgress("%6.1f s  %s exited without a fault", offset.Seconds(), n.record.Name)
			}
		}
		sample, _ := generatorUsage.takeSample(offset, os.Getpid())
		e.result.Generator.Samples = append(e.result.Generator.Samples, sample)
		machineTimes, err := system.ReadMachineTimes(e.allCPUs)
		e.check(err)
		e.result.Generator.MachineSamples = append(e.result.Generator.MachineSamples, record.MachineSample{Time: offset, MachineTimes: machineTimes})
		if offset%progressInterval == 0 {
			snapshot := e.takeGeneratorSnapshot()
			load := snapshot.measureSince(intervalStart)
			intervalStart = snapshot
			progress := e.audience.GetProgress()
			e.printProgress("%6.1f s  %7d taps %6d waiting %6d playing   generator: p99 lag %5.1f ms, %d of %d packets dropped", offset.Seconds(),
				progress.TapCount, progress.WaitingCount, progress.PlayingCount,
				load.LagP99.Seconds()*1000, load.DropCount, load.PacketCount+load.DropCount)
		}
		if offset == 0 {
			scoredStart = intervalStart
			finishTraffic = e.measureTraffic()
			e.checkPublishers()
			if e.SaveProfiles {
				finishProfiles = e.startProfiles()
			}
		}
		if offset == duration {
			break
		}
	}
	e.recordGeneratorLoad(scoredStart)
	finishTraffic()
	finishProfiles()
	e.saveFinalState()
}

// saveFinalState records the relays' feeds and refusals, and saves each node's metrics.
func (e *execution) saveFinalState() {
	for key, current := range e.fetchOwnFeeds(finalQueryTimeout) {
		relay := &e.nodes[key.relay].record
		relay.Feeds = append(relay.Feeds, record.Feed{Show: key.show, ChildCount: current.childCount, CrossesRegions: current.parent.record.Region != relay.Region})
	}
	e.startDownloads("/metrics", metricsFileName, time.Now().Add(finalQueryTimeout)).Wait()
	for _, n := range e.nodes {
		if n.isResponsive() {
			// startDownloads has shown why a file is missing.
			text, _ := os.ReadFile(filepath.Join(n.process.Directory, metricsFileName))
			n.record.RefusalCounts = parseRefusalCounts(string(text))
		}
	}
}

var refusalSeriesPattern = regexp.MustCompile(`(?m)^liverelay_refusals_total\{.*\breason="([^"]*)".*\} (\S+)$`)

// parseRefusalCounts sums the nonzero series of liverelay_refusals_total by reason.
func parseRefusalCounts(metricsText string) map[string]int {
	counts := map[string]int{}
	for _, match := range refusalSeriesPattern.FindAllStringSubmatch(metricsText, -1) {
		if count, err := strconv.ParseFloat(match[2], 64); err == nil && count > 0 {
			counts[match[1]] += int(count)
		}
	}
	return counts
}

// startProfiles writes cpu.pprof for the scored time to the run's directory and to each node's.
func (e *execution) startProfiles() (finish func()) {
	downloads := e.startDownloads(fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(int(e.Scenario.DurationS), 1)), ProfileFileName, e.endTime.Add(finalQueryTimeout))
	file, err := os.Create(filepath.Join(e.Directory, ProfileFileName))
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	e.check(err)
	return func() {
		pprof.StopCPUProfile()
		e.check(file.Close())
		downloads.Wait()
	}
}

// startDownloads saves a path of each node's admin listener in the node's directory. A fault may end a
// node meanwhile, so a failure is only shown.
func (e *execution) startDownloads(path, fileName string, deadline time.Time) *sync.WaitGroup {
	var downloads sync.WaitGroup
	for _, n := range e.nodes {
		if n.isResponsive() {
			downloads.Go(func() {
				ctx, cancel := context.WithDeadline(e.ctx, deadline)
				defer cancel()
				if err := downloadFile(ctx, n.process.GetAdminURL()+path, filepath.Join(n.process.Directory, fileName)); err != nil && e.ctx.Err() == nil {
					e.printProgress("No %s from %s: %v", fileName, n.record.Name, err)
				}
			})
		}
	}
	return &downloads
}

func downloadFile(ctx context.Context, url, path string) error {
	content, err := fetchURL(ctx, http.DefaultClient, url)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

func fetchURL(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}
