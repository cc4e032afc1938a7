package peer

import (
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// With Config.ChecksConsent, a remote that is silent for consentCheckDelay gets a check every
	// consentCheckInterval, which makes 8 within checkedSilenceTimeout.
	consentCheckDelay     = 3 * time.Second
	consentCheckInterval  = 250 * time.Millisecond
	checkedSilenceTimeout = 5 * time.Second
	// mediaSilenceTimeout applies to a remote that has answered no check. It spans two of its own.
	mediaSilenceTimeout = 12 * time.Second
)

// IsRemoteSilent reports whether the Endpoint is paused until the remote's next authenticated packet.
func (p *Peer) IsRemoteSilent(now time.Time) bool {
	pair := p.agent.mediaPair
	if pair == nil || p.sender == nil {
		return false
	}
	timeout := mediaSilenceTimeout
	if p.config.PinsPath || p.config.ChecksConsent && pair.firstRTT > 0 {
		timeout = checkedSilenceTimeout
	}
	return now.Sub(pair.lastInputTime) >= timeout
}

// GetInputTime returns the time of the latest authenticated packet on the media path, or zero without one.
func (p *Peer) GetInputTime() time.Time {
	if pair := p.agent.mediaPair; pair != nil {
		return pair.lastInputTime
	}
	return time.Time{}
}

// writeConsentCheck sends a check on the media path if one is due, and returns the time of the next.
func (a *agent) writeConsentCheck(now time.Time, output udpio.Output) time.Time {
	if startTime := a.mediaPair.lastInputTime.Add(consentCheckDelay); now.Before(startTime) {
		return startTime
	}
	if !now.Before(a.nextConsentCheckTime) {
		a.writeDatagram(output, a.mediaPair, a.buildCheck(a.mediaPair))
		a.nextConsentCheckTime = now.Add(consentCheckInterval)
	}
	return a.nextConsentCheckTime
}
