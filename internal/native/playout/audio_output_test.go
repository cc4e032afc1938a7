package playout

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media/audio"
)

// numberedAudio plays packets that hold their own index.
type numberedAudio struct {
	AudioOutput
	frame Frame
}

func newNumberedAudio() *numberedAudio {
	output := &numberedAudio{}
	output.schedule.Store(&schedule{clock: clock{speed: 1}})
	return output
}

func (a *numberedAudio) addNumberedPacket(index int) {
	a.frame.time = time.Duration(index) * audio.UsualPacketDuration
	a.frame.Data = binary.BigEndian.AppendUint64(a.frame.Data[:0], uint64(index))
	a.addPacket(&a.frame, audio.UsualPacketDuration)
}

func (a *numberedAudio) playPacket(index int) []byte {
	heardTime := time.Time{}.Add(time.Duration(index) * audio.UsualPacketDuration)
	return a.NextStep(heardTime, heardTime).Packet
}

func requireIndex(t *testing.T, packet []byte, expected int) {
	if packet == nil || binary.BigEndian.Uint64(packet) != uint64(expected) {
		t.Fatalf("packet = %x, expected index %d", packet, expected)
	}
}

func TestSteadyAudioReusesPacketsButNotThatOfTheLatestStep(t *testing.T) {
	output := newNumberedAudio()
	output.addNumberedPacket(0)
	index := 0
	allocationCount := testing.AllocsPerRun(100, func() {
		packet := output.playPacket(index)
		output.addNumberedPacket(index + 1)
		requireIndex(t, packet, index)
		index++
	})
	if allocationCount != 0 {
		t.Errorf("allocationCount = %v per packet, expected 0", allocationCount)
	}
}

func TestDeviceThreadGetsEveryPacketIntact(t *testing.T) {
	const packetCount, queueLength = 5 * maxQueuedFrames, 8
	output := newNumberedAudio()
	go func() {
		for index := range packetCount {
			for uint64(index) > output.releasedCount.Load()+queueLength && t.Context().Err() == nil {
				runtime.Gosched()
			}
			output.addNumberedPacket(index)
		}
	}()
	for index := range packetCount {
		for output.packetCount.Load() <= uint64(index) {
			runtime.Gosched()
		}
		requireIndex(t, output.playPacket(index), index)
	}
}
