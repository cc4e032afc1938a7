package viewer

// transactionState says which answer a transaction expects, and what it does with one.
type transactionState uint8

const (
	// transactionAwaited is repeated until its answer, by its own timer or by the recovery.
	transactionAwaited transactionState = iota
	// transactionSpeculative is a resume that is transmitted once, without knowing that the link works.
	transactionSpeculative
	// transactionSuperseded is a join with the pass whose server flight was not the first. It outlasts its join.
	transactionSuperseded
	transactionAnswered
	// transactionSpeculationAnswered was still speculative at its first answer. The viewer may decline its admission.
	transactionSpeculationAnswered
)

// transactionEvent is an input of transactionState.applyEvent.
type transactionEvent uint8

const (
	transactionGotAnswer transactionEvent = iota
	// transactionLostRace follows the server flight of another attempt of the join.
	transactionLostRace
	// transactionPromoted makes the viewer depend on a speculative or superseded attempt.
	transactionPromoted
)

// applyEvent returns the next state. An answer is final.
func (s transactionState) applyEvent(event transactionEvent) transactionState {
	switch {
	case s.isAnswered():
		return s
	case event == transactionGotAnswer && s == transactionSpeculative:
		return transactionSpeculationAnswered
	case event == transactionGotAnswer:
		return transactionAnswered
	case event == transactionLostRace:
		return transactionSuperseded
	default:
		return transactionAwaited
	}
}

func (s transactionState) isAnswered() bool {
	return s == transactionAnswered || s == transactionSpeculationAnswered
}

func (s transactionState) isSpeculative() bool {
	return s == transactionSpeculative || s == transactionSpeculationAnswered
}

// handleEvent is the only function that changes the state of a started transaction.
func (t *transaction) handleEvent(event transactionEvent) { t.state = t.state.applyEvent(event) }

// ticketUse says whether other resumes offer the ticket of a resume too. It only increases.
type ticketUse uint8

const (
	ticketExclusive ticketUse = iota
	ticketShared
	// ticketHedged is shared, and gets no further hedge.
	ticketHedged
)
