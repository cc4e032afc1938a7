package emulator

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// HeaderSize is that of an RTP header.
const HeaderSize = 12

// Delivery is what a HeaderClient needs of one downlink datagram.
type Delivery uint8

// The values of Delivery.
const (
	// DeliverDatagram calls HandleDatagram and then Poll.
	DeliverDatagram Delivery = iota
	// DeliverHeader calls HandleHeader and then Poll.
	DeliverHeader
	// DeferHeader calls HandleHeader, with the time of its arrival, only before the device's next other event.
	DeferHeader
)

// HeaderClient needs only the first HeaderSize bytes of most UDP datagrams. The link then copies and stores no more,
// and delivers no duplicates of them. Shaping and capture are unchanged.
type HeaderClient interface {
	// SelectDelivery is called as a datagram enters the link, unless the link drops it.
	SelectDelivery(data []byte) Delivery
	HandleHeader(now time.Time, path udpio.Path, header []byte)
}

// SetHeaderClient lets client select the delivery of all further UDP datagrams.
func (d *Device) SetHeaderClient(client HeaderClient) { d.headerClient = client }

// scheduleHeader returns false if the client needs the whole datagram.
func (d *Device) scheduleHeader(deliveryTime time.Time, m *mapping, data []byte) bool {
	if d.headerClient == nil || m.hasSocket {
		return false
	}
	delivery := d.headerClient.SelectDelivery(data)
	if delivery == DeliverDatagram {
		return false
	}
	d.addArrival(arrival{
		tick: d.worker.deliveries.getTick(deliveryTime), mapping: m, header: [HeaderSize]byte(data),
		isDeferred: delivery == DeferHeader,
	})
	return true
}

func (d *Device) deliverHeader(current *arrival) {
	arrivalTime := d.worker.deliveries.getTime(current.tick)
	if !current.isDeferred {
		d.worker.statistics.AddLag(d.clock.Sub(arrivalTime))
	}
	if d.isRunning() && !current.mapping.owner.isBlocked(link.Downlink) {
		d.headerClient.HandleHeader(arrivalTime, current.mapping.path, current.header[:])
	}
}
