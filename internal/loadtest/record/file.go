package record

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// FileName is the name of the records in a run's directory. The file is a Zstandard stream of gob
// values: a header, the Run without its viewers, then each Viewer.
const FileName = "records.gob.zst"

type fileHeader struct{ Version, ViewerCount int }

// GetRunDirectory returns the directory of the run with the given index, which counts from 0. An
// output directory has several runs if seeds were pooled.
func GetRunDirectory(outputDirectory string, index int) string {
	return filepath.Join(outputDirectory, fmt.Sprintf("run-%d", index+1))
}

// ListRunDirectories returns the directories of the finished runs in outputDirectory, or
// outputDirectory itself if it holds records.
func ListRunDirectories(outputDirectory string) ([]string, error) {
	if hasRecords(outputDirectory) {
		return []string{outputDirectory}, nil
	}
	var directories []string
	for index := 0; hasRecords(GetRunDirectory(outputDirectory, index)); index++ {
		directories = append(directories, GetRunDirectory(outputDirectory, index))
	}
	if len(directories) == 0 {
		return nil, fmt.Errorf("%s has no run-1/%s, expected the output directory of a finished run", outputDirectory, FileName)
	}
	return directories, nil
}

func hasRecords(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, FileName))
	return err == nil
}

// Write stores run in runDirectory, which must exist.
func Write(runDirectory string, run *Run) error {
	path := filepath.Join(runDirectory, FileName)
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	compressor, _ := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest)) // Fails only on a bad option.
	if err := errors.Join(encodeRun(compressor, run), compressor.Close(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.Rename(file.Name(), path)
}

func encodeRun(output io.Writer, run *Run) error {
	encoder := gob.NewEncoder(output)
	summary := *run
	summary.Scenario, summary.Viewers = nil, nil
	if err := errors.Join(encoder.Encode(fileHeader{Version, len(run.Viewers)}), encoder.Encode(&summary)); err != nil {
		return err
	}
	for _, viewer := range run.Viewers {
		if err := encoder.Encode(viewer); err != nil {
			return err
		}
	}
	return nil
}

// Read loads the run in runDirectory.
func Read(runDirectory string) (*Run, error) {
	file, err := os.Open(filepath.Join(runDirectory, FileName))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	run, err := decodeRun(decompressor)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return run, nil
}

func decodeRun(input io.Reader) (*Run, error) {
	decoder := gob.NewDecoder(input)
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, err
	}
	if header.Version != Version {
		return nil, fmt.Errorf("record version = %d, expected %d", header.Version, Version)
	}
	run := &Run{}
	if err := decoder.Decode(run); err != nil {
		return nil, err
	}
	for range header.ViewerCount {
		viewer := &Viewer{}
		if err := decoder.Decode(viewer); err != nil {
			return nil, err
		}
		run.Viewers = append(run.Viewers, viewer)
	}
	var err error
	run.Scenario, err = scenario.Parse([]byte(run.ScenarioText))
	return run, err
}
