package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/liverelay/liverelay/internal/support/fileio"
)

// formatVersion covers the segments, the snapshot and the list of voters. The latter two state it.
const formatVersion = 1

const (
	votersFile           = "voters.json"
	snapshotFile         = "snapshot"
	savedSnapshotFile    = "snapshot.saved"
	receivedSnapshotFile = "snapshot.received"
	segmentFileFormat    = "log.%016d"
	discardedPrefix      = "discarded."
)

// Disk is a voter's directory. Changes of names are durable on return, and a file's content after its Sync.
type Disk interface {
	// List returns the names in ascending order.
	List() ([]string, error)
	Open(name string) (io.ReadCloser, error)
	Create(name string) (File, error)
	Rename(oldName, newName string) error
	// Remove need not be durable.
	Remove(name string) error
}

// File is a file that is being written.
type File interface {
	io.WriteCloser
	Sync() error
}

type directory string

// OpenDirectory returns the Disk at path, which it creates if necessary. The caller excludes other processes.
func OpenDirectory(path string) (Disk, error) { return directory(path), fileio.MakeDirectory(path) }

func (d directory) getPath(name string) string              { return filepath.Join(string(d), name) }
func (d directory) List() ([]string, error)                 { return fs.Glob(os.DirFS(string(d)), "*") }
func (d directory) Open(name string) (io.ReadCloser, error) { return os.Open(d.getPath(name)) }
func (d directory) Remove(name string) error                { return os.Remove(d.getPath(name)) }

func (d directory) Create(name string) (File, error) {
	file, err := os.OpenFile(d.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	return file, errors.Join(err, fileio.SyncPath(string(d)))
}

func (d directory) Rename(oldName, newName string) error {
	return errors.Join(os.Rename(d.getPath(oldName), d.getPath(newName)), fileio.SyncPath(string(d)))
}

// syncInterval bounds a large file's dirty data, in bytes. Another file's fsync on the same disk may have to wait for it.
const syncInterval = 256 << 10

type syncingWriter struct {
	file             File
	size, syncedSize int64
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	size, err := w.file.Write(data)
	if w.size += int64(size); err == nil && w.size-w.syncedSize >= syncInterval {
		w.syncedSize, err = w.size, w.file.Sync()
	}
	return size, err
}

// writeFile makes the output of write durable under name.
func writeFile(disk Disk, name string, write func(io.Writer) error) (size int64, err error) {
	file, err := disk.Create(name)
	if err != nil {
		return 0, err
	}
	writer := &syncingWriter{file: file}
	err = errors.Join(write(writer), file.Sync(), file.Close())
	return writer.size, err
}

type storedVoters struct {
	Format int      `json:"format"`
	Voters []string `json:"voters"`
}

func checkFormat(format int) error {
	if format != formatVersion {
		return fmt.Errorf("the voter's data has format %d, expected %d: run the release that wrote it", format, formatVersion)
	}
	return nil
}

// readStoredVoters returns nil if the file is missing or damaged.
func readStoredVoters(disk Disk) ([]string, error) {
	file, err := disk.Open(votersFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	var stored storedVoters
	if isValid := json.NewDecoder(file).Decode(&stored) == nil; !isValid {
		return nil, nil
	}
	return stored.Voters, checkFormat(stored.Format)
}

func writeStoredVoters(disk Disk, voters []string) error {
	encode := func(writer io.Writer) error {
		return json.NewEncoder(writer).Encode(storedVoters{formatVersion, voters})
	}
	if _, err := writeFile(disk, votersFile+".new", encode); err != nil {
		return err
	}
	return disk.Rename(votersFile+".new", votersFile)
}

// DiscardFiles empties the disk, but keeps its files under other names, for an operator who needs them after all.
func DiscardFiles(disk Disk) error {
	names, err := disk.List()
	for _, name := range names {
		if strings.HasPrefix(name, discardedPrefix) {
			err = errors.Join(err, disk.Remove(name))
		}
	}
	for _, name := range names {
		if !strings.HasPrefix(name, discardedPrefix) {
			err = errors.Join(err, disk.Rename(name, discardedPrefix+name))
		}
	}
	return err
}
