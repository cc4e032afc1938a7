package srtp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/rtp"
	pionsrtp "github.com/pion/srtp/v3"

	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

var (
	profiles       = map[string]Profile{"gcm": ProfileAES128GCM, "cm": ProfileAES128CMSHA1_80}
	testRTCPPacket = []byte{0x80, 204, 0, 3, 1, 2, 3, 4, 't', 'e', 's', 't', 9, 8, 7, 6}
)

// lastDatagramOutput keeps only the latest datagram.
type lastDatagramOutput struct {
	buffer   [1500]byte
	datagram []byte
}

func (o *lastDatagramOutput) AppendDatagram(_ udpio.Path, size int) []byte {
	o.datagram = o.buffer[:size:size]
	return o.datagram
}

// fixture holds a Sender, a Receiver and pion's implementation under the same keys.
type fixture struct {
	*Sender
	*Receiver
	output lastDatagramOutput
	pion   *pionsrtp.Context
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

type testExporter struct{}

func (testExporter) ExportKeyingMaterial(label string, _ []byte, length int) ([]byte, error) {
	var seed [32]byte
	copy(seed[:], label)
	material := make([]byte, length)
	_, err := rand.NewChaCha8(seed).Read(material)
	return material, err
}

func exportTestMaterial(label string, length int) ([]byte, error) {
	return testExporter{}.ExportKeyingMaterial(label, nil, length)
}

func newFixture(tb testing.TB, profile Profile) *fixture {
	tb.Helper()
	keys, _, err := ExportKeys(profile, exportTestMaterial)
	requireNoError(tb, err)
	f := &fixture{}
	f.Sender, err = NewSender(keys)
	requireNoError(tb, err)
	f.Output = &f.output
	f.Receiver, err = NewReceiver(keys)
	requireNoError(tb, err)
	f.pion, err = pionsrtp.CreateContext(keys.Key, keys.Salt, pionsrtp.ProtectionProfile(profile))
	requireNoError(tb, err)
	return f
}

func (f *fixture) sealRTP(ssrc uint32) []byte {
	f.WriteRTP(transport.RTPHeader{SSRC: ssrc, PayloadType: 96}, []byte("payload"))
	return bytes.Clone(f.output.datagram)
}

func (f *fixture) sealRTCP() []byte {
	f.WriteRTCP(testRTCPPacket)
	return bytes.Clone(f.output.datagram)
}

func (f *fixture) openCopy(packet []byte) (err error) {
	if IsRTCP(packet) {
		_, _, err = f.OpenRTCP(bytes.Clone(packet))
	} else {
		_, _, err = f.OpenRTP(bytes.Clone(packet))
	}
	return err
}

func runForProfiles(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Helper()
	for name, profile := range profiles {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t, profile)) })
	}
}

func TestExportKeysMatchesPion(t *testing.T) {
	for name, profile := range profiles {
		client, server, err := ExportKeys(profile, exportTestMaterial)
		requireNoError(t, err)
		config := pionsrtp.Config{Profile: pionsrtp.ProtectionProfile(profile)}
		requireNoError(t, config.ExtractSessionKeysFromDTLS(testExporter{}, true))
		expected := config.Keys
		if !bytes.Equal(client.Key, expected.LocalMasterKey) || !bytes.Equal(client.Salt, expected.LocalMasterSalt) ||
			!bytes.Equal(server.Key, expected.RemoteMasterKey) || !bytes.Equal(server.Salt, expected.RemoteMasterSalt) {
			t.Errorf("%s: keys = %x and %x, expected %x", name, client, server, expected)
		}
	}
}

func TestInvalidKeysAreRejected(t *testing.T) {
	for _, keys := range []Keys{
		{Profile: 2, Key: make([]byte, 16), Salt: make([]byte, 14)},
		{Profile: ProfileAES128GCM, Key: make([]byte, 32), Salt: make([]byte, 12)},
		{Profile: ProfileAES128GCM, Key: make([]byte, 16), Salt: make([]byte, 14)},
	} {
		if _, err := NewSender(keys); err == nil {
			t.Errorf("NewSender accepted %v", keys)
		}
	}
}

