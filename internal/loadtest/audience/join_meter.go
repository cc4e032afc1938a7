package audience

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/control"
)

// joinMeter counts the round trips that a player's first frame had to wait for, from the packets at its link.
type joinMeter struct {
	joins []*meteredJoin
}

type meteredJoin struct {
	transaction control.TransactionID
	connection  control.ConnectionID
	// A challenge and a refusal each cost a round trip.
	isChallenged, isRefused bool
	// helloTime is when the relay gets the first check. requestSize and earlySize count the bytes before that.
	helloTime              time.Time
	requestSize, earlySize int
}

func (m *joinMeter) findTransaction(transaction control.TransactionID) *meteredJoin {
	return findLast(m.joins, func(join *meteredJoin) bool { return join.transaction == transaction })
}

func (m *joinMeter) findConnection(connection control.ConnectionID) *meteredJoin {
	return findLast(m.joins, func(join *meteredJoin) bool { return join.connection == connection })
}

// recordRequest takes a request that the relay gets at deliveryTime.
func (m *joinMeter) recordRequest(request *control.Request, size int, deliveryTime time.Time) {
	if request.Kind == control.KindJoin {
		if m.findTransaction(request.Transaction) == nil {
			m.joins = append(m.joins, &meteredJoin{transaction: request.Transaction})
		}
		m.findTransaction(request.Transaction).requestSize += size
	}
	join := m.findConnection(request.Connection)
	if request.Kind == control.KindCheck && join != nil && join.helloTime.IsZero() {
		join.helloTime = deliveryTime
	}
}

func (m *joinMeter) recordResponse(response *control.Response) {
	switch join := m.findTransaction(response.Transaction); {
	case join == nil:
	case response.Status == control.StatusOK:
		join.connection = response.Connection
	case response.Status == control.StatusChallenge:
		join.isChallenged = true
	default:
		join.isRefused = true
	}
}

func (m *joinMeter) recordMedia(now time.Time, packet []byte) {
	join := m.findConnection(control.ConnectionID(binary.BigEndian.Uint32(packet[8:])))
	if join != nil && (join.helloTime.IsZero() || now.Before(join.helloTime)) {
		join.earlySize += len(packet)
	}
}

// finish returns the count for a first frame of frameSize bytes from connection, and forgets the joins. The
// frame has not waited for the Hello if the relay had by then sent as many bytes, or more than the request earned.
func (m *joinMeter) finish(connection control.ConnectionID, frameSize int) (count int) {
	joins := m.joins
	m.joins = nil
	for _, join := range joins {
		if join.isChallenged {
			count++
		}
		if join.isRefused {
			count++
		}
		switch {
		case join.connection != connection:
		case join.earlySize >= frameSize || join.earlySize > record.AmplificationFactor*join.requestSize:
			return count + 1
		default:
			return count + 2
		}
	}
	return 0
}
