package rpc

import (
	"net"
	"sync/atomic"
)

var sentByteCount atomic.Uint64

// GetSentByteCount returns the TCP payload that this process has sent on its clients' connections, and on those that
// CountSentBytes has accepted.
func GetSentByteCount() uint64 { return sentByteCount.Load() }

// CountSentBytes returns listener with connections that add to GetSentByteCount.
func CountSentBytes(listener net.Listener) net.Listener { return countingListener{listener} }

type countingListener struct{ net.Listener }

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countingConn{conn}, nil
}

type countingConn struct{ net.Conn }

func (c countingConn) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	sentByteCount.Add(uint64(size))
	return size, err
}
