package packager

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strconv"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/codecparams"
	"github.com/bluenviron/gohlslib/v2/pkg/codecs"
	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/liverelay/liverelay/internal/egress/aac"
	"github.com/liverelay/liverelay/internal/egress/sample"
)

const (
	// playlistVersion is the lowest that allows EXT-X-MAP for fMP4 (RFC 8216, section 7).
	playlistVersion = 6
	// peakPercent estimates the bitrate of the largest segment from the mean.
	peakPercent    = 125
	typicalCueSize = 200
	// CueClass is the CLASS of each EXT-X-DATERANGE.
	CueClass = "liverelay-cue"
	// AudioInitializationName stands for the empty format in a URI.
	AudioInitializationName = "audio"
)

// Item is a segment in a playlist or a clip.
type Item struct {
	Segment
	Format sample.Format
	// IsDiscontinuity is true if the item's times do not continue those of the previous one.
	IsDiscontinuity bool
	// URI is relative to the playlist, and has no query.
	URI string
}

// MediaPlaylist lists the segments of a variant.
type MediaPlaylist struct {
	Items []Item
	Cues  []sample.Cue
	// Type is empty for a live playlist, which loses its oldest items.
	Type           playlist.MediaPlaylistType
	TargetDuration int
	MediaSequence  int
	HasEnded       bool
}

// BuildMultivariantPlaylist refers to each variant as TRACK.m3u8 with query, which is empty or starts with '?'.
func BuildMultivariantPlaylist(variants []Variant, query string) ([]byte, error) {
	result := playlist.Multivariant{Version: playlistVersion}
	for _, variant := range variants {
		entry := &playlist.MultivariantVariant{
			Bandwidth: variant.Bitrate*peakPercent/100 + aac.Bitrate, AverageBandwidth: new(variant.Bitrate + aac.Bitrate),
			URI: strconv.Itoa(int(variant.Track)) + ".m3u8" + query,
		}
		if variant.Track.IsVideo() {
			video, err := variant.Format.Parse()
			if err != nil {
				return nil, err
			}
			entry.Codecs = []string{codecparams.Marshal(&codecs.H264{SPS: video.Codec.SPS})}
			entry.Resolution = fmt.Sprintf("%dx%d", video.Width, video.Height)
		}
		entry.Codecs = append(entry.Codecs, codecparams.Marshal(&codecs.MPEG4Audio{Config: aac.Codec.Config}))
		result.Variants = append(result.Variants, entry)
	}
	return result.Marshal()
}

// Marshal appends query to each URI.
func (p MediaPlaylist) Marshal(query string) ([]byte, error) {
	result := playlist.Media{Version: playlistVersion, TargetDuration: p.TargetDuration, MediaSequence: p.MediaSequence, Endlist: p.HasEnded}
	if p.Type != "" {
		result.PlaylistType, result.Start = &p.Type, &playlist.MediaStart{}
	}
	for index, item := range p.Items {
		entry := &playlist.MediaSegment{
			Duration: time.Duration(item.EndTime-item.StartTime) * time.Microsecond,
			URI:      item.URI + query, Discontinuity: item.IsDiscontinuity,
		}
		if index == 0 || item.IsDiscontinuity {
			entry.DateTime = new(sample.ConvertToTime(item.StartTime))
		}
		result.Segments = append(result.Segments, entry)
	}
	text, err := result.Marshal()
	return p.insertTags(text, query), err
}

// insertTags adds what the library lacks: the cues, and an EXT-X-MAP at each change of format.
func (p MediaPlaylist) insertTags(text []byte, query string) []byte {
	const tagsSize = 4096
	result, index := make([]byte, 0, len(text)+tagsSize+len(p.Cues)*typicalCueSize), 0
	for line := range bytes.Lines(text) {
		if bytes.HasPrefix(line, []byte("#EXTINF:")) {
			if index == 0 {
				result = p.appendCues(result)
			}
			if format := p.Items[index].Format; index == 0 || format != p.Items[index-1].Format {
				if format == "" {
					format = AudioInitializationName
				}
				result = fmt.Appendf(result, "#EXT-X-MAP:URI=\"init/%s.mp4%s\"\n", format, query)
			}
			index++
		}
		result = append(result, line...)
	}
	return result
}

// appendCues encodes the data in base64, because a quoted string cannot hold JSON. The library has no such tag, and an
// ID has no character that needs escaping.
func (p MediaPlaylist) appendCues(text []byte) []byte {
	for _, cue := range p.Cues {
		text = fmt.Appendf(text, "#EXT-X-DATERANGE:ID=%q,CLASS=%q,START-DATE=%q,DURATION=0,X-DATA=%q",
			cue.ID, CueClass, sample.ConvertToTime(cue.Time).Format("2006-01-02T15:04:05.000Z07:00"), base64.StdEncoding.EncodeToString(cue.Data))
		if cue.Key != "" {
			text = fmt.Appendf(text, ",X-KEY=%q", cue.Key)
		}
		text = append(text, '\n')
	}
	return text
}
