package bridge

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/asticode/go-astits"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	syncByte          = 0x47
	timestampBitCount = 33
	// maxFrameInterval separates a frame interval from a pause or a jump.
	maxFrameInterval = 125 * time.Millisecond
	// maxIncompletePacketCount bounds the demuxer's memory at 12 MB of payload.
	maxIncompletePacketCount = 1 << 16
)

var (
	errNoProgram    = errors.New("the input is not MPEG-TS with a supported audio or video codec")
	errOversizedPES = fmt.Errorf("incomplete PES packets exceed %d MPEG-TS packets", maxIncompletePacketCount)
)

// elementCodecs has all supported video codecs, and the one audio codec that this package parses.
var elementCodecs = map[astits.StreamType]codecName{
	astits.StreamTypeH264Video: codecAVC, astits.StreamTypeH265Video: codecHEVC, astits.StreamTypeMPEG4Video: codecMPEG4,
	astits.StreamTypeMPEG1Video: codecMPEG2, astits.StreamTypeMPEG2Video: codecMPEG2, astits.StreamTypeAACAudio: codecAAC,
}

// readTransportStream passes on the first video and the first audio stream of the first program, until input ends.
// Unlike mpegts.Reader, it follows changes of the program, and does not wait for a declared stream's data.
func readTransportStream(input io.Reader, onPacket func(packet) error) error {
	reader := &alignedReader{input: bufio.NewReader(input), incompleteCounts: map[uint16]int{}, videoArrivalTime: time.Now()}
	demuxer := astits.NewDemuxer(context.Background(), reader,
		astits.DemuxerOptPacketSize(astits.MpegTsPacketSize), astits.DemuxerOptPacketSkipper(reader.shouldSkipPacket))
	var programNumber uint16
	var streams map[uint16]*stream
	lastPackets := map[bool]packet{} // The key is isVideo.
	for {
		data, err := demuxer.NextData()
		switch {
		case err != nil && errors.Is(reader.err, io.EOF) && len(streams) == 0:
			return errNoProgram
		case err != nil && reader.err != nil:
			return reader.err
		case err != nil: // SRT drops the packets that it cannot repair in time.
			reader.isFlushing = false
		case data.PMT != nil && (len(streams) == 0 || data.PMT.ProgramNumber == programNumber):
			programNumber, streams = data.PMT.ProgramNumber, selectStreams(data.PMT.ElementaryStreams)
			reader.streams = streams
		case data.PES != nil && streams[data.PID] != nil && len(data.PES.Data) > 0:
			stream := streams[data.PID]
			next := convertPES(data.PES, stream, lastPackets[stream.isVideo])
			lastPackets[stream.isVideo] = next
			if !stream.isVideo {
				// Without a length, the demuxer already holds the start of the next audio packet.
				reader.isFlushing = data.PES.Header.PacketLength > 0 && reader.frameEnd.recordAudio(next.dts)
			} else {
				arrivalTime := reader.videoArrivalTime
				if !reader.isFlushing && reader.err == nil && data.PES.Header.PacketLength == 0 {
					arrivalTime = reader.previousVideoArrivalTime // The latest packet belongs to the next frame.
				}
				next.demuxerDelay = max(time.Since(arrivalTime)-next.frameInterval, 0)
				next.isFlushed, reader.isFlushing = reader.isFlushing, false
			}
			if err := onPacket(next); err != nil {
				return err
			}
		}
	}
}

// convertPES gives a PES packet without timestamps those of its predecessor.
func convertPES(pes *astits.PESData, stream *stream, previous packet) packet {
	next := packet{stream: stream, dts: previous.dts, pts: previous.pts, data: pes.Data}
	if header := pes.Header.OptionalHeader; header != nil && header.PTS != nil {
		const shift = 64 - timestampBitCount // Only one of the two timestamps may have wrapped.
		dts := cmp.Or(header.DTS, header.PTS).Base
		next.dts, next.pts = convertFromTicks(dts), convertFromTicks(dts+(header.PTS.Base-dts)<<shift>>shift)
	}
	if pes.Header.PacketLength == 0 {
		next.frameInterval = next.dts - previous.dts
		if next.frameInterval <= 0 || next.frameInterval > maxFrameInterval {
			next.frameInterval = previous.frameInterval
		}
	}
	return next
}

// selectStreams returns a map by PID.
func selectStreams(elements []*astits.PMTElementaryStream) map[uint16]*stream {
	selected := map[uint16]*stream{}
	for _, index := range []int{slices.IndexFunc(elements, isVideoElement), slices.IndexFunc(elements, isAudioElement)} {
		if index >= 0 {
			selected[elements[index].ElementaryPID] = newTransportStream(*elements[index])
		}
	}
	return selected
}

