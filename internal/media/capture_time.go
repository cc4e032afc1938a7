package media

import "time"

// renditionTimeout is how far a rendition may trail the newest one before it counts as stopped.
const renditionTimeout = time.Second

// CaptureOffset returns CaptureTime as the time since the Unix epoch.
func (f *Frame) CaptureOffset() time.Duration { return time.Duration(f.CaptureTime) * time.Microsecond }

// NewestCaptureOffset covers the tracks from first to last inclusive. ok is false if all are empty.
func (s *Stream) NewestCaptureOffset(first, last Track) (newest time.Duration, ok bool) {
	for track := first; track <= last; track++ {
		if latest := s.GetLatest(track); latest != nil && (!ok || latest.CaptureOffset() > newest) {
			newest = latest.CaptureOffset()
			ok = true
		}
	}
	return newest, ok
}

// HasRenditionStopped reports whether track is a rendition whose newest frame trails that of another by more than 1 s.
func (s *Stream) HasRenditionStopped(track Track) bool {
	newest, _ := s.NewestCaptureOffset(FirstVideoTrack, LastVideoTrack)
	latest := s.GetLatest(track)
	return track.IsVideo() && latest != nil && newest-latest.CaptureOffset() > renditionTimeout
}
