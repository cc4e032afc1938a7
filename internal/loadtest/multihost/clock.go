package multihost

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

const (
	// clockPort is the last port below the nodes' ports.
	clockPort          = 8999
	clockProbeInterval = 125 * time.Millisecond
	// clockWindow is the time in which a clock's offset counts as constant. A drift of 20 ppm adds 0.04 ms in it.
	clockWindow = 2 * time.Second
	// maxClockError is the most by which the wall clock of a host's nodes may differ from a store's.
	maxClockError = 250 * time.Millisecond
	// A probe is the sender's elapsed time and then the receiver's Unix time, which is 0 in a request.
	clockProbeSize = 8 + 8
)

// clockSample is one reading of another host's clock, which was taken between sendTime and receiveTime.
type clockSample struct{ sendTime, receiveTime, remoteTime time.Time }

// ClockMonitor reads the clocks of the stores' hosts, so that the audit can order their events against this
// host's, and follows that of the first host. It also answers the other hosts' readings.
type ClockMonitor struct {
	plan      *Plan
	conn      *net.UDPConn
	startTime time.Time
	stop      chan struct{}
	tasks     sync.WaitGroup
	samples   map[int][]clockSample // By host.
	reference referenceClock
	// stepErr is the first failure of Plan.StepWallClock.
	stepErr error
}

// StartClockMonitor listens at the own host's address. The caller must call Stop.
func StartClockMonitor(plan *Plan) (*ClockMonitor, error) {
	address := netip.AddrPortFrom(plan.Hosts[plan.OwnIndex].Address, clockPort)
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("use the address of host %d: %w", plan.OwnIndex, err)
	}
	m := &ClockMonitor{
		plan: plan, conn: conn, startTime: time.Now(), stop: make(chan struct{}), samples: map[int][]clockSample{},
	}
	m.tasks.Go(m.sendProbes)
	m.tasks.Go(m.receiveProbes)
	return m, nil
}

// Stop ends the readings.
func (m *ClockMonitor) Stop() {
	close(m.stop)
	m.conn.Close()
	m.tasks.Wait()
}

func (m *ClockMonitor) sendProbes() {
	for ticks := time.Tick(clockProbeInterval); ; {
		for _, host := range m.plan.Hosts[:m.plan.CountStoreHosts()] {
			var probe [clockProbeSize]byte
			binary.BigEndian.PutUint64(probe[:], uint64(time.Since(m.startTime)))
			// A failed send is a lost probe.
			_, _ = m.conn.WriteToUDPAddrPort(probe[:], netip.AddrPortFrom(host.Address, clockPort))
		}
		select {
		case <-m.stop:
			return
		case <-ticks:
		}
	}
}

func (m *ClockMonitor) receiveProbes() {
	addresses := m.plan.ListAddresses()
	var probe [clockProbeSize]byte
	for {
		size, source, err := m.conn.ReadFromUDPAddrPort(probe[:])
		if err != nil {
			return
		}
		now := time.Now()
		hostIndex := slices.Index(addresses, source.Addr())
		remoteTime := int64(binary.BigEndian.Uint64(probe[8:]))
		switch {
		case size != clockProbeSize || hostIndex < 0:
		case remoteTime == 0:
			binary.BigEndian.PutUint64(probe[8:], uint64(now.UnixNano()))
			_, _ = m.conn.WriteToUDPAddrPort(probe[:], source)
		default:
			sendTime := m.startTime.Add(time.Duration(binary.BigEndian.Uint64(probe[:])))
			m.addSample(hostIndex, clockSample{sendTime, now, time.Unix(0, remoteTime)})
		}
	}
}

func (m *ClockMonitor) addSample(hostIndex int, sample clockSample) {
	m.samples[hostIndex] = append(m.samples[hostIndex], sample)
	if hostIndex != 0 {
		return
	}
	best, hasWindowEnded := m.reference.addSample(sample, sample.receiveTime.Before(m.plan.StartTime))
	if step := best.measureWallClockError(); hasWindowEnded && m.plan.StepWallClock != nil && step.Abs() > maxWallClockError {
		m.stepErr = cmp.Or(m.stepErr, m.plan.StepWallClock(step))
	}
}

// ReadReference returns what the first host's wall clock shows at now. Any goroutine may call it.
func (m *ClockMonitor) ReadReference(now time.Time) time.Time { return m.reference.read(now) }

// Describe adds the readings to host, after Stop. timeZero is the run's time 0 on this host.
func (m *ClockMonitor) Describe(host *record.Host, timeZero time.Time) {
	var roundTrips []time.Duration
	host.ClockBounds = make([][]record.ClockBound, m.plan.CountStoreHosts())
	for storeHost := range host.ClockBounds {
		samples := m.samples[storeHost]
		if len(samples) == 0 {
			host.AddProblem("has no reading of the clock of host %d", storeHost)
			continue
		}
		host.ClockBounds[storeHost] = listClockBounds(samples, timeZero)
		for _, sample := range samples {
			roundTrips = append(roundTrips, sample.getRoundTrip())
			if !sample.sendTime.Before(m.plan.StartTime) {
				host.ClockError = max(host.ClockError, sample.measureWallClockError().Abs())
			}
		}
	}
	if m.stepErr != nil {
		host.AddProblem("could not set its clock: %v", m.stepErr)
	}
	if host.ClockError > maxClockError {
		host.AddProblem("has a clock error of %v, expected at most %v", host.ClockError, maxClockError)
	}
	if slices.Sort(roundTrips); len(roundTrips) > 0 {
		host.RoundTripP99 = roundTrips[len(roundTrips)*99/100]
	}
}

// listClockBounds returns one bound for each clockWindow with samples. A reading lies between its request and its
// answer, so each sample bounds the offset on both sides. The clock can have stepped within a window, so each result
// also covers the windows before and after it.
func listClockBounds(samples []clockSample, timeZero time.Time) (bounds []record.ClockBound) {
	type offsetRange struct{ lowest, highest time.Duration }
	ranges := map[time.Duration]offsetRange{}
	firstTime := samples[0].sendTime
	for _, sample := range samples {
		start := firstTime.Sub(timeZero) + sample.sendTime.Sub(firstTime).Truncate(clockWindow)
		remoteOffset := sample.remoteTime.Sub(timeZero)
		offsets := offsetRange{remoteOffset - sample.receiveTime.Sub(timeZero), remoteOffset - sample.sendTime.Sub(timeZero)}
		if earlier, exists := ranges[start]; exists {
			offsets = offsetRange{max(offsets.lowest, earlier.lowest), min(offsets.highest, earlier.highest)}
		}
		ranges[start] = offsets
	}
	starts := slices.Sorted(maps.Keys(ranges))
	for index, start := range starts {
		union := ranges[start]
		for _, neighbor := range starts[max(index-1, 0):min(index+2, len(starts))] {
			union = offsetRange{min(union.lowest, ranges[neighbor].lowest), max(union.highest, ranges[neighbor].highest)}
		}
		bounds = append(bounds, record.ClockBound{
			Start: start, Latest: timeZero.Round(0).Add(union.highest), Width: union.highest - union.lowest,
		})
	}
	return bounds
}
