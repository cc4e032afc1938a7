package bridge

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"

	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// acceptRTMP returns the host that connect has connected to the URL.
func acceptRTMP(t *testing.T, connect func(*url.URL)) scriptedHost {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	go connect(&url.URL{Scheme: "rtmp", Host: listener.Addr().String(), Path: "/live"})
	conn, err := listener.Accept()
	requireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	host, err := acceptRTMPHost(conn)
	requireNoError(t, err)
	return func(onPacket func(packet) error) error {
		return host.readMedia(context.Background(), onPacket, func(err error) { t.Log("warning:", err) })
	}
}

func TestRTMPCarriesSurroundSoundAndManySlices(t *testing.T) {
	ffmpegPath := testtool.FindProgram(t, "ffmpeg")
	for name, options := range map[string]string{
		"5.1": "-af aformat=channel_layouts=5.1(side)", "2.1": "-af aformat=channel_layouts=2.1",
		"60 slices": "-x264-params slice-max-mbs=4",
	} {
		arguments := strings.Fields("-f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine -t 1 " +
			"-c:v libx264 -preset veryfast -c:a aac " + options + " -f flv")
		host := acceptRTMP(t, func(address *url.URL) {
			_ = exec.CommandContext(t.Context(), ffmpegPath, append(arguments, address.String())...).Run() // The counts show a failure.
		})
		show, err := transcodeShow(t, host)
		if err != nil || len(show.video[0]) != 30 || len(show.audio) < int(time.Second/source.AudioPacketDuration) {
			t.Errorf("%s: %d pictures, %d Opus packets and error %v, expected 1 s of each", name, len(show.video[0]), len(show.audio), err)
		}
	}
}

// encodeChunks returns a message with a header of format 0, in chunks of the size that gortmplib.Client sets.
func encodeChunks(basicHeader []byte, kind byte, timestamp uint32, body string) []byte {
	header := binary.BigEndian.AppendUint32(nil, min(timestamp, 0xffffff))[1:]
	header = append(header, binary.BigEndian.AppendUint32(nil, uint32(len(body)))[1:]...)
	header = append(header, kind, 1, 0, 0, 0)
	continuation := slices.Concat([]byte{basicHeader[0] | 0xc0}, basicHeader[1:])
	if timestamp >= 0xffffff {
		header = binary.BigEndian.AppendUint32(header, timestamp)
		continuation = binary.BigEndian.AppendUint32(continuation, timestamp)
	}
	return slices.Concat(basicHeader, header, bytes.Join(slices.Collect(slices.Chunk([]byte(body), 65536)), continuation))
}

const testVideoBody = "\x27\x01\x00\x00\x00" + "\x00\x00\x00\x02\x41\x9a"

// longFrameChunks has a header of 16 bytes and 65,536 of data, and then a header of 5 bytes and the remaining 9.
var longFrameChunks = encodeChunks([]byte{6}, 9, 1<<24, testVideoBody[:5]+"\x00\x01\x00\x00"+strings.Repeat("a", 65536))

