package srtp

import "github.com/liverelay/liverelay/internal/support/prefetch"

// AddRTPState adds the memory that WriteRTP uses.
func (s *Sender) AddRTPState(set *prefetch.WorkingSet) {
	prefetch.AddValue(set, s)
	prefetch.AddSlice(set, s.streams)
	addCipher(set, s.master.rtp)
}

// AddRTPState adds the memory that OpenRTP uses.
func (r *Receiver) AddRTPState(set *prefetch.WorkingSet) {
	prefetch.AddValue(set, r)
	prefetch.AddSlice(set, r.rtpWindows)
	addCipher(set, r.master.rtp)
}

// AddRTCPState adds the memory that OpenRTCP uses.
func (r *Receiver) AddRTCPState(set *prefetch.WorkingSet) {
	prefetch.AddValue(set, r)
	prefetch.AddSlice(set, r.rtcpWindows)
	addCipher(set, r.master.rtcp)
}

func addCipher(set *prefetch.WorkingSet, cipher sessionCipher) {
	if gcm, isGCM := cipher.(*gcmCipher); isGCM {
		prefetch.AddValue(set, gcm)
		set.Add(gcm.aead)
	} else {
		set.Add(cipher)
	}
}
