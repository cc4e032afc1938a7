package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// nodeMemoryLimit is each node's RLIMIT_DATA. The Go runtime exits when an allocation exceeds it.
	nodeMemoryLimit = 512 << 20

	limitedViewerCount, limitedHostCount, limitedShowCount = 8, 6, 4
	limitedCacheMiB, limitedConnectionCount                = 3, 50
)

// limitedCluster has one relay and one gateway with low limits.
type limitedCluster struct {
	*localcluster.Cluster
	relay, gateway *localcluster.Node
}

func TestEveryLimitHoldsWhileAViewerPlays(t *testing.T) {
	cluster := sdkCluster{startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}},
		Configure: func(node *localcluster.Node) {
			relay := &node.Config.Relay
			relay.Capacity, relay.MaxHosts, relay.MaxShows, relay.MaxCacheMiB = limitedViewerCount, limitedHostCount, limitedShowCount, limitedCacheMiB
			node.Config.Gateway.MaxConnections = limitedConnectionCount
			node.Environment = []string{"GOMAXPROCS=4"} // Thread stacks count against the memory limit.
		},
	}), t}
	for _, node := range cluster.Nodes {
		requireNoError(t, unix.Prlimit(node.GetPID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: nodeMemoryLimit, Max: nodeMemoryLimit}, nil))
	}
	cluster.startClient("publish", auth.RolePublisher)
	bystander := cluster.playAsSubject("bystander")
	c := limitedCluster{cluster.Cluster, cluster.GetNode("relay-1"), cluster.GetNode("gateway-1")}
	// The cases that leave the relay full come last.
	for _, limit := range []struct {
		name   string
		exceed func(*testing.T)
	}{
		{"request size", c.exceedRequestSizes}, {"datagram size", c.exceedDatagramSize},
		{"frame size", c.exceedFrameSize}, {"cache size", c.exceedCacheSize},
		{"pending handshakes", c.exceedPendingHandshakes},
		{"gateway connections", c.exceedGatewayConnections}, {"relay connections", c.exceedRelayConnections},
		{"shows, hosts and viewers", c.exceedSessionCounts},
	} {
		t.Run(limit.name, limit.exceed)
		bystander.waitForFrames()
		t.Logf("after %s: relay RSS %.0f MiB", limit.name, c.readMetric(t, "process_resident_memory_bytes")/(1<<20))
	}
	if statistics := bystander.GetStatistics(); statistics.JoinCount != 1 {
		t.Errorf("statistics = %+v, expected one join", statistics)
	}
}

func (c limitedCluster) readMetric(t *testing.T, name string) float64 {
	value, err := c.relay.GetMetric(t.Context(), name)
	requireNoError(t, err)
	return value
}

func (c limitedCluster) postOffer(t *testing.T, expectedStatus int, protocol signaling.Protocol, show string) {
	t.Helper()
	token := signToken(t, c.Cluster, show, map[signaling.Protocol]auth.Role{signaling.WHEP: auth.RoleViewer, signaling.WHIP: auth.RolePublisher}[protocol])
	requireResponse(t, expectedStatus, "POST", signaling.BuildEndpointURL(c.GetGatewayURL(), show, protocol), token, buildOffer(protocol))
}

func (c limitedCluster) exceedRequestSizes(t *testing.T) {
	url, offer := signaling.BuildEndpointURL(c.GetGatewayURL(), sdkShow, signaling.WHEP), buildOffer(signaling.WHEP)
	requireResponse(t, http.StatusRequestEntityTooLarge, "POST", url, signToken(t, c.Cluster, sdkShow, auth.RoleViewer), offer+strings.Repeat("a=x\r\n", signaling.MaxSDPSize/5))
	_, text := requireResponse(t, http.StatusUnauthorized, "POST", url, strings.Repeat("x", auth.MaxTokenSize+1), offer)
	requireContains(t, text, "exceeds the limit")
	requireResponse(t, http.StatusRequestHeaderFieldsTooLarge, "POST", url, strings.Repeat("x", 32<<10), offer)
}

func dialNode(t *testing.T, network string, address fmt.Stringer, data []byte) net.Conn {
	conn, err := net.DialTimeout(network, address.String(), waitTimeout)
	requireNoError(t, err)
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		requireNoError(t, tcp.SetLinger(0)) // Leaves no port in TIME_WAIT.
	}
	t.Cleanup(func() { conn.Close() })
	_, _ = conn.Write(data) // A node at its limit may have closed the connection.
	return conn
}

// requireClosure waits for less than the 30 s after which a relay closes any silent connection.
func requireClosure(t *testing.T, conn net.Conn) {
	t.Helper()
	requireNoError(t, conn.SetReadDeadline(time.Now().Add(20*time.Second)))
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the node has not closed the connection")
	}
}

func (c limitedCluster) exceedDatagramSize(t *testing.T) {
	datagram := make([]byte, udpio.MaxReceiveSize+1)
	dialNode(t, "udp", c.relay.Config.Relay.Listen, datagram)
	waitForMetricRange(t, c.relay, "liverelay_receive_drops_total", 1, 1)
	requireClosure(t, dialNode(t, "tcp", c.relay.Config.Relay.Listen, udpio.AppendFramed(udpio.AppendFramed(nil, []byte{0}), datagram)))
}

// paddedDemo lengthens the last slice of each keyframe.
type paddedDemo struct {
	*source.Demo
	padding []byte
}

func (p paddedDemo) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	frame, next := p.Demo.ReadFrame(now)
	if frame != nil && frame.Track.IsVideo() && frame.Keyframe {
		frame.Data = slices.Concat(frame.Data, p.padding)
	}
	return frame, next
}

