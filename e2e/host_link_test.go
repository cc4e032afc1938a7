package e2e

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// ffmpegDefaults leaves every encoder and muxer option at its default (High profile, a GOP of 250 frames,
// a history of 512 packets), except the two without which ffmpeg's WHIP muxer refuses to start.
const ffmpegDefaults = "-re -f lavfi -i testsrc2=s=320x180:r=30 -re -f lavfi -i sine -bf 0 -ac 2"

var (
	udpCandidatePattern = regexp.MustCompile(`(a=candidate:\S+ 1 udp \d+) 127\.0\.0\.1 (\d+)`)
	tcpCandidatePattern = regexp.MustCompile(`a=candidate:.* tcptype .*\n`)
)

// hostLink is an emulated link between any WHIP client and its origin.
type hostLink struct {
	parameters link.Parameters
	// countCopies, if set, returns how many copies of a datagram enter the link.
	// Each session calls it from one goroutine.
	countCopies func(direction link.Direction, datagram []byte) int
	// listenAddress is where the host sends its media. The default is 127.0.0.1.
	listenAddress netip.Addr
	// networkNumber, if set, gives the host another address at the origin whenever it changes.
	networkNumber *atomic.Int64
}

// startGatewayProxy returns a URL that stands for gatewayURL. The answers that it passes on route their
// session's media over the link. Session i has the seed i.
func (l hostLink) startGatewayProxy(t *testing.T, gatewayURL string) string {
	target, err := url.Parse(gatewayURL)
	requireNoError(t, err)
	l.listenAddress = cmp.Or(l.listenAddress, netip.MustParseAddr("127.0.0.1"))
	var sessionCount atomic.Uint64
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return err
		}
		if match := udpCandidatePattern.FindSubmatch(body); match != nil {
			port, err := l.startForwarder(t.Context(), "127.0.0.1:"+string(match[2]), sessionCount.Add(1))
			if err != nil {
				return err
			}
			body = udpCandidatePattern.ReplaceAll(body, fmt.Appendf(nil, "$1 %s %d", l.listenAddress, port))
			body = tcpCandidatePattern.ReplaceAll(body, nil)
		}
		response.Header.Set("Content-Length", strconv.Itoa(len(body)))
		response.Body = io.NopCloser(bytes.NewReader(body))
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

// startForwarder returns a UDP port that stands for originAddress. The port closes once the origin's is
// closed, so that the host gets the ICMP error that it would get on a direct path.
func (l hostLink) startForwarder(ctx context.Context, originAddress string, seed uint64) (port int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	originSide, err := net.Dial("udp4", originAddress)
	if err != nil {
		cancel()
		return 0, err
	}
	firstSocket := originSide
	context.AfterFunc(ctx, func() { firstSocket.Close() })
	hostSide, err := net.ListenUDP("udp4", &net.UDPAddr{IP: l.listenAddress.AsSlice()})
	if err != nil {
		cancel()
		return 0, err
	}
	context.AfterFunc(ctx, func() { hostSide.Close() })

	var hostAddress atomic.Pointer[net.UDPAddr]
	input := make(chan link.Packet[struct{}])
	currentNumber := cmp.Or(l.networkNumber, new(atomic.Int64))
	socketNumber := currentNumber.Load()
	readDatagrams := func(direction link.Direction, socket *net.UDPConn, number int64) {
		defer cancel()
		for {
			buffer := make([]byte, 1500)
			size, source, err := socket.ReadFromUDP(buffer)
			if err != nil {
				return
			}
			if direction == link.Uplink {
				hostAddress.Store(source)
			} else if number != currentNumber.Load() {
				continue
			}
			select {
			case input <- link.Packet[struct{}]{Direction: direction, Data: buffer[:size]}:
			case <-ctx.Done():
			}
		}
	}
	go readDatagrams(link.Uplink, hostSide, socketNumber)
	go readDatagrams(link.Downlink, originSide.(*net.UDPConn), socketNumber)
	go shapeDatagrams(ctx, link.NewPipe[struct{}](time.Now(), l.parameters, seed), input, l.countCopies, func(packet link.Packet[struct{}]) {
		if number := currentNumber.Load(); number != socketNumber {
			socket, err := net.Dial("udp4", originAddress)
			if err != nil {
				cancel()
				return
			}
			context.AfterFunc(ctx, func() { socket.Close() })
			originSide, socketNumber = socket, number
			go readDatagrams(link.Downlink, socket.(*net.UDPConn), number)
		}
		if packet.Direction == link.Downlink {
			_, _ = hostSide.WriteToUDP(packet.Data, hostAddress.Load()) // A failure is a lost packet.
		} else if _, err := originSide.Write(packet.Data); err != nil {
			cancel()
		}
	})
	return hostSide.LocalAddr().(*net.UDPAddr).Port, nil
}

// shapeDatagrams passes input through pipe. countCopies is that of a hostLink.
func shapeDatagrams[Address any](
	ctx context.Context, pipe *link.Pipe[Address], input <-chan link.Packet[Address], countCopies func(link.Direction, []byte) int,
	deliver func(link.Packet[Address]),
) {
	for {
		var deliveryTimer <-chan time.Time
		if deliveryTime := pipe.GetNextDeliveryTime(); !deliveryTime.IsZero() {
			deliveryTimer = time.After(time.Until(deliveryTime))
		}
		select {
		case packet := <-input:
			copyCount := 1
			if countCopies != nil {
				copyCount = countCopies(packet.Direction, packet.Data)
			}
			for range copyCount {
				pipe.Send(time.Now(), packet.Direction, packet.Address, packet.Data)
			}
		case <-deliveryTimer:
			if packet, ok := pipe.Receive(time.Now()); ok {
				deliver(packet)
			}
		case <-ctx.Done():
			return
		}
	}
}

// ffmpegHost is ffmpeg under a supervisor, which restarts it whenever it exits.
type ffmpegHost struct {
	process   atomic.Pointer[os.Process]
	exitCount atomic.Int64
}

// startFFmpegOverLink publishes until the test ends. arguments are ffmpeg's inputs and encoder options,
// such as ffmpegDefaults. The gateway must serve plain HTTP.
func (s mediaShow) startFFmpegOverLink(arguments string, uplink hostLink) *ffmpegHost {
	const restartDelay = 200 * time.Millisecond
	_, token := s.getEndpoint(signaling.WHIP)
	gatewayURL := uplink.startGatewayProxy(s.t, s.cluster.GetGatewayURL())
	commandLine := strings.Fields("-v warning " + arguments + " -f whip -authorization " + token)
	commandLine = append(commandLine, signaling.BuildEndpointURL(gatewayURL, s.name, signaling.WHIP))
	executable := testtool.FindProgram(s.t, "ffmpeg")
	log, err := os.Create(filepath.Join(s.t.TempDir(), "ffmpeg.log"))
	requireNoError(s.t, err)

	host := &ffmpegHost{}
	var supervisor sync.WaitGroup
	supervisor.Go(func() {
		for ; s.t.Context().Err() == nil; time.Sleep(restartDelay) {
			command := exec.CommandContext(s.t.Context(), executable, commandLine...)
			command.Stderr = log
			if command.Start() == nil {
				host.process.Store(command.Process)
				_ = command.Wait() // The log has the reason.
				host.exitCount.Add(1)
			}
		}
	})
	s.t.Cleanup(func() {
		supervisor.Wait()
		log.Close()
		if text, err := os.ReadFile(log.Name()); s.t.Failed() {
			s.t.Logf("log of ffmpeg (%v):\n%.3000s", err, text)
		}
	})
	return host
}
