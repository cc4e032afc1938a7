package transport

import "math"

// AmplificationFactor limits the bytes that an unvalidated address gets for each byte that it has sent (RFC 9147 5.1).
const AmplificationFactor = 3

// UnlimitedBudget is the number of bytes that a validated address accepts.
const UnlimitedBudget = math.MaxInt

// AmplificationBudget counts the UDP payload bytes that one path may get until its remote side shows that it
// receives there. The zero value is the budget of a new path: unvalidated and empty.
type AmplificationBudget struct {
	remainingSize int
	isValidated   bool
}

// RecordReceived adds the budget that a received datagram of size bytes earns.
func (b *AmplificationBudget) RecordReceived(size int) { b.Grant(AmplificationFactor * size) }

// Grant adds size bytes that no datagram has earned. The caller must bound the sum of its grants.
func (b *AmplificationBudget) Grant(size int) { b.remainingSize += size }

// ReduceTo leaves an unvalidated path at most maxSize bytes, and returns the number that it has subtracted.
func (b *AmplificationBudget) ReduceTo(maxSize int) int {
	excess := max(b.remainingSize-maxSize, 0)
	b.remainingSize -= excess
	return excess
}

// Validate removes the limit.
func (b *AmplificationBudget) Validate() { b.isValidated = true }

// IsValidated reports whether Validate has been called.
func (b *AmplificationBudget) IsValidated() bool { return b.isValidated }

// RemainingSize returns the number of bytes that the path accepts, or UnlimitedBudget.
func (b *AmplificationBudget) RemainingSize() int {
	if b.isValidated {
		return UnlimitedBudget
	}
	return b.remainingSize
}

// Spend subtracts size bytes. If they exceed the budget, it subtracts nothing and returns false.
func (b *AmplificationBudget) Spend(size int) bool {
	if b.isValidated {
		return true
	}
	if size > b.remainingSize {
		return false
	}
	b.remainingSize -= size
	return true
}
