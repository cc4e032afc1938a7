package registry_test

import (
	"testing"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

const rulePath = "../succession/rule.go"

var mutations = []testtool.Mutation{
	{"relay obeys the decision", rulePath, "case s.Decision.Source == s.Connection &&", "case false &&"},
	{"revision fences a decision", rulePath, "s.Decision.Revision > s.RouteRevision", "true"},
	{"start needs no registry", rulePath, "case !isDecided &&", "case false && !isDecided &&"},
	{"takeover needs no registry", rulePath, "case s.RegistrySilence < RegistryTimeout:", "case true:"},
	{"relay waits for a working registry", rulePath, "case s.RegistrySilence < RegistryTimeout:", "case false:"},
	{"cut-off relay yields to a working registry", rulePath, "&& !isRouteUpheld", "&& (true || isRouteUpheld)"},
	{"displaced source raises the revision", rulePath, "return s.RouteRevision + 1", "return 0"},
	{"offers order publishers", "../state/publishers.go", "return cmp.Compare(a.ID, b.ID)", "return 0"},
	{"replaced token waits", "../state/publishers.go", "offerTime < waitEndTimes[p.Token]", "false"},
	{"end covers later reports", "../state/publishers.go", ":= sh.End.Covers(report.Publisher),", ":= false,"},
	{"end spares later offers", "../state/show.go", "end.Time = min(end.Time, s.Time)", "end.Time = s.Time"},
	{"unreachable is not ended", "../state/reachability.go", "if !isReachable || returnTime > limit", "if isReachable && returnTime > limit"},
	{"absence ends a show", "../state/state.go", "s.expireShow(sh)", ""},
	{"replaced cue keeps its ID", "../state/cues.go", "\t\t\ts.rememberCue(sh, c)", ""},
	{"lost origin confirms nothing", "../state/queries.go", "return 0, s.findLostRegion(sh, s.Time, 0)", `return 0, ""`},
	{"sessions expire", "leadership.go", "session.Node.LossTime == 0 &&", "session.Node.LossTime < 0 &&"},
	{"new leader waits for heartbeats", "leadership.go", "return now.Sub(l.startTime) >= timeout &&", "return"},
	{"dead source is suspected", "leadership.go", "if isSilent(suspicion.Session, suspicionTimeout)", "if false"},
	{"suspicion needs silent heartbeats", "leadership.go", "if isSilent(suspicion.Session, suspicionTimeout)", "if true"},
	{"overruled relay reports again", "leadership.go", "l.links[overruled];", "l.links[overruled&0];"},
	{"late command is dropped", "leadership.go", "now >= request.Deadline", "false"},
	{"read needs a majority", "leadership.go", "err := l.group.ReadIndex(ctx)", "err := ctx.Err()"},
	{"post waits for the origin", "leadership.go", "applied.PostCue != nil || applied.DeleteCue", "applied.DeleteCue"},
	{"new stream repeats all reports", "client_reports.go", "range table.latest", "range table.unanswered"},
	{"lost loan is lent again", "lender.go", "l.lender.scheduleRetry(now, unsettled, client.session)", "_ = unsettled"},
}

func TestSimulationFailsWithoutEachRule(t *testing.T) {
	testtool.CheckMutations(t, mutations, "-run", "^TestSimulation$", "-seeds", "200")
}
