//go:build !linux

package emulator

import (
	"errors"
	"net/netip"
	"time"
)

// poller needs all of 127.0.0.0/8 on loopback, which only Linux provides.
type poller struct {
	receiveBufferSize int
	firstPort         uint16
}

var errUnsupported = errors.New("the load generator requires Linux")

func newPoller(*Worker) (*poller, error)   { return nil, errUnsupported }
func (*poller) openSockets(int) error      { return errUnsupported }
func (*poller) receivePackets() error      { return errUnsupported }
func (*poller) queuePacket(*packet)        {}
func (*poller) sendPackets()               {}
func (*poller) countKernelDrops() int64    { return 0 }
func (*poller) countSocketDrops(int) int64 { return 0 }
func (*poller) close()                     {}

func (*poller) addSocket(int) uint32 { return 0 }

func openBoundSocket(netip.AddrPort, string) (int, error) { return 0, errors.ErrUnsupported }

type sleeper struct{ ownsProcessor bool }

func (*sleeper) sleepUntil(time.Time) {}
func (*sleeper) wake()                {}

func readDescriptorLimit() int { return 0 }
