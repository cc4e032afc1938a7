package revocation

import "fmt"

// The node that refuses a postdated token does not know which tokens the others have admitted, so ExemptSeconds holds
// every second that they may have. Two derived entries narrow that to the seconds that they have. They revoke
// nothing, so their RevokedAt is 0.

// makeAdmission returns the entry which states that a node has admitted the iat claim issuedAt despite entry.
func makeAdmission(entry Entry, issuedAt int64) Entry {
	return deriveEntry(entry, fmt.Sprint("admission ", issuedAt), 0)
}

// makeAdmissionRequirement returns the entry which states that an exempt second of entry needs an admission. Data
// from a release that records no admissions lacks it.
func makeAdmissionRequirement(entry Entry) Entry {
	return deriveEntry(entry, "admission requirement", 0)
}

// admitClaim reports whether an iat claim that is neither covered nor postdated is valid. If so, it records that for
// all nodes, unless no refusal can make the claim exempt.
func (l *List) admitClaim(entry Entry, issuedAt int64) bool {
	if issuedAt > entry.computeMaxIssuedAt(entry.estimateIssuerTime(), postdatingWindow) {
		return true
	}
	admission, requirement := makeAdmission(entry, issuedAt), makeAdmissionRequirement(entry)
	_, isAdmitted := l.FindEntry(admission.Key())
	if issuedAt > entry.RevokedAt { // Usually no refusal follows, so the admission needs to last only for expiryMargin.
		admission.Expiry = issuedAt
	} else if _, isRequired := l.FindEntry(requirement.Key()); isRequired && !isAdmitted {
		l.publishIfNew(requirement)
		return false
	}
	if !admission.IsRemovable(l.RegionTime()) {
		l.publishIfNew(admission)
	}
	return true
}

func (l *List) trackAdmissionKey(entry Entry) {
	if entry.RevokedAt == 0 {
		l.admissionKeys.Store(entry.Key(), nil)
	}
}

// GetKeyCount returns the number of keys, without those of admissions and their requirements.
func (l *List) GetKeyCount() int {
	count := l.Log.GetKeyCount()
	for range l.admissionKeys.Range {
		count--
	}
	return count
}