func TestPionDecryptsSenderAcrossRollover(t *testing.T) {
	runForProfiles(t, func(t *testing.T, f *fixture) {
		data, _ := exportTestMaterial("payload", 1200)
		var lastIndex transport.PacketIndex
		for count := range 70_000 {
			header := transport.RTPHeader{SSRC: 0xfedcba98, Timestamp: uint32(count), PayloadType: 102, Marker: count%2 == 0}
			if count%3 == 0 {
				header.Extension = []byte{0xbe, 0xde, 0, 1, 0x51, 7, 8, 0}
			}
			payload := data[:count%len(data)]
			index := f.WriteRTP(header, payload)
			if (count == 0 && index >= 1<<15) || (count > 0 && index != lastIndex+1) {
				t.Fatalf("packet %d: index = %d after %d", count, index, lastIndex)
			}
			lastIndex = index
			plaintext, err := f.pion.DecryptRTP(nil, f.output.datagram, nil)
			requireNoError(t, err)
			var packet rtp.Packet
			requireNoError(t, packet.Unmarshal(plaintext))
			if !bytes.Equal(packet.Payload, payload) || packet.SequenceNumber != uint16(index) || packet.Marker != header.Marker ||
				packet.Timestamp != header.Timestamp || packet.PayloadType != 102 || (len(packet.GetExtension(5)) == 2) != (count%3 == 0) {
				t.Fatalf("packet %d = %v, expected header %v", count, packet, header)
			}
		}
		for range 3 {
			plaintext, err := f.pion.DecryptRTCP(nil, f.sealRTCP(), nil)
			if err != nil || !bytes.Equal(plaintext, testRTCPPacket) {
				t.Fatalf("RTCP = %x, %v", plaintext, err)
			}
		}
	})
}

func TestCSRCIsAddedOnlyWhereItFits(t *testing.T) {
	runForProfiles(t, func(t *testing.T, f *fixture) {
		f.CSRC = 7
		header := transport.RTPHeader{Extension: []byte{0xbe, 0xde, 0, 1, 0x51, 7, 8, 0}}
		f.WriteRTP(header, nil)
		maxPayloadSize := udpio.MaxDatagramSize - len(f.output.datagram)
		for size, expected := range map[int][]uint32{maxPayloadSize: {7}, maxPayloadSize + 1: nil} {
			f.WriteRTP(header, make([]byte, size))
			requireNoError(t, f.openCopy(f.output.datagram))
			plaintext, err := f.pion.DecryptRTP(nil, f.output.datagram, nil)
			requireNoError(t, err)
			var packet rtp.Packet
			requireNoError(t, packet.Unmarshal(plaintext))
			if !slices.Equal(packet.CSRC, expected) || len(packet.Payload) != size || len(packet.GetExtension(5)) != 2 {
				t.Errorf("packet = %v, expected the CSRCs %v and %d bytes", packet, expected, size)
			}
		}
	})
}

func TestReceiverDecryptsPionAcrossRolloverWithReordering(t *testing.T) {
	runForProfiles(t, func(t *testing.T, f *fixture) {
		data, _ := exportTestMaterial("payload", 1200)
		// Each group of 7 arrives in reverse order, and one group spans each rollover.
		const groupSize, step = 7, 13
		for first := 65_000; first < 200_000; first += groupSize * step {
			var plaintexts, packets [groupSize][]byte
			for offset := range groupSize {
				index := first + offset*step
				packet := rtp.Packet{
					Header:  rtp.Header{Version: 2, SequenceNumber: uint16(index), SSRC: 0x87654321, CSRC: []uint32{1, 2}},
					Payload: data[:index%len(data)],
				}
				requireNoError(t, packet.SetExtension(3, []byte("mid")))
				var err error
				plaintexts[offset], err = packet.Marshal()
				requireNoError(t, err)
				packets[offset], err = f.pion.EncryptRTP(nil, plaintexts[offset], nil)
				requireNoError(t, err)
			}
			for offset := groupSize - 1; offset >= 0; offset-- {
				plaintext, index, err := f.OpenRTP(packets[offset])
				if err != nil || int(index) != first+offset*step || !bytes.Equal(plaintext, plaintexts[offset]) {
					t.Fatalf("index = %d, err = %v, expected index %d and equal plaintext", index, err, first+offset*step)
				}
			}
		}
		for range 3 {
			packet, err := f.pion.EncryptRTCP(nil, testRTCPPacket, nil)
			requireNoError(t, err)
			if plaintext, _, err := f.OpenRTCP(packet); err != nil || !bytes.Equal(plaintext, testRTCPPacket) {
				t.Fatalf("RTCP = %x, %v", plaintext, err)
			}
		}
	})
}

