package main

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	loopbackIndex, senderIndex, peerIndex = 1, 100, 101
	// vethMTU is below the IPv6 minimum, so that no neighbor discovery packet changes the counters.
	vethMTU         = 1279
	vethInfoPeer    = 1          // VETH_INFO_PEER
	qdiscRoot       = 0xffffffff // TC_H_ROOT
	qdiscKind       = 1          // TCA_KIND
	qdiscStatistics = 3          // TCA_STATS
)

// The addresses are in the benchmarking range 198.18.0.0/15, and exist only in the new namespaces.
var (
	senderAddress, peerAddress = [4]byte{198, 18, 0, 1}, [4]byte{198, 18, 0, 2}
	peerMAC, unassignedMAC     = [6]byte{2, 0, 0, 0, 0, 2}, [6]byte{2, 0, 0, 0, 0, 3}
	senderMAC                  = [6]byte{2, 0, 0, 0, 0, 1}
	// qdiscHeader is struct tcmsg: family, interface index, handle, parent and info.
	qdiscHeader = encodeFields([5]uint32{0, senderIndex, 0, qdiscRoot, 0})
)

// discardPoint is where a link drops its packets.
type discardPoint int

const (
	discardNever discardPoint = iota
	// discardAtPeer uses a destination MAC address that the peer drops on entry to IP.
	discardAtPeer
	// discardAtQdisc drops before the veth driver, which leaves only the socket, UDP and IP layers.
	discardAtQdisc
)

type linkOptions struct {
	name               string
	isLoopback         bool
	segmentsInSoftware bool
	discardPoint       discardPoint
}

var allLinkOptions = []linkOptions{
	{name: "loopback", isLoopback: true},
	{name: "veth"},
	{name: "veth-discard", discardPoint: discardAtPeer},
	{name: "veth-discard-software-gso", discardPoint: discardAtPeer, segmentsInSoftware: true},
	{name: "qdisc-discard", discardPoint: discardAtQdisc},
}

// A link is a network from one sender address to destinationCount addresses under prefix.
type link struct {
	linkOptions
	prefix          [2]byte
	nextHopMAC      [6]byte
	senderNamespace namespace
	peerNamespace   namespace
	receiver        *receiver
}

// createLink leaves the calling thread in the sender's namespace.
func createLink(owner *resources, options linkOptions) (l *link, err error) {
	l = &link{linkOptions: options, prefix: [2]byte{198, 19}, nextHopMAC: peerMAC}
	if options.discardPoint != discardNever {
		l.nextHopMAC = unassignedMAC
	}
	if l.peerNamespace, err = enterNewNamespace(owner); err != nil {
		return nil, err
	}
	if err = l.peerNamespace.enableInterface(loopbackIndex); err != nil {
		return nil, err
	}
	if l.receiver, err = openReceiver(owner); err != nil {
		return nil, err
	}
	if options.isLoopback {
		l.prefix = [2]byte{127, 1}
		return l, nil
	}
	peerNamespaceFile, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	defer peerNamespaceFile.Close()
	if l.senderNamespace, err = enterNewNamespace(owner); err != nil {
		return nil, err
	}
	if err = l.createVethPair(peerNamespaceFile); err == nil && options.discardPoint == discardAtQdisc {
		err = l.senderNamespace.createObject(unix.RTM_NEWQDISC, qdiscHeader, encodeAttribute(qdiscKind, []byte("blackhole\x00")))
	}
	return l, err
}

func (l *link) createVethPair(peerNamespaceFile *os.File) error {
	mtu := encodeAttribute(unix.IFLA_MTU, uint32(vethMTU))
	var segmentLimit []byte
	if l.segmentsInSoftware {
		segmentLimit = encodeAttribute(unix.IFLA_GSO_MAX_SEGS, uint32(1))
	}
	peer := encodeAttribute(vethInfoPeer, unix.IfInfomsg{Index: peerIndex}, mtu, encodeAttribute(unix.IFLA_ADDRESS, peerMAC),
		encodeAttribute(unix.IFLA_NET_NS_FD, uint32(peerNamespaceFile.Fd())))
	return errors.Join(
		l.senderNamespace.createObject(unix.RTM_NEWLINK, unix.IfInfomsg{Index: senderIndex}, mtu, segmentLimit,
			encodeAttribute(unix.IFLA_ADDRESS, senderMAC),
			encodeAttribute(unix.IFLA_LINKINFO, encodeAttribute(unix.IFLA_INFO_KIND, []byte("veth")), encodeAttribute(unix.IFLA_INFO_DATA, peer))),
		l.peerNamespace.enableInterface(peerIndex),
		l.peerNamespace.addAddress(peerIndex, peerAddress, 24),
		// An address on the loopback interface makes its whole prefix local.
		l.peerNamespace.addAddress(loopbackIndex, [4]byte{l.prefix[0], l.prefix[1], 0, 1}, 16),
		l.senderNamespace.enableInterface(senderIndex),
		l.senderNamespace.addAddress(senderIndex, senderAddress, 24),
		l.senderNamespace.createObject(unix.RTM_NEWNEIGH, unix.NdMsg{Family: unix.AF_INET, Ifindex: senderIndex, State: unix.NUD_PERMANENT},
			encodeAttribute(unix.NDA_DST, peerAddress), encodeAttribute(unix.NDA_LLADDR, l.nextHopMAC)),
		l.senderNamespace.createObject(unix.RTM_NEWROUTE,
			unix.RtMsg{Family: unix.AF_INET, Table: unix.RT_TABLE_MAIN, Protocol: unix.RTPROT_STATIC, Type: unix.RTN_UNICAST},
			encodeAttribute(unix.RTA_GATEWAY, peerAddress)),
	)
}

// getDiscardCount returns the number of packets at the discard point. An unsegmented GSO send is one.
func (l *link) getDiscardCount() (int, error) {
	switch l.discardPoint {
	case discardAtPeer:
		response, err := l.peerNamespace.sendRequest(unix.RTM_GETLINK, 0, unix.IfInfomsg{Index: peerIndex})
		var receivedPackets uint64 // The first field of struct rtnl_link_stats64.
		if err == nil {
			err = decodeAttribute(response[unix.SizeofIfInfomsg:], unix.IFLA_STATS64, &receivedPackets)
		}
		return int(receivedPackets), err
	case discardAtQdisc:
		response, err := l.senderNamespace.sendRequest(unix.RTM_GETQDISC, unix.NLM_F_ECHO, qdiscHeader)
		var statistics struct { // The start of struct tc_stats.
			Bytes          uint64
			Packets, Drops uint32
		}
		if err == nil {
			err = decodeAttribute(response[len(qdiscHeader):], qdiscStatistics, &statistics)
		}
		return int(statistics.Drops), err
	default:
		return 0, nil
	}
}

// verifyDiscardCount checks that datagramCount datagrams reached the discard point since initialCount.
func (l *link) verifyDiscardCount(initialCount, datagramCount, datagramsPerSend int) error {
	if l.discardPoint == discardNever {
		return nil
	}
	expectedCount := datagramCount
	if !l.segmentsInSoftware {
		expectedCount /= datagramsPerSend
	}
	count, err := l.getDiscardCount()
	if err == nil && count-initialCount != expectedCount {
		return fmt.Errorf("discarded %d packets, expected %d", count-initialCount, expectedCount)
	}
	return err
}
