package addressproof

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// MaxCreditSize is the most bytes that one credit may add to a path's budget: a 200 kB keyframe with parity.
	MaxCreditSize = 256_000
	// CreditTimeout is how long an address has to echo its challenge. It equals the life of an unfinished join.
	CreditTimeout = 5 * time.Second

	// A network may leave unvalidatedCreditLimit credits unvalidated per penaltyInterval, and one more for each
	// validation. A spoofer causes no validation, and a client that causes one can draw a whole stream to that network.
	unvalidatedCreditLimit = 2
	penaltyInterval        = time.Minute

	// maxCreditsPerNetwork covers a carrier NAT that sends one relay 300 joins/s at an RTT of 200 ms.
	maxCreditsPerNetwork = 64
	// maxCredits covers one relay's share of a crashed neighbour's 6,000 viewers.
	maxCredits = 1024
	// maxNetworks covers the two sweepIntervals that an account lasts, at 6,000 joins/s.
	maxNetworks = 1 << 16
	// An account without credits or penalties lasts one to two sweepIntervals after its latest validation.
	sweepInterval = 5 * time.Second
)

// Ledger decides which of a relay's unvalidated paths get a credit. The zero value is ready, and it is safe for
// concurrent use. Its times are monotonic.
type Ledger struct {
	mutex    sync.Mutex
	accounts map[netip.Addr]*account
	// credits holds the credits of the last CreditTimeout, oldest first.
	credits          deque.Deque[*Credit]
	outstandingCount int
	unvalidatedCount uint64
	sweepTime        time.Time
}

// Credit is one granted budget. Unless RecordValidation gets it within CreditTimeout, it counts against its network.
type Credit struct {
	// account is nil once the credit is validated or has timed out.
	account  *account
	deadline time.Time
}

// account is the state of one network.
type account struct {
	outstandingCount int
	// earnedCount is the number of validations that no unvalidated credit has used up.
	earnedCount    int
	validationTime time.Time
	// penaltyEnds holds when the latest unvalidated credits stop counting, earliest first.
	penaltyEnds [unvalidatedCreditLimit]time.Time
}

func (a *account) countPenalties(now time.Time) int {
	count := 0
	for _, end := range a.penaltyEnds {
		if end.After(now) {
			count++
		}
	}
	return count
}

// addPenalty uses up a validation, or else starts a penalty. That starts only when an earlier one has ended, so that a
// burst of unvalidated credits still averages unvalidatedCreditLimit per penaltyInterval.
func (a *account) addPenalty(start time.Time) {
	if a.earnedCount > 0 {
		a.earnedCount--
		return
	}
	if a.penaltyEnds[0].After(start) {
		start = a.penaltyEnds[0]
	}
	copy(a.penaltyEnds[:], a.penaltyEnds[1:])
	a.penaltyEnds[unvalidatedCreditLimit-1] = start.Add(penaltyInterval)
}

// addValidation cancels the latest penalty, or else a future one.
func (a *account) addValidation(now time.Time) {
	a.validationTime = now
	if a.countPenalties(now) == 0 {
		a.earnedCount = min(a.earnedCount+1, maxCreditsPerNetwork)
		return
	}
	latest := &a.penaltyEnds[unvalidatedCreditLimit-1]
	*latest = latest.Add(-penaltyInterval)
	slices.SortFunc(a.penaltyEnds[:], time.Time.Compare)
}

func (a *account) hasAllowance(now time.Time) bool {
	return a.outstandingCount < min(unvalidatedCreditLimit-a.countPenalties(now)+a.earnedCount, maxCreditsPerNetwork)
}

// GrantCredit returns a credit for a source whose proof matches, or nil if a limit is reached.
func (l *Ledger) GrantCredit(now time.Time, source netip.Addr) *Credit {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceTime(now)
	recipient := l.openAccount(source)
	if recipient == nil || l.outstandingCount >= maxCredits || !recipient.hasAllowance(now) {
		return nil
	}
	recipient.outstandingCount++
	l.outstandingCount++
	credit := &Credit{account: recipient, deadline: now.Add(CreditTimeout)}
	l.credits.PushBack(credit)
	return credit
}

// RecordValidation notes that source has echoed a challenge. credit is that path's credit, or nil. A validation from
// another network does not settle it.
func (l *Ledger) RecordValidation(now time.Time, source netip.Addr, credit *Credit) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceTime(now)
	validated := l.openAccount(source)
	if validated == nil {
		return
	}
	validated.addValidation(now)
	if credit != nil && credit.account == validated {
		l.closeCredit(credit)
	}
}

// CountCredits returns the number of outstanding credits, and the total of those that were never validated.
func (l *Ledger) CountCredits(now time.Time) (outstandingCount int, unvalidatedCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceTime(now)
	return l.outstandingCount, l.unvalidatedCount
}

// openAccount returns nil if the network is new and the ledger is full.
func (l *Ledger) openAccount(source netip.Addr) *account {
	network := NetworkOf(source)
	if l.accounts == nil {
		l.accounts = map[netip.Addr]*account{}
	}
	if l.accounts[network] == nil && len(l.accounts) < maxNetworks {
		l.accounts[network] = &account{}
	}
	return l.accounts[network]
}

func (l *Ledger) closeCredit(credit *Credit) {
	credit.account.outstandingCount--
	l.outstandingCount--
	credit.account = nil
}

func (l *Ledger) advanceTime(now time.Time) {
	for l.credits.Len() > 0 && !(*l.credits.At(0)).deadline.After(now) {
		credit := l.credits.PopFront()
		if credit.account != nil {
			credit.account.addPenalty(credit.deadline)
			l.unvalidatedCount++
			l.closeCredit(credit)
		}
	}
	if now.Sub(l.sweepTime) < sweepInterval {
		return
	}
	l.sweepTime = now
	maps.DeleteFunc(l.accounts, func(_ netip.Addr, current *account) bool {
		isIdle := current.outstandingCount == 0 && now.Sub(current.validationTime) >= sweepInterval
		return isIdle && current.countPenalties(now) == 0
	})
}
