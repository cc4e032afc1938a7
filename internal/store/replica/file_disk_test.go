package replica

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestFileDiskLosesOnlyUnsyncedWrites(t *testing.T) {
	files := &FileDisk{Directory: t.TempDir(), BuffersUntilSync: true}
	defer files.CloseSegment()
	if err := errors.Join(
		os.WriteFile(files.getSegmentPath(1)+".backup", []byte("unrelated"), 0o600),
		files.StartSegment(), files.AppendData([]byte("removed")), files.SyncData(),
		files.StartSegment(), files.AppendData([]byte("synced")), files.SyncData(), files.RemoveOldSegments(),
		files.AppendData([]byte("unsynced")),
	); err != nil {
		t.Fatal(err)
	}
	segments, err := (&FileDisk{Directory: files.Directory}).ReadSegments()
	if expected := [][]byte{[]byte("synced")}; err != nil || !reflect.DeepEqual(segments, expected) {
		t.Errorf("segments = %q, err = %v, expected %q", segments, err, expected)
	}
}

func TestNewerFormatVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "0000000000000001.log"), append([]byte(segmentMagic), formatVersion+1), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := NewServer(ServerOptions{Directory: directory}); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("err = %v, expected one that names the format version", err)
	}
}
