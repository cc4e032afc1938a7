package sample

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/liverelay/liverelay/internal/media"
	annexb "github.com/liverelay/liverelay/internal/media/h264"
)

// Format is the SPS and the PPS of a video track in base64url, with a dot between them. It is empty for audio.
type Format string

// ReadFormat returns the first SPS and PPS of a video keyframe. The origin has put them before all other NAL units.
func ReadFormat(keyframe *media.Frame) Format {
	var sps, pps []byte
	for unit := range annexb.SplitNALUnits(keyframe.Data) {
		if nalType := annexb.GetNALType(unit); nalType == annexb.NALSPS && sps == nil {
			sps = unit
		} else if nalType == annexb.NALPPS {
			pps = unit
			break
		}
	}
	return Format(base64.RawURLEncoding.EncodeToString(sps) + "." + base64.RawURLEncoding.EncodeToString(pps))
}

// Video is a parsed Format.
type Video struct {
	Codec         *codecs.H264
	Width, Height int
}

// Parse returns an error unless f has a valid SPS and a PPS.
func (f Format) Parse() (Video, error) {
	spsText, ppsText, _ := strings.Cut(string(f), ".")
	sps, spsErr := base64.RawURLEncoding.DecodeString(spsText)
	pps, ppsErr := base64.RawURLEncoding.DecodeString(ppsText)
	var parsed h264.SPS
	if err := errors.Join(spsErr, ppsErr, parsed.Unmarshal(sps)); err != nil || len(pps) == 0 {
		return Video{}, fmt.Errorf("video format is %.80q, expected an H.264 SPS and PPS", f)
	}
	return Video{&codecs.H264{SPS: sps, PPS: pps}, parsed.Width(), parsed.Height()}, nil
}
