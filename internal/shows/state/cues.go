package state

import (
	"net/http"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/media/cue"
)

const (
	// maxCueSize bounds the memory of all unexpired cues. It has room for 20,000 shows with cue.MaxTotalSize each.
	maxCueSize = 256 << 20
	// cueOverhead is the size of a cue.Cue, with the rounding of its allocations.
	cueOverhead = 96
	// maxPostTimeLead limits a show to 1,000 cues a second, because each of its cues has a millisecond of its own.
	maxPostTimeLead = second
)

func measureCues(cues []cue.Cue) (size int) {
	for _, c := range cues {
		size += cueOverhead + len(c.ID) + len(c.Key) + len(c.Data)
	}
	return size
}

func (s *State) setCues(sh *show, cues []cue.Cue) {
	s.cueSize += measureCues(cues) - measureCues(sh.Cues)
	sh.Cues = cues
}

// hashContent is never 0, which marks the ID of an expired cue.
func hashContent(c cue.Cue) uint32 {
	return uint32(xxhash.Sum64(c.Data)^xxhash.Sum64String(c.Key)*31^uint64(c.Expiry-c.PostTime)<<1) | 1
}

// removeCues removes the expired cues, and the one with key unless that is empty.
func (s *State) removeCues(sh *show, key string) {
	isRemoved := func(c cue.Cue) bool { return c.Expiry*millisecond <= s.Time || key != "" && c.Key == key }
	if !slices.ContainsFunc(sh.Cues, isRemoved) {
		return
	}
	for _, c := range sh.Cues {
		if isRemoved(c) {
			s.rememberCue(sh, c)
		}
	}
	s.setCues(sh, slices.DeleteFunc(slices.Clone(sh.Cues), isRemoved))
}

func (s *State) rememberCue(sh *show, c cue.Cue) {
	var content uint32
	if c.Expiry*millisecond > s.Time {
		content = hashContent(c)
	}
	s.usedIDs.add(s.Time, hashID(sh.Name, c.ID), content, c.PostTime*millisecond)
}

// postCue dates added with the log's time. An exact repetition changes nothing, also after a replacement.
func (s *State) postCue(sh *show, added cue.Cue) *Refusal {
	s.removeCues(sh, "")
	content, isUsed := s.usedIDs.find(s.Time, hashID(sh.Name, added.ID))
	index := slices.IndexFunc(sh.Cues, func(c cue.Cue) bool { return c.ID == added.ID })
	switch {
	case index >= 0 && sh.Cues[index].Key == added.Key && sh.Cues[index].HasSameContent(added), content == hashContent(added):
		return nil
	case isUsed && content == 0:
		return newRefusal(http.StatusConflict, "the show's cue with id %q has expired; give each cue its own id", added.ID)
	case isUsed || index >= 0:
		return newRefusal(http.StatusConflict,
			"the show has a cue with id %q and another data, key or ttl_seconds; give each cue its own id", added.ID)
	}
	lifetime := added.Expiry - added.PostTime
	added.PostTime = s.Time / millisecond
	if len(sh.Cues) > 0 {
		added.PostTime = max(added.PostTime, sh.Cues[len(sh.Cues)-1].PostTime+1)
	}
	added.Expiry = added.PostTime + lifetime
	cues := slices.DeleteFunc(append(make([]cue.Cue, 0, len(sh.Cues)+1), sh.Cues...),
		func(c cue.Cue) bool { return added.Key != "" && c.Key == added.Key })
	cues = append(cues, added)
	switch err := cue.CheckTotalSize(cues); {
	case err != nil:
		return newRefusal(http.StatusTooManyRequests, "%v", err)
	case added.PostTime*millisecond > s.Time+maxPostTimeLead:
		return newRefusal(http.StatusTooManyRequests, "the show gets more than its limit of 1,000 cues a second")
	case s.cueSize+measureCues(cues)-measureCues(sh.Cues) > maxCueSize:
		return newRefusal(http.StatusTooManyRequests, "the unexpired cues of all shows are at their limit of %d bytes", maxCueSize)
	case !s.usedIDs.hasRoom(s.Time):
		return newRefusal(http.StatusTooManyRequests, "the cues of the last 30 minutes exceed the limit of %d", maxUsedIDCount)
	}
	s.removeCues(sh, added.Key)
	s.setCues(sh, cues)
	return nil
}
