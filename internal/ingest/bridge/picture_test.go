package bridge

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

// testColors are the columns of a test picture, in sRGB.
var testColors = [4][3]float64{{200, 30, 40}, {40, 160, 70}, {224, 172, 140}, {60, 70, 210}}

// decodeToRGB ignores the tags, as some phones do.
func decodeToRGB(t *testing.T, frames []*media.Frame) []byte {
	var data []byte
	for _, frame := range frames {
		data = append(data, frame.Data...)
	}
	return runFFmpeg(t, data, "-f h264 -i - -fps_mode passthrough -vf scale=in_color_matrix=bt709:in_range=tv:flags=accurate_rnd+full_chroma_int,format=rgb24 -f rawvideo -")
}

func measureMeanDifference(a, b []byte) (sum float64) {
	if len(a) != len(b) {
		return math.Inf(1)
	}
	for index := range a {
		sum += math.Abs(float64(a[index]) - float64(b[index]))
	}
	return sum / float64(len(a))
}

// transcodePictures returns the last picture in RGB, after it has checked the tags of each rendition.
func transcodePictures(t *testing.T, options transcodeOptions, host scriptedHost) (pixels []byte, width, height int) {
	options.renditions = Renditions{{LongSide: 320, Kbps: 1000}, {LongSide: 160, Kbps: 500}}
	show, err := transcodeWithOptions(t, options, host)
	requireNoError(t, err)
	for _, frames := range [][]*media.Frame{show.video[1], show.video[0]} {
		if len(frames) == 0 {
			t.Fatal("a rendition has no picture")
		}
		sps, err := avc.ParseSPSNALUnit([]byte(packet{stream: h264Stream, data: frames[0].Data}.parsePictureFormat().header), true)
		requireNoError(t, err)
		if vui := sps.VUI; vui.ColourPrimaries != 1 || vui.TransferCharacteristics != 1 || vui.MatrixCoefficients != 1 ||
			vui.VideoFullRangeFlag || vui.SampleAspectRatioWidth != vui.SampleAspectRatioHeight {
			t.Errorf("VUI = %+v, expected BT.709, limited range and square pixels", vui)
		}
		width, height = int(sps.Width), int(sps.Height)
	}
	pixels = decodeToRGB(t, show.video[0])
	return pixels[len(pixels)-3*width*height:], width, height
}

// buildColumns returns a source whose columns have the results of encodeColor, in 16-bit RGB.
func buildColumns(size string, encodeColor func([3]float64) [3]float64) string {
	var columns []string
	for index, color := range testColors {
		coded := encodeColor(color)
		columns = append(columns, fmt.Sprintf("color=s=%s:r=10,format=rgb48,lutrgb=%.0f:%.0f:%.0f[c%d]", size, 65535*coded[0], 65535*coded[1], 65535*coded[2], index))
	}
	return "-f lavfi -t 0.5 -i " + strings.Join(columns, ";") + ";[c0][c1][c2][c3]hstack=4"
}

func mapComponents(color [3]float64, convert func(float64) float64) [3]float64 {
	return [3]float64{convert(color[0]), convert(color[1]), convert(color[2])}
}

func encodeSRGB(color [3]float64) [3]float64 {
	return mapComponents(color, func(value float64) float64 { return value / 255 })
}

// convertGamut returns linear RGB.
func convertGamut(color [3]float64, matrix [3][3]float64) (result [3]float64) {
	linear := mapComponents(color, func(value float64) float64 { return math.Pow((value/255+0.055)/1.055, 2.4) })
	for index, row := range matrix {
		result[index] = row[0]*linear[0] + row[1]*linear[1] + row[2]*linear[2]
	}
	return result
}

var bt709ToBT2020 = [3][3]float64{{0.6274, 0.3293, 0.0433}, {0.0691, 0.9195, 0.0114}, {0.0164, 0.0880, 0.8956}}

func encodeDisplayP3(color [3]float64) [3]float64 {
	linear := convertGamut(color, [3][3]float64{{0.8225, 0.1775, 0}, {0.0332, 0.9668, 0}, {0.0171, 0.0724, 0.9105}})
	return mapComponents(linear, func(value float64) float64 { return 1.055*math.Pow(value, 1/2.4) - 0.055 })
}

func encodePQ(color [3]float64) [3]float64 {
	return mapComponents(convertGamut(color, bt709ToBT2020), func(value float64) float64 {
		power := math.Pow(value*203/10000, 2610.0/16384)
		return math.Pow((3424.0/4096+2413.0/128*power)/(1+2392.0/128*power), 2523.0/32)
	})
}

