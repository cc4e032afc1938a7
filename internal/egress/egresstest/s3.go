package egresstest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

const s3StartTimeout = time.Minute

// S3Server is a MinIO process on loopback with one bucket. It ends with the test.
type S3Server struct {
	Options storage.S3Options
	// KeyFile is for egress.s3_key_file.
	KeyFile string

	t                  testing.TB
	directory, address string
	command            *exec.Cmd
}

// StartS3 returns once the server answers.
func StartS3(t testing.TB) *S3Server {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener.Close()
	s := &S3Server{t: t, directory: t.TempDir(), address: listener.Addr().String()}
	s.Options = storage.S3Options{URL: "http://" + s.address + "/recordings/shop", Key: storage.S3Key{ID: "test-id", Secret: "test-secret"}}
	s.KeyFile = filepath.Join(s.directory, "s3.key")
	// MinIO takes a directory of its drive as a bucket.
	if err := os.MkdirAll(filepath.Join(s.directory, "data", "recordings"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(s.KeyFile, []byte("test-id:test-secret\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s.Start()
	t.Cleanup(s.Kill)
	return s
}

// Open returns a new client.
func (s *S3Server) Open() storage.Storage {
	client, err := storage.OpenS3(s.Options)
	if err != nil {
		s.t.Fatal(err)
	}
	return client
}

// Start starts a killed server again, with its data.
func (s *S3Server) Start() {
	s.command = exec.Command(testtool.FindProgram(s.t, "minio"), "server", "--quiet", "--address", s.address,
		"--certs-dir", filepath.Join(s.directory, "certificates"), filepath.Join(s.directory, "data"))
	s.command.Env = append(os.Environ(), "MINIO_ROOT_USER="+s.Options.Key.ID, "MINIO_ROOT_PASSWORD="+s.Options.Key.Secret,
		"MINIO_BROWSER=off", "MINIO_UPDATE=off", "HOME="+s.directory)
	if err := s.command.Start(); err != nil {
		s.t.Fatal(err)
	}
	client := s.Open()
	for deadline := time.Now().Add(s3StartTimeout); ; time.Sleep(100 * time.Millisecond) {
		if _, err := client.List(s.t.Context(), "probe"); err == nil {
			return
		} else if time.Now().After(deadline) {
			s.Kill()
			s.t.Fatalf("MinIO does not answer: %v", err)
		}
	}
}

// Kill sends SIGKILL, and waits for the exit.
func (s *S3Server) Kill() {
	_ = s.command.Process.Kill() // It may have exited.
	_ = s.command.Wait()
}
