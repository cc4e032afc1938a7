package emulator

import (
	"unsafe"

	"github.com/liverelay/liverelay/internal/support/prefetch"
)

// ClientState lists the memory that a client's next HandleDatagram and Poll will use.
type ClientState [4]prefetch.WorkingSet

// StateLister is a Client whose memory the worker prefetches. Among thousands of devices, each one's state leaves the
// CPU cache between two visits.
type StateLister interface {
	AddState(state *ClientState)
	// AddCaptureState adds the memory that GetRoute and CapturePacket will use.
	AddCaptureState(set *prefetch.WorkingSet)
}

// listState runs at the end of a visit, while the state is in the cache.
func (d *Device) listState() {
	if d.lister == nil {
		return
	}
	for index := range d.state {
		d.state[index].Reset()
	}
	d.arrivals.AddRange(&d.state[0], 0, 2*prefetchDistance)
	if d.latestMapping != nil {
		d.state[0].AddPrefix(d.latestMapping, unsafe.Offsetof(d.latestMapping.key))
		d.state[0].Add(d.latestMapping.owner)
	}
	d.lister.AddState(&d.state)
}

// listCaptureState runs after a mapping has received datagrams.
func (m *mapping) listCaptureState() {
	device := m.owner.device
	if device.lister == nil {
		return
	}
	set := &m.captureState
	set.Reset()
	set.Add(m.owner)
	set.Add(m.owner.shaper)
	set.Add(device)
	device.arrivals.AddRange(set, device.arrivals.Len(), 2*prefetchDistance)
	device.lister.AddCaptureState(set)
}

// prefetchDueDevices loads the state of the device that is due next, and the lists of the one after it.
func (w *Worker) prefetchDueDevices() {
	first, second := w.wheel.PeekExpired()
	if device := findDevice(first); device != nil {
		for index := range device.state {
			device.state[index].Load()
		}
	}
	if device := findDevice(second); device != nil {
		prefetch.Load(device)
	}
}

func findDevice(timer *Timer) *Device {
	if timer == nil {
		return nil
	}
	device, _ := timer.Value.(*Device)
	return device
}
