package nodenet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/liverelay/liverelay/internal/loadtest/proxy"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// IsolateNode silently cuts all traffic between node and the other nodes, in both directions, until restore is
// called: gossip, node RPC, the store and media. Viewers, hosts and the admin API still reach the node. It
// panics without Options.CanIsolate.
func (n *Network) IsolateNode(node *localcluster.Node) (restore func()) {
	if !n.options.CanIsolate {
		panic("nodenet: IsolateNode requires Options.CanIsolate")
	}
	count, entry := &n.endpoints[node].isolationCount, &isolatedProcess{node: node}
	count.Add(1)
	n.isolation.addProcess(entry)
	return func() {
		count.Add(-1)
		n.isolation.removeProcess(entry)
	}
}

func (e *endpoint) isIsolated() bool { return e.isolationCount.Load() > 0 }

// inboundConditions is the proxy.TCPPath of connections to the node from its own region.
func (e *endpoint) inboundConditions(*rand.Rand) proxy.Conditions {
	return proxy.Conditions{Blocked: e.isIsolated()}
}

// proxyGossipAddress puts proxies for UDP and TCP, which share one port, at node's gossip address.
func (n *Network) proxyGossipAddress(node *endpoint) error {
	if node.Role == config.RoleStore {
		return nil
	}
	gossip := &node.Config.Gossip
	address, err := n.listenUDP(node, gossip.Listen.AddrPort)
	if err != nil {
		return err
	}
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	findPath := n.isolation.blockIsolatedClients(node.inboundConditions)
	go n.tcp.Serve(n.ctx, listener, gossip.Listen.AddrPort, n.seeds.Uint64(), findPath)
	for _, other := range n.cluster.Nodes {
		replaceAddress(other.Config.Gossip.Seeds, gossip.Advertise, address)
	}
	gossip.Advertise.AddrPort = address
	return nil
}

func (n *Network) proxyRPCAddress(node *endpoint) error {
	if node.Role == config.RoleStore {
		return nil
	}
	address, err := n.listenTCP(node.Config.RPC.Listen, node.inboundConditions)
	for _, other := range n.cluster.Nodes {
		replaceAddress(other.Config.Regions[node.region-1].Peers, node.Config.RPC.Advertise, address)
	}
	node.Config.RPC.Advertise.AddrPort = address
	return err
}

// isolationTable recognizes the TCP connections that isolated nodes opened. All nodes dial from 127.0.0.1, so
// only the kernel knows which of the cluster's processes owns a connection.
type isolationTable struct {
	mutex     sync.Mutex
	processes []*isolatedProcess
	err       error
}

// portPair is a connection as its client sees it.
type portPair struct{ local, remote int }

type isolatedProcess struct {
	node *localcluster.Node
	// connections is complete for the connections that were accepted before listTime.
	connections []portPair
	listTime    time.Time
}

func (t *isolationTable) addProcess(process *isolatedProcess) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.processes = append(t.processes, process)
}

func (t *isolationTable) removeProcess(process *isolatedProcess) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.processes = slices.DeleteFunc(t.processes, func(other *isolatedProcess) bool { return other == process })
}

func (t *isolationTable) firstError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.err
}

// blockIsolatedClients gives each connection path, and also blocks it while its client is isolated.
func (t *isolationTable) blockIsolatedClients(path proxy.TCPPath) func(net.Conn) proxy.TCPPath {
	return func(client net.Conn) proxy.TCPPath {
		ports := portPair{client.RemoteAddr().(*net.TCPAddr).Port, client.LocalAddr().(*net.TCPAddr).Port}
		acceptTime := time.Now()
		return func(random *rand.Rand) proxy.Conditions {
			conditions := path(random)
			conditions.Blocked = conditions.Blocked || t.hasConnection(ports, acceptTime)
			return conditions
		}
	}
}

func (t *isolationTable) hasConnection(ports portPair, acceptTime time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, process := range t.processes {
		if process.listTime.Before(acceptTime) {
			process.listTime = time.Now()
			var err error
			process.connections, err = listConnections(process.node.GetPID())
			if hasExited := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH); !hasExited {
				t.err = cmp.Or(t.err, err)
			}
		}
		if slices.Contains(process.connections, ports) {
			return true
		}
	}
	return false
}

// listConnections returns the IPv4 TCP sockets of a process.
func listConnections(processID int) (connections []portPair, err error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	process, err := files.Proc(processID)
	if err != nil {
		return nil, err
	}
	descriptors, err := process.FileDescriptorTargets()
	if err != nil {
		return nil, err
	}
	sockets, err := files.NetTCP() //nolint:staticcheck // Its replacement needs a kernel with CONFIG_INET_DIAG.
	for _, socket := range sockets {
		if socket.Inode != 0 && slices.Contains(descriptors, fmt.Sprintf("socket:[%d]", socket.Inode)) {
			connections = append(connections, portPair{int(socket.LocalPort), int(socket.RemPort)})
		}
	}
	return connections, err
}
