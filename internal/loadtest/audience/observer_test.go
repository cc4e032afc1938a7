package audience

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const testConnection = 42

var testPath = udpio.Path{Remote: netip.MustParseAddrPort("127.0.0.1:1")}

type capturedPacket struct {
	milliseconds int
	direction    link.Direction
	data         []byte
	isLost       bool
}

var testTCPPath = udpio.Path{Remote: testPath.Remote, TCP: true}

func observePackets(packets ...capturedPacket) *observer { return observePath(testPath, packets...) }

// observePath passes packets over a link that takes 10 ms each way.
func observePath(path udpio.Path, packets ...capturedPacket) *observer {
	o := &observer{group: &group{Audience: &Audience{startTime: time.Unix(1000, 0)}}, log: &record.Observation{}}
	for _, packet := range packets {
		now := o.group.startTime.Add(time.Duration(packet.milliseconds) * time.Millisecond)
		deliveryTime := now.Add(10 * time.Millisecond)
		if packet.isLost {
			deliveryTime = time.Time{}
		}
		o.observePacket(now, packet.direction, path, packet.data, deliveryTime)
	}
	return o
}

func encodeRequest(kind control.Kind) []byte {
	return (&control.Request{Kind: kind, Transaction: control.TransactionID{byte(kind)}, Epoch: 3, Connection: testConnection}).Encode(control.Key{}, 0)
}

func encodeApproval(kind control.Kind) []byte {
	return (&control.Response{Transaction: control.TransactionID{byte(kind)}, Connection: testConnection}).Encode(&control.Key{})
}

func encodeSRTP(sequenceNumber byte) []byte {
	return binary.BigEndian.AppendUint32([]byte{0x80, 96, 0, sequenceNumber, 0, 0, 0, 0}, testConnection)
}

func TestRoundTripsCountRequestsThatPrecedeMedia(t *testing.T) {
	const up, down = link.Uplink, link.Downlink
	resume, approval, check, media := encodeRequest(control.KindResume), encodeApproval(control.KindResume), encodeRequest(control.KindCheck), encodeSRTP(1)
	for name, test := range map[string]struct {
		expected int
		packets  []capturedPacket
	}{
		"media with the reply":   {1, []capturedPacket{{0, up, resume, false}, {11, down, approval, false}, {11, down, media, false}}},
		"lost reply":             {1, []capturedPacket{{0, up, resume, false}, {11, down, approval, true}, {50, up, resume, false}, {61, down, approval, false}, {61, down, media, false}}},
		"check still in flight":  {1, []capturedPacket{{0, up, resume, false}, {11, down, approval, false}, {21, up, check, false}, {25, down, media, false}}},
		"media awaits the check": {2, []capturedPacket{{0, up, resume, false}, {11, down, approval, false}, {21, up, check, false}, {21, up, check, false}, {32, down, media, false}}},
		"restart awaits the check": {2, []capturedPacket{
			{0, up, encodeRequest(control.KindRestart), false}, {5, down, encodeSRTP(0), false}, {11, down, encodeApproval(control.KindRestart), false},
			{21, up, check, false}, {32, down, media, false},
		}},
	} {
		o := observePackets(test.packets...)
		if len(o.exchanges) != 1 || len(o.log.Approvals) != 1 || o.exchanges[0].roundTripCount != test.expected {
			t.Errorf("%s: %d exchanges, %d approvals and %d round trips, expected 1, 1 and %d",
				name, len(o.exchanges), len(o.log.Approvals), o.exchanges[0].roundTripCount, test.expected)
		}
		// A check over TCP counts from its earliest delivery time, even without a CaptureTCPDelivery.
		if count := observePath(testTCPPath, test.packets...).exchanges[0].roundTripCount; count != test.expected {
			t.Errorf("%s: %d round trips over TCP, expected %d", name, count, test.expected)
		}
	}
}

// In each case, the relay sends media before the viewer has sent any check for the resumed connection.
func TestResumeWithImmediateMediaCountsOneRoundTrip(t *testing.T) {
	const up, down = link.Uplink, link.Downlink
	resume, approval, check := encodeRequest(control.KindResume), encodeApproval(control.KindResume), encodeRequest(control.KindCheck)
	refusal := (&control.Response{Transaction: control.TransactionID{byte(control.KindResume)}, Status: control.StatusRetryAfter}).Encode(&control.Key{})
	otherCheck := (&control.Request{Kind: control.KindCheck, Connection: testConnection + 2}).Encode(control.Key{}, 0)
	for name, packets := range map[string][]capturedPacket{
		"a refused copy, then a check of another connection": {
			{0, up, resume, false}, {0, up, resume, false}, {11, down, refusal, false}, {25, up, otherCheck, false},
			{60, down, approval, false}, {60, down, encodeSRTP(1), false},
		},
		"media is captured before the approval": {
			{0, up, resume, false}, {11, down, encodeSRTP(1), false}, {11, down, approval, false},
			{21, up, check, false}, {44, down, encodeSRTP(2), false},
		},
	} {
		if count := observePackets(packets...).exchanges[0].roundTripCount; count != 1 {
			t.Errorf("%s: roundTripCount = %d, expected 1", name, count)
		}
	}
}

