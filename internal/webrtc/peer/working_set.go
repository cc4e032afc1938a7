package peer

import "github.com/liverelay/liverelay/internal/support/prefetch"

// AddPollState adds the memory that Poll uses, without that of the Endpoint.
func (p *Peer) AddPollState(set *prefetch.WorkingSet) {
	set.Add(p)
	prefetch.AddSlice(set, p.agent.pairs)
	set.Add(p.agent.mediaPair)
	if p.sender != nil {
		p.sender.AddRTPState(set)
	}
}

// AddFeedbackState adds the memory that HandleDatagram uses for SRTCP, beyond that of AddPollState.
func (p *Peer) AddFeedbackState(set *prefetch.WorkingSet) {
	if p.receiver != nil {
		p.receiver.AddRTCPState(set)
	}
}
