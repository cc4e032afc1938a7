package replicated

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// The log is a FIFO, which can be read like a file, but fails each fsync with EINVAL.
func TestStoreSyncsItsLogWhenItOpensIt(t *testing.T) {
	options := Options{IsStore: true, Directory: t.TempDir(), Logger: quietLogger}
	path := filepath.Join(options.Directory, logFileName)
	requireNoError(t, syscall.Mkfifo(path, 0o600))
	result := make(chan error, 1)
	go func() {
		_, err := Open(Schema[testEntry]{Name: "test"}, options)
		result <- err
	}()
	requireNoError(t, os.WriteFile(path, []byte(logHeader+"\n"), 0o600))
	for len(result) == 0 {
		// Each further open of the FIFO waits for a writer.
		if writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			requireNoError(t, writer.Close())
		}
		time.Sleep(time.Millisecond)
	}
	if err := <-result; !errors.Is(err, syscall.EINVAL) {
		t.Errorf("err = %v, expected the EINVAL of an fsync", err)
	}
}
