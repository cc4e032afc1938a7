package multihost

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// Merged is the results of all hosts.
type Merged struct {
	// Run has the reduced viewers of all hosts, and no Generator of its own.
	Run *record.Run
	// Digests is indexed like Run.Hosts. That of a missing host is nil.
	Digests []*metrics.Digest
}

// Merge reads the results at paths, which must not be empty, and extracts the stores' files to runDirectory.
func Merge(paths []string, runDirectory string) (*Merged, error) {
	directory, err := os.OpenRoot(runDirectory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	merged := &Merged{}
	for _, path := range paths {
		added, err := readResult(path)
		if err == nil {
			err = errors.Join(merged.addResult(added), added.extractStoreFiles(directory))
		}
		if err != nil {
			return nil, fmt.Errorf("merge %s: %w", path, err)
		}
	}
	run := merged.Run
	for index, digest := range merged.Digests {
		if digest == nil {
			run.Hosts[index].IsMissing = true
			run.Hosts[index].AddProblem("has no result")
		}
	}
	slices.SortFunc(run.Viewers, func(a, b *record.Viewer) int { return a.ID - b.ID })
	run.Scenario, err = scenario.Parse([]byte(run.ScenarioText))
	return merged, err
}

func (m *Merged) addResult(added *result) error {
	part, hostIndex := added.Run, added.Run.HostIndex
	for _, viewer := range part.Viewers {
		viewer.Host = hostIndex
	}
	for index := range part.BadInputs {
		part.BadInputs[index].Host = hostIndex
	}
	part.Hosts[hostIndex].Generator = part.Generator
	part.Generator = record.Generator{}
	if m.Run == nil {
		m.Run = part
		m.Digests = make([]*metrics.Digest, len(part.Hosts))
	} else if err := m.addRun(part); err != nil {
		return err
	}
	m.Digests[hostIndex] = added.Digest
	return nil
}

func (m *Merged) addRun(part *record.Run) error {
	run := m.Run
	if actual, expected := describeRun(part), describeRun(run); actual != expected {
		return fmt.Errorf("its run has %s, expected %s", actual, expected)
	}
	isSameHost := func(a, b record.Host) bool { return a.Address == b.Address && a.Weight == b.Weight }
	if part.ScenarioText != run.ScenarioText || !slices.EqualFunc(part.Hosts, run.Hosts, isSameHost) {
		return errors.New("its scenario file or host list differs from that of the first result")
	}
	if m.Digests[part.HostIndex] != nil {
		return fmt.Errorf("host %d has two results", part.HostIndex)
	}
	run.Hosts[part.HostIndex] = part.Hosts[part.HostIndex]
	for index, node := range part.Nodes {
		if node.Host == part.HostIndex {
			run.Nodes[index] = node
		}
	}
	for index, show := range part.Shows {
		if show.Host == part.HostIndex {
			run.Shows[index] = show
		}
	}
	run.Backend.Bans = append(run.Backend.Bans, part.Backend.Bans...)
	run.Backend.Readings = append(run.Backend.Readings, part.Backend.Readings...)
	run.Backend.Deliveries = append(run.Backend.Deliveries, part.Backend.Deliveries...)
	run.EndTime = max(run.EndTime, part.EndTime)
	run.Unemulated = slices.Compact(slices.Sorted(slices.Values(append(run.Unemulated, part.Unemulated...))))
	run.Viewers = append(run.Viewers, part.Viewers...)
	run.BadInputs = append(run.BadInputs, part.BadInputs...)
	run.Bottlenecks = append(run.Bottlenecks, part.Bottlenecks...)
	return nil
}

// describeRun returns the options that all hosts must share.
func describeRun(run *record.Run) string {
	return fmt.Sprintf("scale %s, shrink factor %g, seed %d, client %s, remote share %g, %d nodes and time 0 at %v",
		run.ScaleName, run.ShrinkFactor, run.Seed, run.Client, run.RemoteShare, len(run.Nodes), run.StartTime.UTC())
}
