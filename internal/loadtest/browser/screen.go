package browser

import (
	"bytes"
	"context"
	"image"
	"image/color"
	"image/jpeg"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

// RecordScreen resizes the viewport, and calls handleImage with each composited image and the time of its swap, until
// ctx ends.
func (p *Page) RecordScreen(ctx context.Context, width, height int64, handleImage func(time.Time, image.Image)) error {
	pageCtx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	if err := chromedp.Do(pageCtx, chromedp.EmulateViewport(width, height)); err != nil {
		return err
	}
	frames := chromedp.Events(pageCtx, page.ScreencastFrame)
	if _, err := chromedp.Call(pageCtx, page.StartScreencast, page.StartScreencastParams{Format: "jpeg"}); err != nil {
		return err
	}
	for frame, err := range frames {
		if err != nil {
			return err
		}
		if _, err = chromedp.Call(pageCtx, page.ScreencastFrameAck, page.ScreencastFrameAckParams{SessionID: frame.SessionID}); err != nil {
			return err
		}
		decoded, err := jpeg.Decode(bytes.NewReader(frame.Data))
		if err != nil {
			return err
		}
		handleImage(time.UnixMicro(int64(1e6*frame.Metadata.Timestamp.Float64())), decoded)
	}
	return nil
}

// readBarcode returns the number in row y, which has bitCount cells of equal width, the lowest bit first.
func readBarcode(picture image.Image, y, bitCount int) (value int) {
	for index := range bitCount {
		x := picture.Bounds().Dx() * (2*index + 1) / (2 * bitCount)
		if color.GrayModel.Convert(picture.At(x, y)).(color.Gray).Y > 128 {
			value |= 1 << index
		}
	}
	return value
}
