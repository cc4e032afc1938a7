package relay

import (
	"errors"
	"testing"

	"github.com/liverelay/liverelay/internal/native/control"
)

// defect imitates a broken mechanism from outside the product, to show that a check can fail.
type defect string

const (
	defectNone                defect = ""
	defectIgnoresFailedIssue  defect = "ignores a failed issue"
	defectIgnoresNoQuorum     defect = "resumes without a quorum"
	defectIgnoresSpent        defect = "resumes with a spent ticket"
	defectRepeatsPackets      defect = "sends identical packets"
	defectAcceptsOldEpochs    defect = "accepts every packet"
	defectIgnoresToken        defect = "takes any token for the session's"
	defectOmitsRetryAfter     defect = "omits the retry-after"
	defectDropsRefusals       defect = "refuses silently"
	defectDropsMedia          defect = "sends no media"
	defectAltersFrames        defect = "alters frames"
	defectCreditsWithoutProof defect = "grants credit without a proof"
	defectKeepsFeed           defect = "keeps a feed"

	defectDropsEpochReports      defect = "relies on the client's previous relays"
	defectIgnoresMissingFinished defect = "takes any check for a Finished"
	defectIgnoresIsolation       defect = "admits viewers while isolated"
	defectWaitsForStores         defect = "admits nobody until the stores are up"
	defectAdmitsUnchecked        defect = "admits before it has the revocations"
	defectKeepsEndedShow         defect = "keeps the frames of an ended show"
)

func (d defect) alterStoreError(responsible defect, ignored, err error) error {
	if d == responsible && errors.Is(err, ignored) {
		return nil
	}
	return err
}

func (d defect) alterResponse(response control.Response) control.Response {
	if d == defectOmitsRetryAfter {
		response.RetryAfter = 0
	}
	return response
}

// countCopies returns how often a relay sends datagram.
func (d defect) countCopies(datagram []byte) int {
	var response control.Response
	switch {
	case d == defectRepeatsPackets && !control.IsControl(datagram):
		return 2
	case d == defectDropsMedia && !control.IsControl(datagram),
		d == defectDropsRefusals && response.Parse(datagram) == nil && response.Status == control.StatusRetryAfter:
		return 0
	}
	return 1
}

func TestSimulationDetectsEachDefect(t *testing.T) {
	newSimulationFixture(t).requireDetection(map[defect][]error{
		defectIgnoresFailedIssue:  {errTicketNotStored},
		defectIgnoresNoQuorum:     {errUncheckedResume},
		defectIgnoresSpent:        {errNotLinearizable, errTwoSenders},
		defectRepeatsPackets:      {errIndexReuse, errAmplification},
		defectAcceptsOldEpochs:    {errOldEpochAccepted},
		defectIgnoresToken:        {errUnboundAccepted},
		defectOmitsRetryAfter:     {errMissingRetryAfter},
		defectDropsRefusals:       {errUnanswered},
		defectDropsMedia:          {errStranded},
		defectAltersFrames:        {errWrongFrame},
		defectCreditsWithoutProof: {errAmplification},
		defectKeepsFeed:           {errLeak},

		defectDropsEpochReports:      {errConcurrentEpochs},
		defectIgnoresMissingFinished: {errUnfinishedResume},
		defectIgnoresIsolation:       {errIsolatedAdmission},
		defectWaitsForStores:         {errStranded},
		defectAdmitsUnchecked:        {errUncheckedAccess},
		defectKeepsEndedShow:         {errEndedShowServed},
	})
}

func (f *simulationFixture) requireDetection(defects map[defect][]error) {
	const maxSeedCount = 200
	for injected, violations := range defects {
		for _, expected := range violations {
			seed := uint64(1)
			for seed <= maxSeedCount && !errors.Is(f.runRandomFaults(seed, injected).getError(), expected) {
				seed++
			}
			if f.t.Logf("%s: %q at seed %d", injected, expected, seed); seed > maxSeedCount {
				f.t.Errorf("%s: none of %d seeds failed with %q", injected, maxSeedCount, expected)
			}
		}
	}
}
