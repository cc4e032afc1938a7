package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/liverelay/liverelay/internal/node/config"
)

// Ports lie below 16384, and so below the default ephemeral ranges and most widened ones, so that the
// kernel does not assign a stopped node's port to another socket.
const (
	firstPort       = 10000
	portBlockSize   = 5
	portBlockCount  = 1270
	maxPortAttempts = 200
)

var loopback = netip.MustParseAddr("127.0.0.1")

// portBlock is the ports of one node. A listener on the block's first port is the lock that
// excludes other clusters, in any process, also while the node is stopped.
type portBlock struct {
	lock                        net.Listener
	service, gossip, rpc, admin config.Address
}

func reservePortBlock() (block portBlock, err error) {
	for range maxPortAttempts {
		if block, err = lockPortBlock(firstPort + portBlockSize*rand.N[uint16](portBlockCount)); err == nil {
			return block, nil
		}
	}
	return block, fmt.Errorf("no free block of loopback ports after %d attempts: %w", maxPortAttempts, err)
}

func newPortBlock(first netip.AddrPort) (block portBlock) {
	for index, address := range block.listAddresses() {
		address.AddrPort = netip.AddrPortFrom(first.Addr(), first.Port()+1+uint16(index))
	}
	return block
}

func (b *portBlock) listAddresses() []*config.Address {
	return []*config.Address{&b.service, &b.gossip, &b.rpc, &b.admin}
}

func lockPortBlock(port uint16) (block portBlock, err error) {
	first := netip.AddrPortFrom(loopback, port)
	block = newPortBlock(first)
	if block.lock, err = net.Listen("tcp", first.String()); err != nil {
		return block, err
	}
	for _, address := range block.listAddresses() {
		if err := checkPortIsFree(address.String()); err != nil {
			block.lock.Close()
			return block, err
		}
	}
	return block, nil
}

func checkPortIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}
