package browser

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
)

// frameBitCount gives the camera's loop 4.3 s, which exceeds every presentation delay.
const frameBitCount = 7

// writeCameraFile writes a Y4M loop for Chromium's fake camera. The top eighth of each frame has its index as a barcode.
// The rest is a texture that pans, and keeps an encoder at its bitrate.
func writeCameraFile(path string, width, height int) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	const frameCount = 1 << frameBitCount
	output := bufio.NewWriter(file)
	fmt.Fprintf(output, "YUV4MPEG2 W%d H%d F30:1 Ip A1:1 C420jpeg\n", width, height)
	texture := make([]byte, 2*width*height)
	for index := range texture {
		x, y := 2*math.Pi*float64(index%width)/float64(width), float64(index/(2*width))
		texture[index] = byte(128 + 50*math.Sin(9*x+math.Sin(y/17)*3) + 30*math.Sin(61*x+y/3)*math.Sin(7*x-y/29))
	}
	chroma := bytes.Repeat([]byte{128}, width*height/2)
	for frameIndex := range frameCount {
		barcode := make([]byte, width)
		for x := range barcode {
			barcode[x] = byte(16 + 219*(frameIndex>>(x*frameBitCount/width)&1))
		}
		// Flush returns the first error of these writes.
		_, _ = output.WriteString("FRAME\n")
		_, _ = output.Write(bytes.Repeat(barcode, height/8))
		for y := height / 8; y < height; y++ {
			_, _ = output.Write(texture[2*width*y+frameIndex*width/frameCount:][:width])
		}
		_, _ = output.Write(chroma)
	}
	return errors.Join(output.Flush(), file.Close())
}
