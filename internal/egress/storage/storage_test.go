package storage_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/egress/storage"
)

func TestAllStoragesBehaveAlike(t *testing.T) {
	for name, open := range map[string]func(*testing.T) storage.Storage{
		"memory": func(*testing.T) storage.Storage { return &egresstest.MemoryStorage{} },
		"s3":     func(t *testing.T) storage.Storage { return egresstest.StartS3(t).Open() },
		"directory": func(t *testing.T) storage.Storage {
			directory, err := storage.OpenDirectory(filepath.Join(t.TempDir(), "new"))
			if err != nil {
				t.Fatal(err)
			}
			return directory
		},
	} {
		t.Run(name, func(t *testing.T) { checkStorage(t, open(t)) })
	}
}

func checkStorage(t *testing.T, objects storage.Storage) {
	ctx := t.Context()
	for key, content := range map[string]string{"v/a/1/x": "first", "v/a/y": "", "v/ab/z": "other"} {
		if err := objects.Put(ctx, key, []byte(content)); err != nil {
			t.Fatal(err)
		}
	}
	before, err := objects.List(ctx, "v/a")
	if !slices.Equal(storage.ListKeys(before), []string{"v/a/1/x", "v/a/y"}) || before[0].Size != 5 {
		t.Fatalf("List = %v, %v", before, err)
	}
	err = objects.Put(ctx, "v/a/1/x", []byte("second"))
	data, getErr := objects.Get(ctx, "v/a/1/x")
	after, listErr := objects.List(ctx, "v/a")
	if errors.Join(err, getErr, listErr) != nil || string(data) != "second" || after[0].Version == before[0].Version {
		t.Fatalf("after a second Put: %q, %v, %v", data, after, errors.Join(err, getErr, listErr))
	}
	if err := errors.Join(objects.Delete(ctx), objects.Delete(ctx, "v/a/1/x", "v/a/y", "v/missing")); err != nil {
		t.Fatal(err)
	}
	if _, err := objects.Get(ctx, "v/a/y"); !errors.Is(err, storage.ErrNotFound) {
		t.Errorf("Get of a deleted object: %v", err)
	}
	if remaining, err := objects.List(ctx, "v/a"); err != nil || len(remaining) > 0 {
		t.Errorf("List after Delete = %v, %v", remaining, err)
	}
	if names, err := objects.ListDirectories(ctx, "v"); !slices.Equal(names, []string{"ab"}) {
		t.Errorf("ListDirectories = %v, %v", names, err)
	}
}

func TestLoadS3Key(t *testing.T) {
	for content, isValid := range map[string]bool{"id:se/cret": true, "\ufeffid:se/cret\r\n": true, "se/cret": false, "id\nid:se/cret": false} {
		path := filepath.Join(t.TempDir(), "key")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		key, err := storage.LoadS3Key(path)
		if (key == storage.S3Key{ID: "id", Secret: "se/cret"}) != isValid || !isValid && strings.Contains(err.Error(), "se/cret") {
			t.Errorf("%q gives %v, %v", content, key, err)
		}
	}
}