// rtmpInputs has chunks, and the decoding times of their packets in milliseconds.
var rtmpInputs = map[string]struct {
	chunks   []byte
	expected []time.Duration
}{
	"AMF0 date":         {chunks: encodeChunks([]byte{4}, 18, 0, "\x02\x00\x0aonMetaData\x03\x00\x01d\x0b"+strings.Repeat("\x00", 12)+"\x09")},
	"AMF3 command":      {chunks: encodeChunks([]byte{3}, 17, 0, "\x00\x02\x00\x01a")},
	"unknown FourCC":    {chunks: encodeChunks([]byte{6}, 9, 0, "\x90abcd1234")},
	"unknown event":     {chunks: encodeChunks([]byte{2}, 4, 0, "\x00\x63")},
	"empty message":     {chunks: encodeChunks([]byte{6}, 9, 0, "")},
	"truncated frame":   {chunks: encodeChunks([]byte{6}, 9, 0, testVideoBody[:10])},
	"chunk stream 70":   {encodeChunks([]byte{0, 6}, 9, 5, testVideoBody), []time.Duration{5}},
	"chunk stream 1000": {encodeChunks([]byte{1, 0xa8, 3}, 9, 5, testVideoBody), []time.Duration{5}},
	"short headers": {
		slices.Concat(encodeChunks([]byte{6}, 9, 5, testVideoBody), []byte("\x86\x00\x00\x02"+testVideoBody+"\xc6"+testVideoBody)),
		[]time.Duration{5, 7, 9},
	},
	"extended timestamp": {longFrameChunks, []time.Duration{1 << 24}},
	"extended timestamp only in the first chunk": {
		slices.Concat(longFrameChunks[:16+65536+1], longFrameChunks[16+65536+5:]), []time.Duration{1 << 24},
	},
	"short headers without the extended timestamp": {
		slices.Concat(longFrameChunks[:16+65536+1], longFrameChunks[16+65536+5:],
			[]byte("\x46\x00\x00\x02\x00\x00\x0b\x09"+testVideoBody+"\xc6"+testVideoBody)), []time.Duration{1 << 24, 1<<24 + 2, 1<<24 + 4},
	},
	"absolute time in place of a delta": {
		slices.Concat(encodeChunks([]byte{6}, 9, 1<<24, testVideoBody),
			[]byte("\x86\xff\xff\xff\x01\x00\x00\x21"+testVideoBody+"\xc6\x01\x00\x00\x43"+testVideoBody)),
		[]time.Duration{1 << 24, 1<<24 + 0x21, 1<<24 + 0x43},
	},
	"continuation of format 1": {
		slices.Concat(longFrameChunks[:16+65536], []byte("\x46\x00\x00\x00\x01\x00\x09\x09"), longFrameChunks[16+65536+5:]), []time.Duration{1 << 24},
	},
	"timestamp modifier":     {encodeChunks([]byte{6}, 9, 5, "\xa7\x02\x00\x00\x01\x03avc1"+testVideoBody[5:]), []time.Duration{5}},
	"second publish command": {chunks: encodeChunks([]byte{3}, 20, 0, encodeCommand("publish", nil, ""))},
	"unknown audio codec":    {chunks: bytes.Repeat(encodeChunks([]byte{4}, 8, 0, "\x91abcd1234"), 100)},
	"aggregate": {
		encodeChunks([]byte{6}, 22, 5, "\x09\x00\x00\x0b\x00\x00\x10\x00\x00\x00\x00"+testVideoBody+"\x00\x00\x00\x16"+
			"\x09\x00\x00\x0b\x00\x00\x13\x00\x00\x00\x00"+testVideoBody+"\x00\x00\x00\x16"), []time.Duration{5, 8},
	},
	"enhanced frame": {encodeChunks([]byte{6}, 9, 5, "\xa1avc1"+testVideoBody[2:]), []time.Duration{5}},
	"one track":      {encodeChunks([]byte{6}, 9, 5, "\xa6\x03avc1\x00"+testVideoBody[5:]), []time.Duration{5}},
	"other track":    {chunks: encodeChunks([]byte{6}, 9, 5, "\xa6\x03avc1\x01"+testVideoBody[5:])},
	"many tracks": {
		encodeChunks([]byte{6}, 9, 5, "\xa6\x13avc1\x01\x00\x00\x01a\x00\x00\x00\x06"+testVideoBody[5:]), []time.Duration{5},
	},
}

// readRTMPChunks returns the decoding times of the packets in milliseconds.
func readRTMPChunks(t *testing.T, chunks []byte) (times []time.Duration, err error) {
	host := acceptRTMP(t, func(address *url.URL) {
		client := &gortmplib.Client{URL: address, Publish: true}
		if client.Initialize(t.Context()) == nil {
			defer client.Close()
			_, _ = client.NetConn().Write(chunks) // The times show a failure.
			// A close with an unread answer would reset the connection.
			_ = client.NetConn().(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, client.NetConn())
		}
	})
	err = host(func(next packet) error {
		times = append(times, next.dts/time.Millisecond)
		return nil
	})
	return times, err
}

func TestRTMPParsesOrSkipsEveryMessage(t *testing.T) {
	for name, input := range rtmpInputs {
		times, err := readRTMPChunks(t, slices.Concat(input.chunks, encodeChunks([]byte{7}, 9, 99, testVideoBody)))
		if !errors.Is(err, io.EOF) || !slices.Equal(times, slices.Concat(input.expected, []time.Duration{99})) {
			t.Errorf("%s: times = %d and error %v, expected %d, 99 and EOF", name, times, err, input.expected)
		}
	}
}

func TestRTMPRefusesVideoOfAnUnknownCodec(t *testing.T) {
	frame := encodeChunks([]byte{6}, 9, 0, "\x93vvc1abcd")
	if _, err := readRTMPChunks(t, bytes.Repeat(frame, 100)); !errors.Is(err, errRTMPVideoCodec) {
		t.Errorf("error = %v, expected errRTMPVideoCodec", err)
	}
}

func FuzzRTMPChunks(f *testing.F) {
	for _, input := range rtmpInputs {
		f.Add(input.chunks[:min(len(input.chunks), 128)])
	}
	f.Add(encodeChunks([]byte{4}, 8, 0, "\xaf\x00\x12\x00\x05\x08\x48\x00\x20\x00\xc6\x40\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		demuxer := rtmpDemuxer{onWarning: func(error) {}, onPacket: func(next packet) error {
			if next.stream == nil || len(next.data) == 0 {
				t.Errorf("packet = %+v, expected a stream and data", next)
			} else if next.stream.isVideo {
				next.parsePictureFormat().buildConversionFilters(maxLongSide)
			}
			return nil
		}}
		for reader := newChunkReader(bytes.NewReader(data)); ; {
			received, err := reader.readMessage()
			if err != nil || demuxer.handleMessage(received) != nil {
				return
			}
			command := parseCommand(received)
			command.buildStreamKey(command.findApplication())
		}
	})
}