func encodeHLG(color [3]float64) [3]float64 {
	linear := convertGamut(color, bt709ToBT2020)
	luminance := 0.203 * (0.2627*linear[0] + 0.678*linear[1] + 0.0593*linear[2])
	return mapComponents(linear, func(value float64) float64 {
		scene := 0.203 * value * math.Pow(luminance, -0.2/1.2)
		if scene <= 1.0/12 {
			return math.Sqrt(3 * scene)
		}
		return 0.17883277*math.Log(12*scene-0.28466892) + 0.55991073
	})
}

func checkColor(t *testing.T, pixels []byte, width, x, y int, expected [3]float64) {
	t.Helper()
	const maxDifference = 6
	actual := pixels[3*(y*width+x):][:3]
	for index := range expected {
		if math.Abs(float64(actual[index])-expected[index]) > maxDifference {
			t.Errorf("the pixel at %d,%d is %d, expected %v", x, y, actual, expected)
			return
		}
	}
}

func TestColorsSurviveEachColorSpace(t *testing.T) {
	const (
		small, hd = "80x180", "320x720"
		untagged  = ",setparams=colorspace=unknown "
		bt2020    = "bt2020,format=yuv420p10le,setparams=color_primaries=bt2020:color_trc="
		flv, ts   = true, false
	)
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		for name, input := range map[string]struct {
			size        string
			encodeColor func([3]float64) [3]float64
			// encoding starts with the name of a matrix.
			encoding string
			isRTMP   bool
		}{
			"BT.709 in SD":      {small, encodeSRGB, "bt709,format=yuv420p " + avcOptions, flv},
			"BT.601 in HD":      {hd, encodeSRGB, "smpte170m,format=yuv420p " + avcOptions, flv},
			"untagged SD":       {small, encodeSRGB, "smpte170m,format=yuv420p" + untagged + avcOptions, flv},
			"untagged HD":       {hd, encodeSRGB, "bt709,format=yuv420p" + untagged + avcOptions, flv},
			"untagged MPEG-2":   {hd, encodeSRGB, "bt709,format=yuv420p" + untagged + "-c:v mpeg2video -q:v 2", ts},
			"BT.601 in MPEG-2":  {hd, encodeSRGB, "smpte170m,format=yuv420p -c:v mpeg2video -q:v 2", ts},
			"reserved tags":     {hd, encodeSRGB, "bt709,format=yuv420p " + avcOptions + "-bsf:v h264_metadata=colour_primaries=0:transfer_characteristics=0:matrix_coefficients=3", ts},
			"RGB tag on YUV":    {hd, encodeSRGB, "bt709,format=yuv420p " + avcOptions + "-bsf:v h264_metadata=matrix_coefficients=0", ts},
			"full range":        {small, encodeSRGB, "bt709:out_range=pc,format=yuv420p " + avcOptions, flv},
			"full range BT.601": {small, encodeSRGB, "bt470:out_range=pc,format=yuv420p " + hevcOptions, flv},
			"10-bit 4:2:2":      {small, encodeSRGB, "bt709,format=yuv422p10le " + avcOptions, ts},
			"RGB":               {small, encodeSRGB, "bt709,format=rgb24 -c:v libx264rgb", ts},
			"Display P3":        {small, encodeDisplayP3, "bt709,format=yuv420p,setparams=color_primaries=smpte432 " + hevcOptions, ts},
			"HLG":               {small, encodeHLG, bt2020 + "arib-std-b67 " + hevcOptions, ts},
			"HLG in an SEI":     {small, encodeHLG, bt2020 + "bt2020-10 -c:v libx265 -x265-params log-level=none:pools=1:atc-sei=18", ts},
			"HLG in H.264":      {small, encodeHLG, bt2020 + "arib-std-b67 " + avcOptions, flv},
			"HLG in VP9":        {small, encodeHLG, bt2020 + "arib-std-b67 " + vp9Options, flv},
			"PQ":                {small, encodePQ, bt2020 + "smpte2084 " + hevcOptions + "-crf 4", flv},
			"PQ in AV1":         {small, encodePQ, bt2020 + "smpte2084 " + av1Options + "-crf 4", flv},
		} {
			t.Run(name, func(t *testing.T) {
				arguments := buildColumns(input.size, input.encodeColor) + " -vf scale=out_color_matrix=" + input.encoding
				var host scriptedHost
				if input.isRTMP {
					host = sendMessages(encodeRTMPMessages(t, arguments), nil)
				} else {
					host = writeAtOnce(runFFmpeg(t, nil, arguments+" -f mpegts -"))
				}
				pixels, width, height := transcodePictures(t, options, host)
				for index, color := range testColors {
					checkColor(t, pixels, width, (2*index+1)*width/8, height/2, color)
				}
			})
		}
	})
}

