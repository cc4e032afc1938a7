package registry

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/liverelay/liverelay/internal/shows/state"
)

const (
	// The delay after a failed attempt doubles from minRetryDelay to maxRetryDelay, with jitter.
	minRetryDelay = time.Second
	maxRetryDelay = time.Minute
	// firstLoanDelay lets the gateways acknowledge what an earlier leader has lent them.
	firstLoanDelay = time.Second
)

// lender gives each event to one gateway at a time, for as long as that gateway's stream lasts.
type lender struct {
	borrowers []*servedClient
	// nextSerial follows all events that this leader has lent.
	nextSerial state.Serial
	retries    *btree.BTreeG[loan]
}

// borrower is the part of a servedClient that delivers events.
type borrower struct {
	window       int
	isNearLeader bool
	loans        map[state.Serial]loan
}

type loan struct {
	serial       state.Serial
	failureCount int
	// retryTime is in Unix nanoseconds, and failedSession is that of the latest attempt.
	retryTime     int64
	failedSession state.SessionID
}

func newLender() lender {
	isEarlier := func(a, b loan) bool {
		return cmp.Or(cmp.Compare(a.retryTime, b.retryTime), cmp.Compare(a.serial, b.serial)) < 0
	}
	return lender{retries: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true})}
}

// lendEvents prefers new events, so that those which the backend always refuses delay no other.
func (l *leadership) lendEvents(now time.Time) {
	for len(l.lender.borrowers) > 0 && now.Sub(l.startTime) >= firstLoanDelay {
		serial, event := l.state.FindEvent(l.lender.nextSerial)
		next, isRetry := loan{serial: serial}, false
		if event == nil {
			if next, isRetry = l.lender.retries.Min(); !isRetry || next.retryTime > now.UnixNano() {
				return
			}
			if serial, event = l.state.FindEvent(next.serial); serial != next.serial {
				l.lender.retries.Delete(next)
				continue
			}
		}
		client := l.lender.pickBorrower(next.failedSession)
		if client == nil {
			return
		}
		l.lender.retries.Delete(next)
		l.lender.nextSerial = max(l.lender.nextSerial, serial+1)
		client.loans[serial], client.output.Events = next, append(client.output.Events, lentEvent{serial, *event})
		client.wake.raise()
	}
}

// pickBorrower gives a first attempt to an idle worker in the leader's region, because a gateway beyond a partition holds
// its events until its stream times out. A retry avoids the gateway that failed, which may be unable to reach the backend.
func (l *lender) pickBorrower(failedSession state.SessionID) (fallback *servedClient) {
	offset := rand.N(len(l.borrowers))
	for index := range l.borrowers {
		switch client := l.borrowers[(offset+index)%len(l.borrowers)]; {
		case len(client.loans) >= client.window:
		case client.session != failedSession && (failedSession != 0 || client.isNearLeader && len(client.loans) < client.window/windowFactor):
			return client
		case fallback == nil:
			fallback = client
		}
	}
	return fallback
}

func (l *lender) scheduleRetry(now time.Time, failed loan, session state.SessionID) {
	delay := min(minRetryDelay<<min(failed.failureCount, 10), maxRetryDelay)
	l.retries.Set(loan{failed.serial, failed.failureCount + 1, now.Add(delay/2 + rand.N(delay)).UnixNano(), session})
}

// settleEvents ends the loans that message names.
func (l *leadership) settleEvents(now time.Time, client *servedClient, message *clientMessage) {
	client.isNearLeader = message.IsNearLeader
	if client.window = message.EventWindow; client.window > 0 && client.loans == nil {
		client.loans, l.lender.borrowers = map[state.Serial]loan{}, append(l.lender.borrowers, client)
	}
	for _, serial := range message.Delivered {
		delete(client.loans, serial)
	}
	for _, serial := range message.Failed {
		if failed, isLent := client.loans[serial]; isLent {
			delete(client.loans, serial)
			l.lender.scheduleRetry(now, failed, client.session)
		}
	}
	if client.window > 0 {
		l.lendEvents(now)
	}
}

// acknowledgeEvents repeats a refused command, because this leader does not lend those events again.
func (l *leadership) acknowledgeEvents(serials []state.Serial) {
	l.submitCommand(state.Encode(state.Command{AcknowledgeEvents: serials}), func(applied *appliedCommand) {
		if applied.Refusal != nil && l.ctx.Err() == nil {
			time.AfterFunc(minRetryDelay, func() { l.acknowledgeEvents(serials) })
		}
	})
}

func (l *leadership) removeBorrower(now time.Time, client *servedClient) {
	l.lender.borrowers = slices.DeleteFunc(l.lender.borrowers, func(other *servedClient) bool { return other == client })
	for _, unsettled := range client.loans {
		l.lender.scheduleRetry(now, unsettled, client.session)
	}
}
