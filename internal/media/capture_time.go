package media

import "time"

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
