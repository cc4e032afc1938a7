// Package storage keeps objects in a directory or in an S3 bucket.
package storage

import (
	"context"
	"errors"
)

// ErrNotFound is the error of Get for a key without an object.
var ErrNotFound = errors.New("object not found")

// Object describes one object of a listing.
type Object struct {
	Key  string
	Size int64
	// Version changes whenever the content does.
	Version string
}

// Storage maps keys, which are paths with slashes, to objects. A reader sees each completed write, and no partial one.
type Storage interface {
	Put(ctx context.Context, key string, data []byte) error
	Get(ctx context.Context, key string) ([]byte, error)
	// List returns the objects at any depth below directory, which has no trailing slash.
	List(ctx context.Context, directory string) ([]Object, error)
	// ListDirectories returns the names of the directories directly below directory.
	ListDirectories(ctx context.Context, directory string) ([]string, error)
	// Delete ignores the keys that have no object.
	Delete(ctx context.Context, keys ...string) error
}

// ListKeys returns the keys of objects.
func ListKeys(objects []Object) (keys []string) {
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}