func TestCorruptedTruncatedAndReplayedPacketsAreRejected(t *testing.T) {
	runForProfiles(t, func(t *testing.T, f *fixture) {
		for _, packet := range [][]byte{f.sealRTP(1), f.sealRTCP()} {
			for bit := range 8 * len(packet) {
				corrupted := bytes.Clone(packet)
				corrupted[bit/8] ^= 1 << (bit % 8)
				if f.openCopy(corrupted) == nil || f.openCopy(packet[:bit/8]) == nil {
					t.Fatalf("accepted %x corrupted or truncated at bit %d", packet, bit)
				}
			}
			requireNoError(t, f.openCopy(packet))
			if err := f.openCopy(packet); !errors.Is(err, ErrReplay) {
				t.Fatalf("err = %v, expected ErrReplay", err)
			}
		}
	})
}

func TestReplayWindowMatchesSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window replayWindow
	seen := map[int]bool{}
	highest := 0
	for range 200_000 {
		index := max(0, highest+random.IntN(1100)-1050)
		if random.IntN(500) == 0 {
			index += random.IntN(4000)
		}
		expected := seen[index] || highest-index > replayWindowSize
		if window.isReplay(transport.PacketIndex(index)) != expected {
			t.Fatalf("index %d with highest %d: expected isReplay = %v", index, highest, expected)
		}
		if !expected {
			window.addIndex(transport.PacketIndex(index))
			seen[index], highest = true, max(highest, index)
		}
	}
}

func TestSSRCLimit(t *testing.T) {
	f := newFixture(t, ProfileAES128GCM)
	for ssrc := range uint32(MaxSSRCCount) {
		requireNoError(t, f.openCopy(f.sealRTP(ssrc)))
	}
	f.sealRTP(99)
	if !errors.Is(f.Err(), ErrSSRCLimit) || f.PacketCount != MaxSSRCCount {
		t.Errorf("Err = %v after %d packets, expected ErrSSRCLimit", f.Err(), f.PacketCount)
	}
	if err := f.openCopy(newFixture(t, ProfileAES128GCM).sealRTP(99)); !errors.Is(err, ErrSSRCLimit) {
		t.Errorf("err = %v, expected ErrSSRCLimit", err)
	}
}

func TestSenderStopsAtKeyLimit(t *testing.T) {
	gcm, cm, rtcp := newFixture(t, ProfileAES128GCM), newFixture(t, ProfileAES128CMSHA1_80), newFixture(t, ProfileAES128GCM)
	gcm.streams = []sendStream{{ssrc: 1, nextIndex: 1<<48 - 1}}
	cm.PacketCount = 1<<31 - 1
	rtcp.nextRTCPIndex = 1<<31 - 1
	for range 3 {
		gcm.sealRTP(1)
		cm.sealRTP(1)
		rtcp.sealRTCP()
	}
	for name, f := range map[string]*fixture{"gcm": gcm, "cm": cm, "rtcp": rtcp} {
		if !errors.Is(f.Err(), ErrKeyExhausted) || f.DropCount != 2 {
			t.Errorf("%s: Err = %v, DropCount = %d, expected ErrKeyExhausted and 2", name, f.Err(), f.DropCount)
		}
	}
}

