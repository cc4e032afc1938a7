package store_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

const rooflineSessionCount = 400_000

// BenchmarkRoofline measures alone each resource that the store needs, without the store's code.
// Run it with -cpu 1, so that TLS counts the CPU time of both ends. See journal/store-cost.md.
func BenchmarkRoofline(b *testing.B) {
	for _, recordCount := range []int{1, 6000, rooflineSessionCount} {
		b.Run(fmt.Sprintf("Fsync%d", recordCount), func(b *testing.B) { measureDurableAppend(b, recordCount) })
	}
	b.Run("TLS", measureTLSBandwidth)
	b.Run("MemoryCopy", func(b *testing.B) {
		source, destination := generateRandomBytes(rooflineSessionCount*protocol.RecordSize), generateRandomBytes(rooflineSessionCount*protocol.RecordSize)
		b.SetBytes(int64(len(source)))
		for b.Loop() {
			copy(destination, source)
		}
	})
	b.Run("RandomUpdate", func(b *testing.B) {
		records := generateRandomBytes(store.ReplicaCount * rooflineSessionCount * protocol.RecordSize)
		for b.Loop() {
			records[rand.N(store.ReplicaCount*rooflineSessionCount)*protocol.RecordSize]++
		}
	})
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func measureDurableAppend(b *testing.B, recordCount int) {
	file, err := os.Create(filepath.Join(b.TempDir(), "log"))
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	records := generateRandomBytes(recordCount * protocol.RecordSize)
	for b.Loop() {
		_, err := file.Write(records)
		if err := errors.Join(err, file.Sync()); err != nil {
			b.Fatal(err)
		}
	}
}

func measureTLSBandwidth(b *testing.B) {
	keyring := authtest.New(b).GetKeyring("test")
	listener, err := tls.Listen("tcp", "127.0.0.1:0", keyring.GetServerTLSConfig())
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	var server errgroup.Group
	var receivedSize int64
	server.Go(func() error {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		defer conn.Close()
		receivedSize, err = io.Copy(io.Discard, conn)
		return err
	})
	conn, err := tls.Dial("tcp", listener.Addr().String(), keyring.GetClientTLSConfig())
	if err != nil {
		b.Fatal(err)
	}
	defer conn.Close()
	message := make([]byte, protocol.MaxBatchSize)
	b.SetBytes(protocol.MaxBatchSize)
	for b.Loop() {
		if _, err := conn.Write(message); err != nil {
			b.Fatal(err)
		}
	}
	if err := errors.Join(conn.CloseWrite(), server.Wait()); err != nil || receivedSize != int64(b.N)*protocol.MaxBatchSize {
		b.Fatalf("received %d bytes with error %v, expected %d bytes", receivedSize, err, b.N*protocol.MaxBatchSize)
	}
}
