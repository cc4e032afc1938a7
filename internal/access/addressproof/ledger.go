package addressproof

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// MaxLoanSize is the most bytes that one loan may add to a path's budget: a 200 kB keyframe with parity.
	MaxLoanSize = 256_000
	// LoanTimeout is how long an address has to echo its challenge. It equals the life of an unfinished join.
	LoanTimeout = 5 * time.Second

	// A network may leave unvalidatedLoanLimit loans unvalidated per penaltyInterval.
	unvalidatedLoanLimit = 2
	penaltyInterval      = time.Minute

	// maxLoansPerNetwork covers a carrier NAT that sends one relay 300 joins/s at an RTT of 200 ms.
	maxLoansPerNetwork = 64
	// maxLoans covers one relay's share of a crashed neighbour's 6,000 viewers.
	maxLoans = 1024
	// maxNetworks covers the two validationIntervals that an account lasts, at 6,000 joins/s.
	maxNetworks = 1 << 16
	// A validation is recent for one to two validationIntervals.
	validationInterval = 5 * time.Second
)

// Ledger decides which of a relay's unvalidated paths get a loan. The zero value is ready, and it is safe for
// concurrent use. Its times are monotonic.
type Ledger struct {
	mutex    sync.Mutex
	accounts map[netip.Addr]*account
	// loans holds the loans of the last LoanTimeout, oldest first.
	loans            deque.Deque[*Loan]
	outstandingCount int
	unvalidatedCount uint64
	sweepTime        time.Time
}

// Loan is one lent budget. Unless RecordValidation gets it within LoanTimeout, it counts against its network.
type Loan struct {
	// account is nil once the loan is validated or has timed out.
	account  *account
	deadline time.Time
}

// account is the state of one network.
type account struct {
	outstandingCount                         int
	validationCount, previousValidationCount int
	// penaltyEnds holds when the latest unvalidated loans stop counting, earliest first.
	penaltyEnds [unvalidatedLoanLimit]time.Time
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

// addPenalty starts a penalty only when an earlier one has ended, so that a burst of unvalidated loans
// still averages unvalidatedLoanLimit per penaltyInterval.
func (a *account) addPenalty(start time.Time) {
	if a.penaltyEnds[0].After(start) {
		start = a.penaltyEnds[0]
	}
	copy(a.penaltyEnds[:], a.penaltyEnds[1:])
	a.penaltyEnds[unvalidatedLoanLimit-1] = start.Add(penaltyInterval)
}

func (a *account) canBorrow(now time.Time) bool {
	allowance := unvalidatedLoanLimit - a.countPenalties(now)
	limit := min(allowance+a.validationCount+a.previousValidationCount, maxLoansPerNetwork)
	return allowance > 0 && a.outstandingCount < limit
}

// Lend returns a loan for a source whose proof matches, or nil if a limit is reached.
func (l *Ledger) Lend(now time.Time, source netip.Addr) *Loan {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceTime(now)
	borrower := l.openAccount(source)
	if borrower == nil || l.outstandingCount >= maxLoans || !borrower.canBorrow(now) {
		return nil
	}
	borrower.outstandingCount++
	l.outstandingCount++
	loan := &Loan{account: borrower, deadline: now.Add(LoanTimeout)}
	l.loans.PushBack(loan)
	return loan
}

// RecordValidation notes that source has echoed a challenge. loan is that path's loan, or nil. A validation from
// another network does not settle it.
func (l *Ledger) RecordValidation(now time.Time, source netip.Addr, loan *Loan) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceTime(now)
	validated := l.openAccount(source)
	if validated == nil {
		return
	}
	validated.validationCount++
	if loan != nil && loan.account == validated {
		l.closeLoan(loan)
	}
}

// CountLoans returns the number of outstanding loans, and the total of those that were never validated.
func (l *Ledger) CountLoans(now time.Time) (outstandingCount int, unvalidatedCount uint64) {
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

func (l *Ledger) closeLoan(loan *Loan) {
	loan.account.outstandingCount--
	l.outstandingCount--
	loan.account = nil
}

func (l *Ledger) advanceTime(now time.Time) {
	for l.loans.Len() > 0 && !(*l.loans.At(0)).deadline.After(now) {
		loan := l.loans.PopFront()
		if loan.account != nil {
			loan.account.addPenalty(loan.deadline)
			l.unvalidatedCount++
			l.closeLoan(loan)
		}
	}
	elapsed := now.Sub(l.sweepTime)
	if elapsed < validationInterval {
		return
	}
	l.sweepTime = now
	for _, current := range l.accounts {
		current.previousValidationCount = 0
		if elapsed < 2*validationInterval {
			current.previousValidationCount = current.validationCount
		}
		current.validationCount = 0
	}
	maps.DeleteFunc(l.accounts, func(_ netip.Addr, current *account) bool {
		return current.outstandingCount == 0 && current.previousValidationCount == 0 && current.countPenalties(now) == 0
	})
}
