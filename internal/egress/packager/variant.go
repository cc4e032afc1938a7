package packager

import (
	"cmp"
	"slices"

	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

// RenditionTimeout is how long a rendition may lack frames before its variant continues with another one.
const RenditionTimeout = sample.Second

// Variant is one rendition of a show with its audio, or the audio of a show without video.
type Variant struct {
	Track  media.Track
	Format sample.Format
	// Bitrate is the video's mean, in bits per second.
	Bitrate int
}

func (v Variant) countPixels() int {
	video, _ := v.Format.Parse() // An invalid format has none.
	return video.Width * video.Height
}

// SortVariants puts the largest picture first, and then the highest bitrate. In a still scene, a small rendition with
// frequent keyframes can have the most bits.
func SortVariants(variants []Variant) {
	slices.SortFunc(variants, func(a, b Variant) int {
		return cmp.Or(cmp.Compare(b.countPixels(), a.countPixels()), cmp.Compare(b.Bitrate, a.Bitrate), cmp.Compare(a.Track, b.Track))
	})
}

// RankTracks returns the tracks that the variant of track plays, best first: its own, then the lower renditions, then
// the higher ones. variants is sorted. The result is nil if it lacks track.
func RankTracks(variants []Variant, track media.Track) (tracks []media.Track) {
	ownIndex := slices.IndexFunc(variants, func(variant Variant) bool { return variant.Track == track })
	if ownIndex < 0 {
		return nil
	}
	for _, variant := range variants[ownIndex:] {
		tracks = append(tracks, variant.Track)
	}
	for _, variant := range slices.Backward(variants[:ownIndex]) {
		tracks = append(tracks, variant.Track)
	}
	return tracks
}
