package thumbnail

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"os/exec"
	"strings"

	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// 4K has 8.3 million pixels. The filter converts to the range and matrix of JPEG.
	argumentFormat = "-v error -threads 1 -filter_threads 1 -max_pixels 9000000 -probesize 32 -analyzeduration 1 -fpsprobesize 0 " +
		"-f h264 -i pipe:0 -vf trim=start_frame=%d,scale=%d:%d:out_range=full:out_color_matrix=bt601,format=yuvj420p " +
		"-fps_mode passthrough -frames:v 1 -threads 1 -f rawvideo pipe:1"
	jpegQuality = 80
)

// picture is a decoded frame in 4:2:0.
type picture struct{ *image.YCbCr }

func (p *picture) measureSize() int { return len(p.Y) + len(p.Cb) + len(p.Cr) }

// decodeLastFrame takes a keyframe and the frames that follow it.
func decodeLastFrame(ctx context.Context, ffmpegPath string, frames []*media.Frame) (*picture, error) {
	video, err := sample.ReadFormat(frames[0]).Parse()
	if err != nil {
		return nil, err
	}
	var inputs []io.Reader
	for _, frame := range frames {
		inputs = append(inputs, bytes.NewReader(frame.Data))
	}
	var log bytes.Buffer
	command := exec.CommandContext(ctx, ffmpegPath, strings.Fields(fmt.Sprintf(argumentFormat, len(frames)-1, video.Width, video.Height))...)
	command.Stdin, command.Stderr = io.MultiReader(inputs...), &log
	data, err := command.Output()
	chromaWidth := (video.Width + 1) / 2
	lumaSize, chromaSize := video.Width*video.Height, chromaWidth*((video.Height+1)/2)
	if err == nil && (len(data) == 0 || len(data) != lumaSize+2*chromaSize) {
		err = fmt.Errorf("its output has %d bytes for %dx%d pixels", len(data), video.Width, video.Height)
	}
	if err != nil {
		return nil, fmt.Errorf("ffmpeg did not decode the picture: %w: %.500s", err, bytes.TrimSpace(log.Bytes()))
	}
	return &picture{&image.YCbCr{
		Y: data[:lumaSize], Cb: data[lumaSize:][:chromaSize], Cr: data[lumaSize+chromaSize:], YStride: video.Width, CStride: chromaWidth,
		SubsampleRatio: image.YCbCrSubsampleRatio420, Rect: image.Rect(0, 0, video.Width, video.Height),
	}}, nil
}

// encodeJPEG keeps the aspect ratio, and never enlarges.
func (p *picture) encodeJPEG(width int) ([]byte, error) {
	scaled, size := p.YCbCr, p.Rect.Size()
	if width < size.X {
		scaled = image.NewYCbCr(image.Rect(0, 0, width, max((size.Y*width+size.X/2)/size.X, 1)), p.SubsampleRatio)
		shrinkPlane(scaled.Y, scaled.YStride, p.Y, p.YStride)
		shrinkPlane(scaled.Cb, scaled.CStride, p.Cb, p.CStride)
		shrinkPlane(scaled.Cr, scaled.CStride, p.Cr, p.CStride)
	}
	var output bytes.Buffer
	err := jpeg.Encode(&output, scaled, &jpeg.Options{Quality: jpegQuality})
	return output.Bytes(), err
}

// shrinkPlane sets each pixel of target to the mean of those that it covers in source, which is not smaller.
func shrinkPlane(target []byte, targetWidth int, source []byte, sourceWidth int) {
	targetHeight, sourceHeight := len(target)/targetWidth, len(source)/sourceWidth
	for y := range targetHeight {
		top, bottom := y*sourceHeight/targetHeight, (y+1)*sourceHeight/targetHeight
		for x := range targetWidth {
			left, right, sum := x*sourceWidth/targetWidth, (x+1)*sourceWidth/targetWidth, 0
			for row := top; row < bottom; row++ {
				for _, value := range source[row*sourceWidth+left : row*sourceWidth+right] {
					sum += int(value)
				}
			}
			target[y*targetWidth+x] = byte(sum / ((bottom - top) * (right - left)))
		}
	}
}
