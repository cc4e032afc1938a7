package thumbnail

import (
	"bytes"
	"image"
	"image/jpeg"
	"testing"
)

func TestEveryWidthKeepsThePicture(t *testing.T) {
	source := &picture{image.NewYCbCr(image.Rect(0, 0, 91, 161), image.YCbCrSubsampleRatio420)}
	for index := range len(source.Y) / 2 {
		source.Y[index] = 200
	}
	for width := 16; width <= 91; width++ {
		data, err := source.encodeJPEG(width)
		decoded, decodeErr := jpeg.Decode(bytes.NewReader(data))
		if err != nil || decodeErr != nil {
			t.Fatal(width, err, decodeErr)
		}
		scaled, size := decoded.(*image.YCbCr), decoded.Bounds().Size()
		top, bottom := scaled.YCbCrAt(width-1, 0).Y, scaled.YCbCrAt(width-1, size.Y-1).Y
		if size.X != width || size.Y != (161*width+45)/91 || top < 190 || top > 210 || bottom > 10 {
			t.Errorf("width %d gives %v pixels, with the luma %d at the top and %d at the bottom", width, size, top, bottom)
		}
	}
}
