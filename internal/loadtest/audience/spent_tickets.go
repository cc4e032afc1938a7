package audience

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
)

// kindTicketSetup is a correct redemption within spent_in_s. It gives spent_ticket its tickets in a
// scenario whose viewers recover by restarts alone.
const kindTicketSetup = "spent_ticket_setup"

type spentTicket struct {
	sdk.Ticket
	time     time.Duration
	token    string
	viewerID int
}

func (v *viewer) addSpentTicket(now time.Time, approved *exchange) {
	if inputs := &v.badInputs; approved.kind == record.AttemptResume && v.record.Region == 1 && inputs.kinds[scenario.SpentTicket] {
		inputs.mutex.Lock()
		defer inputs.mutex.Unlock()
		inputs.spentTickets = append(inputs.spentTickets, spentTicket{approved.ticket, v.getOffset(now), v.token, v.record.ID})
	}
}

func (g *group) reuseSpentTicket(now time.Time, current *badCase) bool {
	inputs := &g.badInputs
	inputs.mutex.Lock()
	candidates := slices.DeleteFunc(slices.Clone(inputs.spentTickets), func(spent spentTicket) bool {
		return !current.SpentInS.IsZero() && !current.SpentInS.Contains(spent.time.Seconds())
	})
	inputs.mutex.Unlock()
	if len(candidates) == 0 {
		return false
	}
	spent := candidates[current.random.IntN(len(candidates))]
	g.beginCase(now, current, spent.viewerID, spent.Ticket)
	g.sendResumes(now, current, spent.Ticket, spent.token, g.pickRelays(1, max(current.Relays, 1), current.random))
	return true
}
