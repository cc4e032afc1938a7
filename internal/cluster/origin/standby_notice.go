package origin

// HostLocation says to which relay a host is connected.
type HostLocation struct {
	// HostID is that of Host.ID, or 0 if the host's relay does not announce one.
	HostID int64  `json:"host"`
	Relay  NodeID `json:"relay"`
}

// StandbyNotice tells the gateways of all regions that a partition between Source and Standby would leave the show
// live on both sides.
type StandbyNotice struct {
	Show    string       `json:"show"`
	Source  HostLocation `json:"source"`
	Standby HostLocation `json:"standby"`
}

// GetHostLocation returns the location of the record's host.
func (r *Record) GetHostLocation() HostLocation {
	return HostLocation{r.getHostOrder().SourceID, r.Origin}
}

// AppendStandbyNotice appends a notice if a standby waits here for a source at another relay.
func (s *Source) AppendStandbyNotice(notices []StandbyNotice) []StandbyNotice {
	standby := s.findStandby()
	if standby == nil || s.record.Generation == 0 || s.record.Ended || s.record.Origin == s.relay.ID {
		return notices
	}
	return append(notices, StandbyNotice{s.record.Show, s.record.GetHostLocation(), HostLocation{standby.host.ID(), s.relay.ID}})
}
