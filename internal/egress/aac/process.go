package aac

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/media/audio"
)

const (
	// The fast coder takes as little as a third of the default's time.
	argumentFormat = "-v error -probesize 32 -analyzeduration 1 -f s16le -ar %d -ac %d -i pipe:0 " +
		"-c:a aac -aac_coder fast -b:a %d -flush_packets 1 -f adts pipe:1"
	// paddingFrameCount frames of silence push a job's frames out of ffmpeg, which reads up to 4 frames at a time
	// and holds back 2. They also keep one show's sound out of the next job.
	paddingFrameCount = 8
	// jobTimeout is for a process that hangs. The longest job takes about 0.5 s of CPU time.
	jobTimeout     = 20 * time.Second
	adtsHeaderSize = 7
	frameByteCount = FrameSize * audio.ChannelCount * 2
)

// process is an ffmpeg that encodes one job after another as a single stream, because its start costs as much as
// encoding 3 s. It exits when its input closes.
type process struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
	log     bytes.Buffer
	// skipCount frames of the output precede the next job: the encoder's delay, or the previous job's padding.
	skipCount int
}

func startProcess(ffmpegPath string) (*process, error) {
	arguments := fmt.Sprintf(argumentFormat, audio.SampleRate, audio.ChannelCount, Bitrate)
	p := &process{command: exec.Command(ffmpegPath, strings.Fields(arguments)...), skipCount: 1}
	p.command.Stderr = &p.log
	input, inputErr := p.command.StdinPipe()
	output, outputErr := p.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	p.input, p.output = input, bufio.NewReader(output)
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	return p, nil
}

// encodeFrames takes whole frames. It stops the process before it returns an error.
func (p *process) encodeFrames(pcm []int16) (frames [][]byte, err error) {
	defer time.AfterFunc(jobTimeout, func() { _ = p.command.Process.Kill() }).Stop()
	frameCount := len(pcm) / audio.ChannelCount / FrameSize
	input := make([]byte, (frameCount+paddingFrameCount)*frameByteCount)
	_, _ = binary.Encode(input, binary.LittleEndian, pcm) // input has room.
	written := make(chan struct{})
	go func() {
		defer close(written)
		_, _ = p.input.Write(input) // The read fails too.
	}()
	frames = make([][]byte, p.skipCount+frameCount)
	for index := range frames {
		if frames[index], err = p.readFrame(); err != nil {
			p.stop()
			return nil, fmt.Errorf("ffmpeg did not encode AAC: %w: %.500s", err, bytes.TrimSpace(p.log.Bytes()))
		}
	}
	<-written
	frames, p.skipCount = frames[p.skipCount:], paddingFrameCount
	return frames, nil
}

// readFrame returns the payload of an ADTS frame without a CRC (ISO 14496-3, section 1.A.2.2).
func (p *process) readFrame() ([]byte, error) {
	var header [adtsHeaderSize]byte
	if _, err := io.ReadFull(p.output, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[3:]) >> 13 & 0x1fff)
	if header[0] != 0xff || size < adtsHeaderSize {
		return nil, fmt.Errorf("its output has %x, expected an ADTS header", header)
	}
	payload := make([]byte, size-adtsHeaderSize)
	_, err := io.ReadFull(p.output, payload)
	return payload, err
}

func (p *process) stop() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}
