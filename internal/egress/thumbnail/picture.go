package thumbnail

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/draw"
	"image/jpeg"
	"io"
	"os/exec"
	"strings"

	scaling "golang.org/x/image/draw"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// 4K has 8.3 million pixels. The filter converts to the range and matrix of JPEG.
	argumentFormat = "-v error -threads 1 -filter_threads 1 -max_pixels 9000000 -probesize 32 -analyzeduration 1 -fpsprobesize 0 " +
		"-f h264 -i pipe:0 -vf trim=start_frame=%d,scale=out_range=full:out_color_matrix=bt601,format=yuvj420p " +
		"-fps_mode passthrough -frames:v 1 -threads 1 -q:v 4 -f mjpeg pipe:1"
	scaledQuality = 80
)

// picture is a decoded frame.
type picture struct {
	jpeg          []byte
	width, height int
}

func (p *picture) measureSize() int { return cap(p.jpeg) }

// decodeLastFrame takes a keyframe and the frames that follow it.
func decodeLastFrame(ctx context.Context, ffmpegPath string, frames []*media.Frame) (*picture, error) {
	var inputs []io.Reader
	for _, frame := range frames {
		inputs = append(inputs, bytes.NewReader(frame.Data))
	}
	var log bytes.Buffer
	command := exec.CommandContext(ctx, ffmpegPath, strings.Fields(fmt.Sprintf(argumentFormat, len(frames)-1))...)
	command.Stdin, command.Stderr = io.MultiReader(inputs...), &log
	data, err := command.Output()
	var header image.Config
	if err == nil {
		header, err = jpeg.DecodeConfig(bytes.NewReader(data))
	}
	if err != nil {
		return nil, fmt.Errorf("ffmpeg did not decode the picture: %w: %.500s", err, bytes.TrimSpace(log.Bytes()))
	}
	return &picture{data, header.Width, header.Height}, nil
}

// encodeJPEG keeps the aspect ratio, and never enlarges.
func (p *picture) encodeJPEG(width int) ([]byte, error) {
	if width >= p.width {
		return p.jpeg, nil
	}
	source, err := jpeg.Decode(bytes.NewReader(p.jpeg))
	if err != nil {
		return nil, err
	}
	scaled := image.NewRGBA(image.Rect(0, 0, width, max((p.height*width+p.width/2)/p.width, 1)))
	scaling.BiLinear.Scale(scaled, scaled.Bounds(), source, source.Bounds(), draw.Src, nil)
	var output bytes.Buffer
	err = jpeg.Encode(&output, scaled, &jpeg.Options{Quality: scaledQuality})
	return output.Bytes(), err
}
