package audience

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// OwnsPacket implements emulator.LateCapturer.
func (o *observer) OwnsPacket(path udpio.Path, data []byte) bool {
	var connection control.ConnectionID
	if srtp.IsRTP(data) {
		connection = control.ConnectionID(binary.BigEndian.Uint32(data[8:]))
	} else if response := &o.group.response; response.Parse(data) == nil {
		if o.findTransaction(response.Transaction) != nil || o.probes[transactionPrefix(response.Transaction[:])] {
			return true
		}
		connection = response.Connection
	}
	hasApproved := func(e *exchange) bool { return e.connection == connection && e.request.Path.Remote == path.Remote }
	return connection != 0 &&
		(o.findFlow(flowKey{remote: path.Remote, ssrc: uint32(connection)}) != nil || o.findExchange(hasApproved) != nil)
}

// CaptureLatePacket implements emulator.LateCapturer.
func (o *observer) CaptureLatePacket(now time.Time, path udpio.Path, data []byte) {
	o.observePacket(now, link.Downlink, path, data, time.Time{})
}

// detachObserver returns an observer that continues the same records, and keeps no other state of the client alive.
func (o *observer) detachObserver() *observer {
	for _, current := range o.exchanges {
		current.request.Data = nil
	}
	return &observer{
		group: o.group, log: o.log, flows: o.flows, exchanges: o.exchanges, probes: o.probes, keyIndexes: o.keyIndexes,
		meter: amplificationMeter{unvalidated: o.meter.unvalidated},
	}
}
