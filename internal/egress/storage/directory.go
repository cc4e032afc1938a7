package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/liverelay/liverelay/internal/support/fileio"
)

// Directory is a Storage with one file for each object.
type Directory struct {
	root string
}

// OpenDirectory creates root if necessary.
func OpenDirectory(root string) (*Directory, error) {
	return &Directory{root: root}, fileio.MakeDirectory(root)
}

func (d *Directory) getPath(key string) string { return filepath.Join(d.root, filepath.FromSlash(key)) }

// Put implements Storage.
func (d *Directory) Put(_ context.Context, key string, data []byte) (err error) {
	for range 3 { // A concurrent Delete may remove the new directory while it is empty.
		if err = fileio.MakeDirectory(d.getPath(path.Dir(key))); err == nil {
			err = fileio.WriteAtomically(d.getPath(key), data, 0o600)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// Get implements Storage.
func (d *Directory) Get(_ context.Context, key string) ([]byte, error) {
	data, err := os.ReadFile(d.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", key, ErrNotFound)
	}
	return data, err
}

// List implements Storage. It skips the temporary files of Put.
func (d *Directory) List(_ context.Context, directory string) (objects []Object, _ error) {
	err := fs.WalkDir(os.DirFS(d.root), directory, func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), ".") {
			return ignoreAbsence(err)
		}
		info, err := entry.Info()
		if err == nil {
			objects = append(objects, Object{key, info.Size(), fmt.Sprintf("%d-%d", info.Size(), info.ModTime().UnixNano())})
		}
		return ignoreAbsence(err)
	})
	return objects, err
}

// ListDirectories implements Storage.
func (d *Directory) ListDirectories(_ context.Context, directory string) (names []string, _ error) {
	entries, err := os.ReadDir(d.getPath(directory))
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, ignoreAbsence(err)
}

// Delete implements Storage. It also removes the directories that become empty.
func (d *Directory) Delete(_ context.Context, keys ...string) error {
	for _, key := range keys {
		if err := ignoreAbsence(os.Remove(d.getPath(key))); err != nil {
			return err
		}
		for parent := path.Dir(key); parent != "." && os.Remove(d.getPath(parent)) == nil; {
			parent = path.Dir(parent)
		}
	}
	return nil
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