func newTransportStream(element astits.PMTElementaryStream) *stream {
	return &stream{codec: elementCodecs[element.StreamType], isVideo: isVideoElement(&element), container: containerMPEGTS, element: element}
}

func isVideoElement(element *astits.PMTElementaryStream) bool {
	return elementCodecs[element.StreamType] != "" && !element.StreamType.IsAudio()
}

func isAudioElement(stream *astits.PMTElementaryStream) bool {
	const opusIdentifier, smpte302MIdentifier = 0x4f707573, 0x42535344 // "Opus" and "BSSD".
	return stream.StreamType.IsAudio() ||
		slices.ContainsFunc(stream.ElementaryStreamDescriptors, func(descriptor *astits.Descriptor) bool {
			if registration := descriptor.Registration; registration != nil {
				return registration.FormatIdentifier == opusIdentifier ||
					registration.FormatIdentifier == smpte302MIdentifier
			}
			return descriptor.AC3 != nil || descriptor.EnhancedAC3 != nil
		})
}

// alignedReader returns one MPEG-TS packet per Read. It retains its error, which the demuxer's errors do not
// distinguish from damaged data.
type alignedReader struct {
	input *bufio.Reader
	err   error
	// incompleteCounts has each PID's packets since the start of its payload unit, and incompleteCount their sum.
	incompleteCounts map[uint16]int
	incompleteCount  int

	streams                                    map[uint16]*stream
	frameEnd                                   frameEndDetector
	videoArrivalTime, previousVideoArrivalTime time.Time
	// isFlushing makes Read return io.EOF, at which the demuxer returns the PES packets that it holds.
	isFlushing bool
}

func (r *alignedReader) Read(buffer []byte) (int, error) {
	if r.isFlushing {
		return 0, io.EOF
	}
	for r.err == nil {
		if buffer[0], r.err = r.input.ReadByte(); r.err != nil || buffer[0] != syncByte {
			continue
		}
		if _, r.err = io.ReadFull(r.input, buffer[1:]); r.err == nil {
			return len(buffer), nil
		}
	}
	return 0, r.err
}

// shouldSkipPacket skips padding, which the demuxer would retain forever.
func (r *alignedReader) shouldSkipPacket(next *astits.Packet) bool {
	pid := next.Header.PID
	if pid == astits.PIDNull || !next.Header.HasPayload {
		return true
	}
	if stream := r.streams[pid]; stream != nil && stream.isVideo {
		r.frameEnd.recordVideo()
		r.previousVideoArrivalTime, r.videoArrivalTime = r.videoArrivalTime, time.Now()
	}
	if next.Header.PayloadUnitStartIndicator {
		r.incompleteCount -= r.incompleteCounts[pid]
		r.incompleteCounts[pid] = 0
	}
	r.incompleteCounts[pid]++
	if r.incompleteCount++; r.incompleteCount > maxIncompletePacketCount {
		r.err = errOversizedPES
	}
	return false
}

func writeTransportStream(output io.Writer, format *stream, timeOffset time.Duration, packets <-chan packet) error {
	// With the stream ID 0xe0, the muxer would omit each length, and ffmpeg would wait for the next frame.
	const pid, audioStreamID, videoStreamID = 256, 0xc0, 0xe1
	buffered := bufio.NewWriter(output)
	muxer := astits.NewMuxer(context.Background(), buffered)
	element := format.element
	element.ElementaryPID = pid
	if err := muxer.AddElementaryStream(element); err != nil {
		return err
	}
	muxer.SetPCRPID(pid)
	streamID := uint8(audioStreamID)
	if format.isVideo {
		streamID = videoStreamID
	}
	for next := range packets {
		header := &astits.PESHeader{StreamID: streamID, OptionalHeader: &astits.PESOptionalHeader{
			MarkerBits:      2,
			PTSDTSIndicator: astits.PTSDTSIndicatorBothPresent,
			DTS:             &astits.ClockReference{Base: convertToTicks(next.dts + timeOffset)},
			PTS:             &astits.ClockReference{Base: convertToTicks(next.pts + timeOffset)},
		}}
		_, err := muxer.WriteData(&astits.MuxerData{PID: pid, PES: &astits.PESData{Header: header, Data: next.data}})
		if err := errors.Join(err, buffered.Flush()); err != nil {
			return err
		}
	}
	return nil
}

// convertToTicks returns a time on the 90 kHz clock of MPEG-TS, which video tracks use too.
func convertToTicks(offset time.Duration) int64 {
	return media.FirstVideoTrack.ConvertToTicks(offset.Microseconds())
}

func convertFromTicks(tickCount int64) time.Duration {
	return time.Duration(media.FirstVideoTrack.ConvertToMicroseconds(tickCount)) * time.Microsecond
}
