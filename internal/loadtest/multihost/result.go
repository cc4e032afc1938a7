package multihost

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/support/fileio"
)

const (
	// ResultPattern matches the names of the results. Each is a Zstandard stream of two gob values: resultVersion
	// and a result.
	ResultPattern = "host-*.result"
	resultVersion = 5
	// fingerprintSize makes two of a million keys seem equal in 1 of 37 million runs. It hides no reuse.
	fingerprintSize = 8
	// compressionWindow spans a replica's history and disk, which name the same sessions.
	compressionWindow = 64 << 20
)

// result is what one host contributes to the report and the audit.
type result struct {
	// Run has the viewers that reduceViewer returns.
	Run    *record.Run
	Digest *metrics.Digest
	// StoreFiles are the histories and disks of the host's replicas.
	StoreFiles []storeFile
}

type storeFile struct {
	// Path is relative to the run's directory.
	Path    string
	Content []byte
}

// Reduce consumes the run that was read from runDirectory. It writes its result to outputDirectory, and returns
// the path.
func Reduce(run *record.Run, runDirectory, outputDirectory string) (path string, err error) {
	reduced := result{Run: run, Digest: metrics.NewDigest(run)}
	run.Scenario = nil
	for index, viewer := range run.Viewers {
		run.Viewers[index] = reduceViewer(viewer)
	}
	for index, show := range run.Shows {
		if show.Host != run.HostIndex {
			run.Shows[index] = record.Show{Host: -1}
		}
	}
	for _, node := range run.Nodes {
		if node.Replica > 0 && node.Host == run.HostIndex {
			err = errors.Join(err,
				reduced.addStoreFiles(runDirectory, node.HistoryFile), reduced.addStoreFiles(runDirectory, node.DataDirectory))
		}
	}
	if err != nil {
		return "", err
	}
	path = filepath.Join(outputDirectory, fmt.Sprintf("host-%d.result", run.HostIndex))
	return path, reduced.writeFile(path)
}

// reduceViewer keeps the evidence for the audit, and what the metrics over all hosts need: each tap's admissions
// and first frame. The Digest has the rest.
func reduceViewer(viewer *record.Viewer) *record.Viewer {
	reduced := &record.Viewer{
		ID: viewer.ID, Region: viewer.Region, Initial: viewer.Initial, IsBackground: viewer.IsBackground,
		Observation: viewer.Observation,
	}
	for _, tap := range viewer.Taps {
		reducedTap := &record.Tap{
			Show: tap.Show, EndTime: tap.EndTime, Error: tap.Error,
			CorruptFrameCount: tap.CorruptFrameCount, UndecodableFrameCount: tap.UndecodableFrameCount,
			Cues: tap.Cues, CueCheckpoints: tap.CueCheckpoints,
		}
		if len(tap.Frames) > 0 {
			reducedTap.Frames = record.Frames{{RenderTime: tap.Frames[0].RenderTime}}
		}
		for _, attempt := range tap.Attempts {
			if attempt.Outcome == record.Admitted {
				admission := record.Attempt{Relay: attempt.Relay, AnswerTime: attempt.AnswerTime, Outcome: attempt.Outcome}
				reducedTap.Attempts = append(reducedTap.Attempts, admission)
			}
		}
		reduced.Taps = append(reduced.Taps, reducedTap)
	}
	trimObservation(&reduced.Observation)
	return reduced
}

// trimObservation clears the times that no check compares, and shortens the fingerprints.
func trimObservation(observation *record.Observation) {
	for index := range observation.Keys {
		key := &observation.Keys[index]
		key.Time = 0
		clear(key.ClientKey[fingerprintSize:])
		clear(key.ServerKey[fingerprintSize:])
	}
	for _, flow := range observation.Flows {
		flow.FirstTime, flow.LastTime = 0, 0
	}
	for index := range observation.Accepted {
		accepted := &observation.Accepted[index]
		accepted.FirstTime, accepted.LastTime = 0, 0
	}
}

// addStoreFiles leaves it to the audit whether root may be missing. It skips subdirectories, which hold no tickets.
func (r *result) addStoreFiles(runDirectory, root string) error {
	files := os.DirFS(runDirectory)
	err := fs.WalkDir(files, root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != root {
			return fs.SkipDir
		}
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, path)
		r.StoreFiles = append(r.StoreFiles, storeFile{path, content})
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (r *result) extractStoreFiles(directory *os.Root) (err error) {
	for _, file := range r.StoreFiles {
		err = errors.Join(err,
			directory.MkdirAll(filepath.Dir(file.Path), 0o700), directory.WriteFile(file.Path, file.Content, 0o600))
	}
	return err
}

func (r *result) writeFile(path string) error {
	var compressed bytes.Buffer
	// NewWriter fails only on a bad option.
	compressor, _ := zstd.NewWriter(&compressed,
		zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(compressionWindow))
	encoder := gob.NewEncoder(compressor)
	if err := errors.Join(encoder.Encode(resultVersion), encoder.Encode(r), compressor.Close()); err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return fileio.WriteAtomically(path, compressed.Bytes(), 0o644)
}

func readResult(path string) (*result, error) {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	var version int
	if err := decoder.Decode(&version); err != nil {
		return nil, err
	}
	if version != resultVersion {
		return nil, fmt.Errorf("version = %d, expected %d", version, resultVersion)
	}
	decoded := &result{}
	return decoded, decoder.Decode(decoded)
}

// ListResults returns the paths of the results in directory and its subdirectories.
func ListResults(directory string) (paths []string, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
		if isResult, _ := filepath.Match(ResultPattern, filepath.Base(path)); isResult {
			paths = append(paths, filepath.Join(directory, path))
		}
		return err
	})
	return paths, err
}
