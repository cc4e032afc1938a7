package record

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestRunSurvivesWriteAndRead(t *testing.T) {
	text, err := os.ReadFile("../../../scenarios/steady.toml")
	if err != nil {
		t.Fatal(err)
	}
	frames := Frames{{-time.Second, -2 * time.Second}, {33333 * time.Microsecond, time.Microsecond}}
	expected := &Run{ScenarioText: string(text), Seed: 7, Viewers: []*Viewer{
		{ID: 0, Taps: []*Tap{{Show: 1, Frames: frames, Attempts: []Attempt{{AnswerTime: Never, Relay: UnknownNode}}}}},
		{ID: 1, Observation: Observation{Flows: []*Flow{{SSRC: 4, KeyIndex: UnknownKey, Ranges: []IndexRange{{1, 9}}}}}},
	}}
	outputDirectory := t.TempDir()
	runDirectory := GetRunDirectory(outputDirectory, 0)
	if _, err := ListRunDirectories(outputDirectory); err == nil {
		t.Error("an empty output directory was accepted")
	}
	if err := os.Mkdir(runDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := Write(runDirectory, expected); err != nil {
		t.Fatal(err)
	}
	if directories, err := ListRunDirectories(outputDirectory); err != nil || !slices.Equal(directories, []string{runDirectory}) {
		t.Errorf("directories = %v, err = %v", directories, err)
	}
	run, err := Read(runDirectory)
	if err != nil || run.Scenario.Name != "steady" {
		t.Fatalf("run = %+v, err = %v", run, err)
	}
	if run.Scenario = nil; !reflect.DeepEqual(run, expected) {
		t.Errorf("run = %+v, expected %+v", run, expected)
	}
	if err := os.Truncate(filepath.Join(runDirectory, FileName), 200); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(runDirectory); err == nil {
		t.Error("a truncated file was accepted")
	}
}

func TestFlowExtendsSequenceNumbersAndKeepsRepeats(t *testing.T) {
	var flow Flow
	for _, sequenceNumber := range []uint16{65533, 65535, 0, 1, 65534, 1, 2} {
		flow.AddSequenceNumber(time.Second, sequenceNumber)
	}
	expected := []IndexRange{{65533, 65533}, {65535, 65537}, {65534, 65534}, {65537, 65538}}
	if !slices.Equal(flow.Ranges, expected) {
		t.Errorf("ranges = %v, expected %v", flow.Ranges, expected)
	}
	if count := CountRepeatedIndexes(flow.Ranges); count != 1 {
		t.Errorf("repeat count = %d, expected 1", count)
	}
}

func FuzzUnmarshalFrames(f *testing.F) {
	f.Add([]byte{2, 4, 0x80, 1, 3})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var frames Frames
		if frames.UnmarshalBinary(encoded) == nil && 2*len(frames) > len(encoded) {
			t.Errorf("%d bytes gave %d frames", len(encoded), len(frames))
		}
	})
}
