package proxy

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// udpQueueLength covers 1 s of a 20 Mbit/s show.
	udpQueueLength = 2048
	// udpIdleTimeout exceeds the 30 s for which a relay keeps a silent connection.
	udpIdleTimeout = 40 * time.Second
)

// udpFlow is the traffic of one client address, which has a socket of its own toward the target.
type udpFlow struct {
	ctx      context.Context
	requests chan delayedData
}

type udpProxy struct {
	conn          *net.UDPConn
	target        netip.AddrPort
	getConditions func(client netip.Addr) Conditions
}

// ListenUDP forwards datagrams to target and back until ctx ends, and returns its address.
func ListenUDP(ctx context.Context, target netip.AddrPort, seed uint64, getConditions func(client netip.Addr) Conditions) (netip.AddrPort, error) {
	conn, err := openUDPSocket(ctx)
	if err != nil {
		return netip.AddrPort{}, err
	}
	p := &udpProxy{conn, target, getConditions}
	go p.forwardRequests(ctx, rand.New(rand.NewPCG(seed, 0)))
	return conn.LocalAddr().(*net.UDPAddr).AddrPort(), nil
}

func openUDPSocket(ctx context.Context) (*net.UDPConn, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(anyLoopbackPort))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return conn, errors.Join(conn.SetReadBuffer(udpio.SocketBufferSize), conn.SetWriteBuffer(udpio.SocketBufferSize))
}

func (p *udpProxy) forwardRequests(ctx context.Context, random *rand.Rand) {
	flows, buffer := map[netip.AddrPort]*udpFlow{}, make([]byte, udpio.MaxReceiveSize)
	for {
		size, client, err := p.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if flows[client] == nil || flows[client].ctx.Err() != nil {
			flows[client] = p.startFlow(ctx, client, random.Uint64())
		}
		p.enqueueDatagram(flows[client].requests, client, buffer[:size], random)
	}
}

func (p *udpProxy) enqueueDatagram(queue chan<- delayedData, client netip.AddrPort, data []byte, random *rand.Rand) {
	conditions := p.getConditions(client.Addr())
	if conditions.Blocked || conditions.drawLoss(random) {
		return
	}
	select {
	case queue <- delayedData{time.Now().Add(conditions.Delay), bytes.Clone(data)}:
	default:
	}
}

// startFlow ignores send errors, which are packet loss.
func (p *udpProxy) startFlow(ctx context.Context, client netip.AddrPort, seed uint64) *udpFlow {
	ctx, cancel := context.WithCancel(ctx)
	requests, responses := make(chan delayedData, udpQueueLength), make(chan delayedData, udpQueueLength)
	go func() {
		defer cancel()
		upstream, err := openUDPSocket(ctx)
		if err != nil {
			return
		}
		go runDelayLine(ctx, requests, func(data []byte) { _, _ = upstream.WriteToUDPAddrPort(data, p.target) })
		go runDelayLine(ctx, responses, func(data []byte) { _, _ = p.conn.WriteToUDPAddrPort(data, client) })
		random, buffer := rand.New(rand.NewPCG(seed, 0)), make([]byte, udpio.MaxReceiveSize)
		for upstream.SetReadDeadline(time.Now().Add(udpIdleTimeout)) == nil {
			size, err := upstream.Read(buffer)
			if err != nil {
				return
			}
			p.enqueueDatagram(responses, client, buffer[:size], random)
		}
	}()
	return &udpFlow{ctx, requests}
}