func (c limitedCluster) publishLargeKeyframes(t *testing.T, show string, size int) {
	options := publisher.Options{
		URL: signaling.BuildEndpointURL(c.GetGatewayURL(), show, signaling.WHIP), Token: signToken(t, c.Cluster, show, auth.RolePublisher),
		Sources: []source.Source{paddedDemo{source.NewDemo(), bytes.Repeat([]byte{0xFF}, size)}},
	}
	result := make(chan error)
	go func() { result <- publisher.Publish(t.Context(), options) }()
	t.Cleanup(func() { requireNoError(t, <-result) })
}

func (c limitedCluster) exceedFrameSize(t *testing.T) {
	const metric = "liverelay_whip_dropped_frames_total"
	previousCount := c.readMetric(t, metric)
	c.publishLargeKeyframes(t, "show-1", media.MaxFrameSize)
	waitForMetricRange(t, c.relay, metric, previousCount+1, math.Inf(1))
}

// exceedCacheSize publishes two shows whose two latest keyframes alone need 4 MiB.
func (c limitedCluster) exceedCacheSize(t *testing.T) {
	const metric, packetSize = "liverelay_whip_received_packets_total", 1200
	expectedCount := c.readMetric(t, metric) + 7<<20/packetSize
	c.publishLargeKeyframes(t, "show-1", 1<<20)
	c.publishLargeKeyframes(t, "show-2", 1<<20)
	var maxSize float64
	waitUntil(t, func() error {
		maxSize = max(maxSize, c.readMetric(t, "liverelay_cache_bytes"))
		if count := c.readMetric(t, metric); count < expectedCount || maxSize < 2<<20 {
			return fmt.Errorf("%v of %v packets have arrived, and at most %v bytes were cached", count, expectedCount, maxSize)
		}
		return nil
	})
	if maxSize > limitedCacheMiB<<20 {
		t.Errorf("the cache held %v bytes, expected at most %d MiB", maxSize, limitedCacheMiB)
	}
}

// exceedPendingHandshakes abandons joins until the relay keeps no state for them. A fast machine reaches
// the limit of unfinished joins first, and a slow one that of the handshake queue.
func (c limitedCluster) exceedPendingHandshakes(t *testing.T) {
	bootstrap, err := control.ParseBootstrap(sdkCluster{c.Cluster, t}.fetchBootstrap())
	requireNoError(t, err)
	config := viewer.Config{Regions: [][]netip.AddrPort{{c.relay.Config.Relay.Listen.AddrPort}}, Show: sdkShow, Token: "unused"}
	config.Trust, err = viewer.NewTrust(bootstrap.RootKeys)
	requireNoError(t, err)
	conn := openSocket(t, 0)
	waitUntil(t, func() error {
		for range 3000 {
			viewer.New(time.Now(), config).Poll(time.Now(), conn)
			conn.Flush()
		}
		for _, status := range []control.Status{control.StatusChallenge, control.StatusRetryAfter} {
			if c.readMetric(t, fmt.Sprintf("liverelay_responses_total{status=%q}", status)) > 0 {
				return nil
			}
		}
		return errors.New("the relay has sent no challenge and no retry-after")
	})
}

func (c limitedCluster) exceedGatewayConnections(t *testing.T) {
	var conns []net.Conn
	for range 2 * limitedConnectionCount {
		conn := dialNode(t, "tcp", c.gateway.Config.Gateway.Listen, []byte("GET /v1/bootstrap HTTP/1.1\r\nHost: gateway\r\n\r\n"))
		_, err := conn.Read(make([]byte, 1))
		requireNoError(t, err)
		conns = append(conns, conn)
	}
	for _, conn := range conns[:limitedConnectionCount/5] {
		requireClosure(t, conn)
	}
}

func (c limitedCluster) exceedRelayConnections(t *testing.T) {
	var limit unix.Rlimit
	if requireNoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)); limit.Cur < udpio.MaxTCPConnections+1000 {
		t.Skipf("RLIMIT_NOFILE is %d, which is too low for %d connections", limit.Cur, udpio.MaxTCPConnections)
	}
	const excessCount, relayIdleTimeout = 100, 30 * time.Second
	var conns []net.Conn
	startTime := time.Now()
	for range udpio.MaxTCPConnections + excessCount {
		conns = append(conns, dialNode(t, "tcp", c.relay.Config.Relay.Listen, udpio.AppendFramed(nil, []byte{0})))
	}
	for _, conn := range conns[:excessCount] {
		requireClosure(t, conn)
	}
	if duration := time.Since(startTime); duration >= relayIdleTimeout {
		t.Errorf("the oldest connections were closed after %v, expected an eviction before the idle timeout of %v", duration, relayIdleTimeout)
	}
	newest := conns[len(conns)-1]
	requireNoError(t, newest.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := io.Copy(io.Discard, newest); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("reading the newest connection ended with %v, expected it to stay open", err)
	}
}

func (c limitedCluster) exceedSessionCounts(t *testing.T) {
	for index := 1; index < limitedShowCount; index++ {
		c.postOffer(t, http.StatusCreated, signaling.WHEP, fmt.Sprint("show-", index))
	}
	c.postOffer(t, http.StatusServiceUnavailable, signaling.WHEP, "excess")
	c.postOffer(t, http.StatusServiceUnavailable, signaling.WHIP, "excess")
	for protocol, freeCount := range map[signaling.Protocol]int{signaling.WHEP: limitedViewerCount - limitedShowCount, signaling.WHIP: limitedHostCount - 1} {
		for range freeCount {
			c.postOffer(t, http.StatusCreated, protocol, "show-1")
		}
		for range 100 {
			c.postOffer(t, http.StatusServiceUnavailable, protocol, "show-1")
		}
	}
}