func TestPictureKeepsItsDisplayedShape(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		for encoding, expected := range map[string]string{
			"720x576 -aspect 16:9 " + avcOptions:                                    "320x180",
			"720x480 -aspect 4:3 -c:v mpeg2video":                                   "320x240",
			"200x200 -aspect 9:16 " + hevcOptions:                                   "112x200",
			"320x90 -c:v libx265 -x265-params log-level=none:pools=1:interlace=tff": "160x90",
		} {
			_, width, height := transcodePictures(t, options, writeAtOnce(runFFmpeg(t, nil, "-f lavfi -t 0.2 -i testsrc2=s="+encoding+" -f mpegts -")))
			if size := fmt.Sprintf("%dx%d", width, height); size != expected {
				t.Errorf("%s: the picture has %s, expected %s", encoding, size, expected)
			}
		}
	})
}

func TestInterlacedVideoHasNoCombing(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		for _, codec := range []string{avcOptions, "-c:v mpeg2video -q:v 2"} {
			// A vertical edge moves by 8 pixels from field to field.
			clip := runFFmpeg(t, nil, "-f lavfi -t 0.4 -i color=s=320x192:r=50,geq='lum=if(lt(X,40+8*N),235,16):cb=128:cr=128' "+
				"-vf interlace=lowpass=0 -flags +ildct+ilme "+codec+" -f mpegts -")
			pixels, width, _ := transcodePictures(t, options, writeAtOnce(clip))
			if difference := measureMeanDifference(pixels[3*width*100:][:3*width], pixels[3*width*101:][:3*width]); difference > 2 {
				t.Errorf("%s: adjacent lines differ by %.1f on average, expected at most 2", codec, difference)
			}
		}
	})
}

func TestPictureFollowsItsDisplayOrientation(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		sendClip := writeAtOnce(runFFmpeg(t, nil, buildColumns("80x180", encodeSRGB)+" -pix_fmt yuv420p "+avcOptions+"-f mpegts -"))
		// The key has the flags and the angle of H.264, section D.1.27. The value has the width, and a corner of the first column.
		for message, expected := range map[string]struct{ width, x, y int }{
			"\x08\x00": {180, 10, 310}, "\x10\x00": {320, 310, 10}, "\x18\x00": {180, 10, 10}, "\x40\x00": {320, 310, 10}, "\x48\x00": {180, 10, 10},
		} {
			pixels, width, _ := transcodePictures(t, options, func(onPacket func(packet) error) error {
				return sendClip(func(next packet) error {
					if index := bytes.Index(next.data, []byte("\x00\x00\x01\x65")); index >= 0 {
						next.data = slices.Insert(next.data, index, h264.AppendNALUnit(nil, []byte("\x06\x2f\x03"+message+"\x09\x80"))...)
					}
					return onPacket(next)
				})
			})
			if width != expected.width {
				t.Fatalf("%x: width = %d, expected %d", message, width, expected.width)
			}
			checkColor(t, pixels, width, expected.x, expected.y, testColors[0])
		}
	})
}

func FuzzPictureFormat(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x67\x64\x00\x1f\xac\xd9\x40\x50\x05\xbb\x01\x6a\x02\x02\x02\x80\x00\x00\x01\x06\x2f\x03\x08\x00\x09\x80"))
	f.Add([]byte("\x00\x00\x01\xb3\x50\x02\xd0\x33\x00\x00\x01\xb5\x23\x01\x01\x01"))
	f.Add([]byte("\x0a\x0b\x00\x00\x00\x24\xcf\x7f\x0d\xbf\xff\x30\x08"))
	f.Fuzz(func(_ *testing.T, data []byte) {
		for _, codec := range []codecName{codecAVC, codecHEVC, codecMPEG2, codecMPEG4, codecAV1, codecVP8, codecVP9} {
			packet{stream: &stream{codec: codec, config: data}, data: data}.parsePictureFormat().buildConversionFilters(maxLongSide)
		}
	})
}