func TestKeepaliveIsNotMedia(t *testing.T) {
	const up, down, tagSize = link.Uplink, link.Downlink, 16
	packets := []capturedPacket{
		{0, up, encodeRequest(control.KindResume), false}, {11, down, encodeApproval(control.KindResume), false},
		{11, down, append(encodeSRTP(1), make([]byte, tagSize)...), false}, {21, up, encodeRequest(control.KindCheck), false}, {32, down, encodeSRTP(2), false},
	}
	if resume := observePackets(packets...).exchanges[0]; resume.roundTripCount != 2 || !resume.startsIdle {
		t.Errorf("exchange = %+v, expected 2 round trips after an idle start", resume)
	}
}

func TestTimingDoesNotHideASecondRoundTrip(t *testing.T) {
	const up, down = link.Uplink, link.Downlink
	timing := append(encodeSRTP(1), make([]byte, 16+chunk.TimingSize)...)
	timing[1] = chunk.TypeTiming
	packets := []capturedPacket{
		{0, up, encodeRequest(control.KindResume), false}, {11, down, encodeApproval(control.KindResume), false},
		{11, down, timing, false}, {21, up, encodeRequest(control.KindCheck), false}, {32, down, encodeSRTP(2), false},
	}
	if resume := observePackets(packets...).exchanges[0]; resume.roundTripCount != 2 || resume.startsIdle {
		t.Errorf("exchange = %+v, expected 2 round trips without an idle start", resume)
	}
}

func TestLostReplyCountsAsReply(t *testing.T) {
	request := capturedPacket{0, link.Uplink, encodeRequest(control.KindResume), false}
	ignored := observePackets(request).exchanges[0]
	answered := observePackets(request, capturedPacket{11, link.Downlink, encodeApproval(control.KindResume), true}).exchanges[0]
	if !ignored.isDelivered || ignored.hasReply || !answered.hasReply {
		t.Errorf("exchanges = %+v and %+v, expected a reply only to the second", ignored, answered)
	}
}

func TestTCPRequestIsDeliveredOnlyWhenItReachesTheRelay(t *testing.T) {
	request := encodeRequest(control.KindResume)
	o := observePath(testTCPPath, capturedPacket{0, link.Uplink, request, false})
	o.onRequest = func(time.Time, *exchange) { t.Error("the delivery was recorded as a retransmission") }
	resume := o.exchanges[0]
	if o.CaptureTCPDelivery(encodeRequest(control.KindRestart)); resume.isDelivered {
		t.Error("isDelivered = true before the request reached the relay")
	}
	if o.CaptureTCPDelivery(request); !resume.isDelivered || resume.hasReply {
		t.Errorf("exchange = %+v, expected a delivery without a reply", resume)
	}
}

func TestLostAndEarlyPacketsAreRecordedUnderTheirKey(t *testing.T) {
	feedback := []byte{0x80, 204, 0, 1, 0, 0, 0, testConnection | 1, 0x80, 0, 0, 7}
	o := observePackets(
		capturedPacket{0, link.Downlink, encodeSRTP(5), true}, capturedPacket{1, link.Downlink, encodeSRTP(5), false},
		capturedPacket{2, link.Uplink, feedback, true}, capturedPacket{3, link.Uplink, feedback, false})
	o.recordKeys(sdk.KeyLog{Connection: testConnection + 2, Path: testPath})
	o.recordKeys(sdk.KeyLog{Connection: testConnection, Path: testPath, Server: srtp.Keys{Profile: srtp.ProfileAES128GCM}})
	for index, expectedIndex := range []uint64{5, 7} {
		if flow := o.log.Flows[index]; flow.KeyIndex != 1 || flow.Ranges[0].First != expectedIndex || record.CountRepeatedIndexes(flow.Ranges) != 1 {
			t.Errorf("flow = %+v, expected index %d twice under key 1", flow, expectedIndex)
		}
	}
}

func FuzzObservePacket(f *testing.F) {
	f.Add(encodeRequest(control.KindResume), encodeApproval(control.KindResume))
	f.Add([]byte{0x80, 204, 0, 1, 0, 0, 0, 1}, encodeSRTP(1))
	f.Fuzz(func(t *testing.T, request, reply []byte) {
		o := observePackets(capturedPacket{0, link.Uplink, request, false}, capturedPacket{20, link.Downlink, reply, false})
		if len(o.log.Approvals) > len(o.exchanges) {
			t.Errorf("%d approvals of %d requests", len(o.log.Approvals), len(o.exchanges))
		}
	})
}
