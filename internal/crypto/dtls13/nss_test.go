package dtls13

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

// buildNSSClient compiles testdata/nss_client.c against the installation that holds nss-config.
func buildNSSClient(t *testing.T) string {
	t.Helper()
	configPath := testtool.FindProgram(t, "nss-config")
	version, err := exec.CommandContext(t.Context(), configPath, "--version").Output()
	requireNoError(t, err)
	var minorVersion int
	_, err = fmt.Sscanf(string(version), "3.%d", &minorVersion)
	requireNoError(t, err)
	if minorVersion < 118 {
		testtool.ReportMissing(t, "nss-config of NSS 3.118 or later") // 3.87 offers only a draft of DTLS 1.3.
	}
	prefix := filepath.Dir(filepath.Dir(configPath))
	executable := filepath.Join(t.TempDir(), "nss_client")
	output, err := exec.CommandContext(t.Context(), "cc", "-o", executable, "testdata/nss_client.c",
		"-I"+prefix+"/include/nss", "-I"+prefix+"/include/nspr", "-L"+prefix+"/lib", "-Wl,-rpath,"+prefix+"/lib",
		"-lssl3", "-lnss3", "-lnspr4").CombinedOutput()
	if err != nil {
		t.Fatalf("compile the NSS client: %v\n%s", err, output)
	}
	return executable
}

func TestServerAgainstNSSClient(t *testing.T) {
	executable := buildNSSClient(t)
	for _, mode := range makeModes(t) {
		t.Run(mode.name, func(t *testing.T) {
			deadline := time.Now().Add(15 * time.Second)
			ctx, cancel := context.WithDeadline(t.Context(), deadline)
			defer cancel()
			socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
			requireNoError(t, err)
			defer socket.Close()
			requireNoError(t, socket.SetDeadline(deadline))
			clientSocket, err := net.DialUDP("udp4", nil, socket.LocalAddr().(*net.UDPAddr))
			requireNoError(t, err)
			defer clientSocket.Close()
			clientFile, err := clientSocket.File()
			requireNoError(t, err)
			defer clientFile.Close()

			var stdout bytes.Buffer
			command := exec.CommandContext(ctx, executable)
			if mode.psk != nil {
				command.Args = append(command.Args, string(mode.psk))
			}
			command.ExtraFiles, command.Stdout, command.Stderr = []*os.File{clientFile}, &stdout, os.Stderr
			requireNoError(t, command.Start())

			readDatagram := func() []byte {
				buffer := make([]byte, 1500)
				size, err := socket.Read(buffer)
				requireNoError(t, err)
				return buffer[:size]
			}
			writeDatagram := func(datagram []byte) {
				_, err := socket.WriteTo(datagram, clientSocket.LocalAddr())
				requireNoError(t, err)
			}
			conn, flight, err := mode.acceptHello(readDatagram())
			requireNoError(t, err)
			expected := exportSRTPMaterial(t, conn)
			writeDatagram(flight)
			var records [][]byte
			for len(records) == 0 {
				if datagram := readDatagram(); datagram[0] != contentHandshake { // Skips a retransmitted ClientHello.
					records, err = conn.HandleDatagram(datagram)
					requireNoError(t, err)
				}
			}
			if !bytes.Equal(records[0], expected) {
				t.Errorf("NSS exported %x, expected %x", records[0], expected)
			}
			writeDatagram(conn.AppendRecord(conn.AppendAck(nil), []byte("reply")))
			if err := command.Wait(); err != nil || stdout.String() != "reply" {
				t.Errorf("NSS client: err = %v, stdout = %q", err, stdout.String())
			}
		})
	}
}
