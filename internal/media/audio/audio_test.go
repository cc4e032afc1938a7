package audio

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pion/opus"
)

const (
	amplitude  = 10_000
	packetSize = 20 * samplesPerMillisecond
)

// generateTone has opposite phases on the two channels, so that their sum is silent.
func generateTone(frequency float64, sampleCount int) (pcm []int16) {
	for index := range sampleCount {
		value := int16(amplitude * math.Sin(2*math.Pi*frequency*float64(index)/SampleRate))
		pcm = append(pcm, value, -value)
	}
	return pcm
}

// measureClick returns the largest deviation of a sample from the sine through the two before it.
func measureClick(pcm []int16, frequency float64) (click float64) {
	factor := 2 * math.Cos(2*math.Pi*frequency/SampleRate)
	for index := 2 * ChannelCount; index < len(pcm); index++ {
		predicted := factor*float64(pcm[index-ChannelCount]) - float64(pcm[index-2*ChannelCount])
		click = max(click, math.Abs(float64(pcm[index])-predicted)/amplitude)
	}
	return click
}

func countPeriods(pcm []int16) (count int) {
	for index := ChannelCount; index < len(pcm); index += ChannelCount {
		if pcm[index-ChannelCount] < 0 && pcm[index] >= 0 {
			count++
		}
	}
	return count
}

func TestStretchingKeepsThePitchWithoutClicks(t *testing.T) {
	for _, frequency := range []float64{60, 131, 440, 1777} {
		for _, speed := range []float64{0.9, 1, 1.025, 1.1} {
			for _, inputCount := range []int{120, packetSize, maxPacketSize} {
				name := fmt.Sprintf("%v Hz at speed %v in packets of %d", frequency, speed, inputCount)
				input := generateTone(frequency, 12*maxPacketSize)
				s := newStretcher()
				var output []int16
				for packet := range slices.Chunk(input, inputCount*ChannelCount) {
					stretched := make([]int16, int(float64(inputCount)/speed)*ChannelCount)
					s.stretch(stretched, packet)
					output = append(output, stretched...)
				}
				if speed == 1 && !slices.Equal(output, input) {
					t.Errorf("%s: the samples changed", name)
				}
				if lag := len(s.samples)/ChannelCount - historySize; lag > maxSplice {
					t.Errorf("%s: the output trails by %d samples", name, lag)
				}
				pitch := countPeriods(output[len(output)-SampleRate*ChannelCount:])
				if math.Abs(float64(pitch)-frequency) > 1 {
					t.Errorf("%s: pitch = %d Hz", name, pitch)
				}
				if click := measureClick(output[2*historySize*ChannelCount:], frequency); click > 0.01 {
					t.Errorf("%s: click of %.3f", name, click)
				}
			}
		}
	}
}

func encodeTone(t testing.TB, frequency float64, packetCount int) (steps []Step) {
	encoder, err := opus.NewEncoder(opus.WithBitrate(96_000))
	if err != nil {
		t.Fatal(err)
	}
	for pcm := range slices.Chunk(generateTone(frequency, packetCount*packetSize), packetSize*ChannelCount) {
		mono := make([]float32, packetSize)
		for index := range mono {
			mono[index] = float32(pcm[index*ChannelCount]) / math.MaxInt16
		}
		packet := make([]byte, 1500)
		size, err := encoder.EncodeFloat32(mono, packet)
		if err != nil {
			t.Fatal(err)
		}
		steps = append(steps, Step{Packet: packet[:size], SampleCount: packetSize})
	}
	return steps
}

func renderSteps(steps []Step) []int16 {
	sampleCount := 0
	for _, step := range steps {
		sampleCount += step.SampleCount
	}
	pcm := make([]int16, sampleCount*ChannelCount)
	NewRenderer().Render(pcm, func(time.Duration) Step {
		step := steps[0]
		steps = steps[1:]
		return step
	})
	return pcm
}

func TestGapsAreConcealedWithoutClicks(t *testing.T) {
	const frequency, gapIndex, size = 330, 10, packetSize * ChannelCount
	tone := encodeTone(t, frequency, 30)
	gap := Step{SampleCount: packetSize}
	for name, test := range map[string]struct {
		replacement []Step
		endsSilent  bool
	}{
		"skip":             {},
		"lost packet":      {replacement: []Step{{SampleCount: packetSize, NextPacket: tone[gapIndex+1].Packet}}},
		"malformed packet": {replacement: []Step{{SampleCount: packetSize, Packet: []byte{0xff}}}},
		"long gap":         {replacement: slices.Repeat([]Step{gap}, 6), endsSilent: true},
	} {
		steps := slices.Concat(tone[:gapIndex], test.replacement, tone[gapIndex+1:])
		endIndex := gapIndex + len(test.replacement)
		steps[endIndex].IsAfterGap = name != "malformed packet"
		pcm := renderSteps(steps)
		if click := measureClick(pcm[2*size:], frequency); click > 0.05 {
			t.Errorf("%s: click of %.3f", name, click)
		}
		peak := slices.Max(pcm[(endIndex-1)*size : endIndex*size])
		if test.endsSilent && peak != 0 || !test.endsSilent && peak < amplitude/2 {
			t.Errorf("%s: the gap's last 20 ms have a peak of %d", name, peak)
		}
	}
}

// A host chooses the packets, so none may crash the app's audio thread.
func FuzzRenderer(f *testing.F) {
	tone := encodeTone(f, 440, 2)
	f.Add(tone[0].Packet, tone[1].Packet, int8(100))
	f.Add([]byte{0x80}, []byte{0x1b, 2, 0}, int8(-128))
	f.Add([]byte{}, []byte{0x1b, 63}, int8(127))
	f.Fuzz(func(_ *testing.T, first, second []byte, stretch int8) {
		buildStep := func(packet []byte) Step {
			sampleCount := CountSamples(PacketDuration(packet))
			return Step{Packet: packet, SampleCount: sampleCount * (1000 + int(stretch)) / 1000}
		}
		gap := Step{NextPacket: second, SampleCount: packetSize}
		renderSteps([]Step{buildStep(first), gap, buildStep(second), buildStep(first), {SampleCount: 7 * 480}})
	})
}

func BenchmarkRenderOneSecondFast(b *testing.B) {
	steps := encodeTone(b, 440, 55)
	for index := range steps {
		steps[index].SampleCount = packetSize * 10 / 11
	}
	for b.Loop() {
		renderSteps(steps)
	}
}
