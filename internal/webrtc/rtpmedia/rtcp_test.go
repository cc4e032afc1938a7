package rtpmedia

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
)

// buildTransportFeedback returns pion's encoding of random arrivals, and their times by sequence number.
func buildTransportFeedback(t testing.TB, seed uint64, packetCount uint16, lossShare float64) ([]byte, map[uint16]time.Duration) {
	random, recorder, arrivalTimes := rand.New(rand.NewPCG(seed, 0)), twcc.NewRecorder(1), map[uint16]time.Duration{}
	arrivalTime := time.Second
	for offset := range packetCount {
		if random.IntN(30) == 0 {
			arrivalTime -= 3 * millisecond
		}
		if arrivalTime += time.Duration(random.IntN(8)) * arrivalDeltaUnit; offset == 0 || random.Float64() >= lossShare {
			recorder.Record(videoSSRC, 65_500+offset, arrivalTime.Microseconds())
			arrivalTimes[65_500+offset] = arrivalTime
		}
	}
	return marshalRTCP(t, recorder.BuildFeedbackPacket()...), arrivalTimes
}

func visitArrivals(compound []byte, visit func(sequenceNumber uint16, arrivalTime time.Duration)) {
	for packet := range splitRTCP(compound) {
		_, information := packet.splitFeedback()
		feedback, ok := parseTransportFeedback(information)
		for sequenceNumber := feedback.baseSequenceNumber; ok; sequenceNumber++ {
			var isReceived bool
			if isReceived, ok = feedback.readStatus(); isReceived {
				visit(sequenceNumber, feedback.arrivalTime)
			}
		}
	}
}

func TestTransportFeedbackMatchesPion(t *testing.T) {
	for seed := range uint64(200) {
		compound, expected := buildTransportFeedback(t, seed, uint16(1+seed), float64(seed%10)/10)
		visitArrivals(compound, func(sequenceNumber uint16, arrivalTime time.Duration) {
			if arrivalTime != expected[sequenceNumber] {
				t.Fatalf("seed %d: packet %d arrived at %v, expected %v", seed, sequenceNumber, arrivalTime, expected[sequenceNumber])
			}
			delete(expected, sequenceNumber)
		})
		requireBetween(t, "unreported arrivals", len(expected), 0, 0)
	}
}

func BenchmarkParseTransportFeedback(b *testing.B) {
	compound, _ := buildTransportFeedback(b, 1, 28, 0.02)
	b.Run("liverelay", func(b *testing.B) {
		for b.Loop() {
			visitArrivals(compound, func(uint16, time.Duration) {})
		}
	})
	b.Run("pion", func(b *testing.B) {
		for b.Loop() {
			if _, err := rtcp.Unmarshal(compound); err != nil {
				b.Fatal(err)
			}
		}
	})
}