func TestSenderEnforcesBudget(t *testing.T) {
	f := newFixture(t, ProfileAES128GCM)
	size := len(f.sealRTP(1))
	f.Budget = new(transport.AmplificationBudget)
	f.Budget.Grant(2*size - 1)
	f.sealRTP(1)
	f.sealRTP(1)
	if f.GetBudget() != size-1 || f.ByteCount != uint64(2*size) || f.DropCount != 1 || f.Err() != nil {
		t.Errorf("Budget = %d, ByteCount = %d, DropCount = %d with packets of %d bytes", f.GetBudget(), f.ByteCount, f.DropCount, size)
	}
}

func TestGCMHasNoAllocationPerPacket(t *testing.T) {
	f := newFixture(t, ProfileAES128GCM)
	payload := make([]byte, 1188)
	allocationCount := testing.AllocsPerRun(100, func() {
		f.WriteRTP(transport.RTPHeader{SSRC: 1}, payload)
		_, _, err := f.OpenRTP(f.output.datagram)
		requireNoError(t, err)
		f.WriteRTCP(testRTCPPacket)
		_, _, err = f.OpenRTCP(f.output.datagram)
		requireNoError(t, err)
	})
	if allocationCount != 0 {
		t.Errorf("allocationCount = %v, expected 0", allocationCount)
	}
}

// FuzzReceiver opens data as it is, and then as encrypted by pion, so that inputs also pass the tag check.
func FuzzReceiver(f *testing.F) {
	f.Add(testRTCPPacket)
	f.Add([]byte("\x91\x60\x00\x01timessrccsrc\xbe\xde\x00\x01\x10a\x00\x00payload of over sixteen bytes"))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, profile := range profiles {
			peer := newFixture(t, profile)
			if peer.openCopy(data) == nil {
				t.Fatalf("accepted unauthenticated packet %x", data)
			}
			open := peer.OpenRTP
			packet, err := peer.pion.EncryptRTP(nil, data, nil)
			if IsRTCP(data) {
				open = peer.OpenRTCP
				packet, err = peer.pion.EncryptRTCP(nil, data, nil)
			}
			if err != nil || data[0]&versionMask != version2 {
				continue
			}
			if plaintext, _, err := open(packet); err != nil || !bytes.Equal(plaintext, data) {
				t.Fatalf("plaintext = %x, err = %v, expected %x", plaintext, err, data)
			}
		}
	})
}

// BenchmarkSend covers a relay's work per viewer: a new header around a shared 1,188-byte payload.
func BenchmarkSend(b *testing.B) {
	payload := make([]byte, 1188)
	for name, profile := range profiles {
		f := newFixture(b, profile)
		b.Run(name+"/liverelay", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f.WriteRTP(transport.RTPHeader{SSRC: 1}, payload)
			}
		})
		b.Run(name+"/pion", func(b *testing.B) {
			b.ReportAllocs()
			packet := make([]byte, RTPHeaderSize+len(payload), 1500)
			packet[0] = version2
			var header rtp.Header
			for sequenceNumber := uint16(0); b.Loop(); sequenceNumber++ {
				binary.BigEndian.PutUint16(packet[2:], sequenceNumber)
				copy(packet[RTPHeaderSize:], payload)
				if _, err := f.pion.EncryptRTP(packet, packet, &header); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkFirstPacket covers construction, key derivation and one empty packet.
func BenchmarkFirstPacket(b *testing.B) {
	keys, _, err := ExportKeys(ProfileAES128GCM, exportTestMaterial)
	requireNoError(b, err)
	var output lastDatagramOutput
	b.Run("liverelay", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			sender, _ := NewSender(keys)
			sender.Output = &output
			sender.WriteRTP(transport.RTPHeader{}, nil)
		}
	})
	b.Run("pion", func(b *testing.B) {
		b.ReportAllocs()
		packet := []byte{0: version2, RTPHeaderSize - 1: 0}
		for b.Loop() {
			context, _ := pionsrtp.CreateContext(keys.Key, keys.Salt, pionsrtp.ProtectionProfileAeadAes128Gcm)
			if _, err := context.EncryptRTP(output.buffer[:], packet, nil); err != nil {
				b.Fatal(err)
			}
		}
	})
}
