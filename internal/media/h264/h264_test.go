package h264

import (
	"bytes"
	"errors"
	"os/exec"
	"slices"
	"testing"

	"github.com/pion/rtp/codecs"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

var (
	testSPS = []byte{0x67, 0x42, 0xe0, 0x1f, 0x8c}
	testPPS = []byte{0x68, 0xce, 0x38, 0x80}
	testIDR = []byte{0x65, 0x88, 0x84, 0x21}
)

func joinUnits(units ...[]byte) (annexB []byte) {
	for _, unit := range units {
		annexB = AppendNALUnit(annexB, unit)
	}
	return annexB
}

func TestPacketizeGivesEqualFragmentsThatPionReassembles(t *testing.T) {
	const maxSize = 100
	for size := range 1000 {
		annexB := joinUnits(testSPS, testPPS, append(slices.Clone(testIDR), bytes.Repeat([]byte{7}, size)...))
		var reference codecs.H264Packet
		var reassembled []byte
		payloads := Packetize(annexB, maxSize)
		for index, payload := range payloads {
			if len(payload) > maxSize || index > 1 && (len(payload) > len(payloads[1]) || index < len(payloads)-1 && len(payload) != len(payloads[1])) {
				t.Fatalf("size %d: payload %d of %d has %d bytes", size, index, len(payloads), len(payload))
			}
			units, err := reference.Unmarshal(payload)
			if err != nil {
				t.Fatal(err)
			}
			reassembled = append(reassembled, units...)
		}
		if !bytes.Equal(reassembled, annexB) {
			t.Fatalf("size %d: reassembled %x, expected %x", size, reassembled, annexB)
		}
	}
}

func TestDepacketizerRejectsBrokenPayloads(t *testing.T) {
	for payload, expected := range map[string]error{
		"": ErrMalformedPayload, "\x7c": ErrMalformedPayload, "\x78\x00\x09\x67": ErrMalformedPayload, "\x79\x00\x00": ErrMalformedPayload,
		"\x7c\x45\x01": ErrFragmentOrder,
	} {
		if _, err := new(Depacketizer).AppendPayload(nil, []byte(payload)); !errors.Is(err, expected) {
			t.Errorf("AppendPayload(%x) = %v, expected %v", payload, err, expected)
		}
	}
}

func TestInspectorInsertsTheLatestParameterSets(t *testing.T) {
	newSPS, secondPPS, delimiter := []byte{0x67, 0x42, 0xe0, 0x28, 0x8c}, []byte{0x68, 0x53, 0x80}, []byte{0x09, 0x10}
	var inspector Inspector
	if unit := inspector.InspectAccessUnit(joinUnits(testPPS, testIDR)); !unit.LacksParameterSets {
		t.Error("LacksParameterSets is false without an SPS")
	}
	inspector.InspectAccessUnit(joinUnits(testSPS, secondPPS, newSPS))
	unit := inspector.InspectAccessUnit(joinUnits(delimiter, testIDR))
	if expected := joinUnits(newSPS, testPPS, secondPPS, testIDR); unit.LacksParameterSets || !bytes.Equal(unit.Data, expected) {
		t.Errorf("access unit = %+v, expected data %v", unit, expected)
	}
}

func TestInspectorDetectsBFramesOfX264(t *testing.T) {
	testtool.FindProgram(t, "ffmpeg")
	for frameCount, expected := range map[string]bool{"0": false, "2": true} {
		annexB, err := exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=s=128x72:d=1", "-c:v", "libx264", "-bf", frameCount, "-f", "h264", "-").Output()
		if unit := new(Inspector).InspectAccessUnit(annexB); err != nil || unit.HasBSlice != expected || unit.LacksParameterSets {
			t.Errorf("-bf %s: HasBSlice = %v, LacksParameterSets = %v, error = %v", frameCount, unit.HasBSlice, unit.LacksParameterSets, err)
		}
	}
}

func FuzzExpGolomb(f *testing.F) {
	f.Add(uint32(1<<24-1), uint32(1<<20-1))
	f.Fuzz(func(t *testing.T, first, second uint32) {
		values, writer := []uint32{first >> 1, second >> 1}, BitWriter{}
		writer.WriteExpGolomb(values...)
		writer.WriteTrailingBits()
		reader := bitReader{data: writer.Data}
		if decoded := []uint32{reader.readExpGolomb(), reader.readExpGolomb()}; !slices.Equal(decoded, values) || bytes.Contains(writer.Data, startCode[1:]) {
			t.Errorf("%x decodes to %v, expected %v", writer.Data, decoded, values)
		}
	})
}

func FuzzPayloads(f *testing.F) {
	f.Add([]byte("\x7c\x85\x88\x84"), []byte("\x7c\x45\x21"))
	f.Add(buildAggregate([][]byte{testSPS, testPPS}), testIDR)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var annexB []byte
		var depacketizer Depacketizer
		for _, payload := range [][]byte{first, second} {
			InspectPayload(payload)
			annexB, _ = depacketizer.AppendPayload(annexB, payload)
		}
		unit := new(Inspector).InspectAccessUnit(annexB)
		annexB, depacketizer = nil, Depacketizer{}
		for _, payload := range Packetize(unit.Data, 16) {
			var err error
			if annexB, err = depacketizer.AppendPayload(annexB, payload); err != nil || len(payload) > 16 {
				t.Fatalf("Packetize returned %x: %v", payload, err)
			}
		}
		if result := new(Inspector).InspectAccessUnit(annexB); result.HasPicture != unit.HasPicture || result.IsIDR != unit.IsIDR {
			t.Errorf("after a round trip %+v, expected %+v", result, unit)
		}
	})
}
