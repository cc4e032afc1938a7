package consensus_test

import (
	"testing"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

var mutations = []testtool.Mutation{
	{"survey", "survey.go", "isComplete := len(unreachable) == 0 ||", "isComplete := len(unreachable) < majority ||"},
	{"survey includes the leader", "survey.go", "&& leaderTerm == summary.Term", ""},
	{"survey outlasts candidacies", "survey.go", "r.LinkAge >= minReportAge", "id != v.id"},
	{"candidacies expire", "survey.go", "time.Since(v.campaignTime) <= maxCampaignDuration", "true"},
	{"no vote in the reported term", "voter.go", "Vote: &v.id, ", ""},
	{"no vote below the floor", "survey.go", "return v.state.IsVoting() || position", "return true || position"},
	{"no candidacy below the floor", "voter.go", "v.campaignTime = time.Now(); v.state.IsVoting()", "v.campaignTime = time.Now(); true"},
	{"leader forgets acknowledgments", "link.go", "v.forgetAcknowledgments(id)", ""},
	{"earlier generation is discarded", "survey.go", "v.last.Index > 0 && generation > getGeneration(v.last.Term)", "false"},
	{"fsync", "storage.go", "errors.Join(err, s.file.Sync())", "err"},
	{"records continue the log", "storage.go", "err == nil && term == previous.Term &&", "err == nil && term < 1<<63 &&"},
	{"checksum", "storage.go", "crc32.Checksum(data[recordHeaderSize:size], checksumTable) != binary.LittleEndian.Uint32(data[4:])", "false"},
	{"read proves the leadership", "proposals.go", "b.reads = append(b.reads, done)", "close(done)"},
	{"leader applies earlier terms first", "voter.go", " && v.applied.Term == v.term", ""},
	{"split vote ends at once", "voter.go", "case v.outranksRival(message):", "case false:"},
	{"time never decreases", "applier.go", "max(a.Time, header.Time)", "header.Time"},
}

func TestEachSafetyRuleIsNeeded(t *testing.T) { testtool.CheckMutations(t, mutations) }
