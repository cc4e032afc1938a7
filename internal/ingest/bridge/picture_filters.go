package bridge

import "fmt"

// This file converts any picture to what every viewer shows alike: progressive, upright, with square pixels, and in
// BT.709 with limited range. See journal/ingest-pictures.md.

// These are code points of ITU-T H.273.
const (
	matrixBT709, matrixBT470, matrixBT601, matrixSMPTE240, matrixBT2020 = 1, 5, 6, 7, 9
	primariesBT2020, primariesDCIP3, primariesDisplayP3                 = 9, 11, 12
	transferPQ, transferHLG                                             = 16, 18
)

const (
	bt709Primaries = "color_primaries=bt709:color_trc=bt709"
	// bt709Tags follows the padding filters, which drop the tags.
	bt709Tags = ",setparams=colorspace=bt709:range=tv:" + bt709Primaries
)

var matrixNames = map[uint8]string{
	matrixBT709: "bt709", matrixBT470: "bt601", matrixBT601: "bt601", matrixSMPTE240: "smpte240m", matrixBT2020: "bt2020",
}

// buildOptions returns the options that precede ffmpeg's input.
func (f pictureFormat) buildOptions() string {
	options := "-noautorotate"
	if f.orientation != (orientation{}) {
		options += " -reinit_filter 0" // ffmpeg would start its filters again at each frame that adds or drops the message.
	}
	if f.needsColorTable() {
		return options + " -filter_complex_threads 4"
	}
	return options + " -filter_complex_threads 1"
}

// buildDeinterlacer returns the filter that must see every frame. It holds one, so progressive video does not get it.
func (f pictureFormat) buildDeinterlacer() string {
	if f.mayBeInterlaced {
		return "bwdif=mode=send_frame:deint=interlaced,"
	}
	return ""
}

// buildConversionFilters returns the filters for the first rendition. It scales first, which makes the rest cheaper.
func (f pictureFormat) buildConversionFilters(longSide int) string {
	// Without the tags, ffmpeg's scaler refuses those that it does not know.
	filters := ",setparams=" + bt709Primaries
	if f.isFieldSequence {
		filters += ",setsar=sar/2"
	}
	matrix := f.getMatrix()
	filters += buildScaleFilter(longSide) + ":in_color_matrix=" + matrixNames[matrix]
	if f.needsColorTable() {
		filters, matrix = filters+f.buildColorTableFilters()+",scale=", matrixBT709
	} else {
		filters += ":"
	}
	filters += "out_color_matrix=" + matrixNames[matrix] + ":out_range=tv,format=yuv420p,setsar=1"
	if matrix != matrixBT709 {
		// The scaler would convert through RGB, which takes five times as long and darkens the picture.
		filters += fmt.Sprintf(",colorspace=all=bt709:iall=bt709:ispace=%d:irange=tv:range=tv:fast=1", matrix)
	}
	if f.orientation.flipsHorizontally {
		filters += ",hflip"
	}
	if f.orientation.flipsVertically {
		filters += ",vflip"
	}
	return filters + [...]string{"", ",transpose=cclock", ",hflip,vflip", ",transpose=clock"}[f.orientation.quarterTurnCount]
}

// buildScaleFilter fits the displayed picture into longSide, at the nearest even size that does not enlarge it.
func buildScaleFilter(longSide int) string {
	const side = "'max(2,2*trunc(%s*min(1,%d/max(iw*sar,ih))/2+0.49))'"
	return fmt.Sprintf(",scale="+side+":"+side, "iw*sar", longSide, "ih", longSide)
}

// getMatrix follows players for a picture without a tag: BT.709 for HD, and BT.601 below.
func (f pictureFormat) getMatrix() uint8 {
	const minHDLongSide, maxSDShortSide = 1280, 576
	switch {
	case matrixNames[f.matrix] != "":
		return f.matrix
	case f.primaries == primariesBT2020:
		return matrixBT2020
	case f.width == 0 || max(f.width, f.height) >= minHDLongSide || min(f.width, f.height) > maxSDShortSide:
		return matrixBT709
	default:
		return matrixBT601
	}
}
