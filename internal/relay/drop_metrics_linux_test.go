package relay

import (
	"bytes"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/vishvananda/netlink"

	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/support/metric/metrictest"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// runInNetworkNamespace repeats the calling test in a process with a private loopback interface, and calls run there.
func runInNetworkNamespace(t *testing.T, run func(loopback netlink.Link)) {
	const markerVariable = "LIVERELAY_TEST_IN_NAMESPACE"
	if os.Getenv(markerVariable) != "" {
		loopback := must(netlink.LinkByName("lo"))
		if err := netlink.LinkSetUp(loopback); err != nil {
			t.Skipf("cannot configure a network namespace: %v", err)
		}
		run(loopback)
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), markerVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	switch _, hasFailed := errors.AsType[*exec.ExitError](err); {
	case hasFailed:
		t.Fatalf("%s", output)
	case err != nil || bytes.Contains(output, []byte("--- SKIP")):
		t.Skipf("cannot use a network namespace: %v\n%s", err, output)
	}
}

// sendBurstToSelf sends datagramCount datagrams from a socket to itself, and returns the socket's metrics.
func sendBurstToSelf(t *testing.T, datagramCount int) *prometheus.Registry {
	conn := must(udpio.Listen(udpio.Options{Address: netip.MustParseAddrPort("127.0.0.1:0")}))
	t.Cleanup(func() { _ = conn.Close() })
	registry := prometheus.NewRegistry()
	registerSocketMetrics(metric.NewFactory(registry), []*udpio.Conn{conn}, slog.New(slog.DiscardHandler))
	for range datagramCount {
		conn.AppendDatagram(udpio.Path{Remote: conn.GetLocalAddress()}, udpio.MaxDatagramSize)
	}
	conn.Flush()
	return registry
}

func TestSendDropsIncludeTheInterfaceQueue(t *testing.T) {
	runInNetworkNamespace(t, func(loopback netlink.Link) {
		// The bucket and the queue hold fewer than 10 datagrams, and one leaves every 13 s.
		const datagramCount, bytesPerSecond = 1000, 100
		err := netlink.QdiscAdd(&netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: loopback.Attrs().Index, Parent: netlink.HANDLE_ROOT},
			Rate:       bytesPerSecond, Limit: 8000, Buffer: netlink.Xmittime(bytesPerSecond, 3000),
		})
		if errors.Is(err, syscall.ENOENT) {
			t.Skip("the kernel has no tbf queueing discipline")
		}
		registry := sendBurstToSelf(t, datagramCount)
		count := metrictest.ReadCounter(t, registry, "liverelay_send_drops_total")
		if err != nil || count < datagramCount-10 || count > datagramCount {
			t.Errorf("%d send drops, expected almost %d; err = %v", count, datagramCount, err)
		}
	})
}

func TestReceiveDropsIncludeTheSocketBuffer(t *testing.T) {
	// The kernel doubles the requested buffer size.
	const datagramCount = 2*udpio.SocketBufferSize/udpio.MaxDatagramSize + 1000
	registry := sendBurstToSelf(t, datagramCount)
	count := metrictest.ReadCounter(t, registry, "liverelay_receive_drops_total")
	if count == 0 || count >= datagramCount {
		t.Errorf("%d receive drops, expected a part of %d", count, datagramCount)
	}
}
