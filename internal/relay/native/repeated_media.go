package native

import "time"

// A restart rewinds into the cache, so one connection that moves between addresses could give each a whole stream.
const (
	// allowedMediaSpeed is the media time per second that adds no excess.
	allowedMediaSpeed = 1.15
	// maxMediaExcess covers a few network changes in a row.
	maxMediaExcess = 8 * time.Second
)

// mediaExcess measures how much more media time a connection has got than has passed.
type mediaExcess struct {
	// excess applies at updateTime, when the sender had sent sentTime.
	excess, sentTime time.Duration
	updateTime       time.Time
	// reported is the highest excess that the session limit has been told of.
	reported time.Duration
}

// countRepeatedMedia reports whether the connection may move to another address. It adds each new peak of the excess
// to the subject's media time, because a resume starts from 0 again.
func (c *connection) countRepeatedMedia(now time.Time) (mayMove bool) {
	options := &c.handler.server.options
	if options.MaxSessionsPerSubject == 0 || c.session.Identity.SubjectHash == [16]byte{} {
		return true
	}
	m, sentTime := &c.media.excess, c.media.sender.GetSentMediaTime()
	allowedTime := time.Duration(float64(now.Sub(m.updateTime)) * allowedMediaSpeed)
	m.excess = min(max(m.excess+sentTime-m.sentTime-allowedTime, 0), 2*maxMediaExcess)
	m.sentTime, m.updateTime = sentTime, now
	if m.excess > m.reported {
		options.OnResume(c.session.Descriptor, m.excess-m.reported)
		m.reported = m.excess
	}
	return m.excess < maxMediaExcess
}

func (s *Server) isPostponed(subject [16]byte, show string) bool {
	return s.options.IsPostponed != nil && s.options.IsPostponed(subject, show)
}
