package doctor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
)

func (l *checklist) addVoterChecks() {
	description, essentialRegions := l.config.DescribeVoters()
	if essentialRegions != nil {
		l.addResult("shows.voters", newWarning("%s; see docs/registry.md", description))
	} else {
		l.addResult("shows.voters: "+description, nil)
	}
	for _, voter := range l.config.ListVoters() {
		l.addCheck("shows.voters "+voter.Address, func(ctx context.Context) error { return l.checkVoter(ctx, voter) })
	}
}

func (l *checklist) checkVoter(ctx context.Context, voter config.Voter) error {
	switch status := node.FetchVoterStatuses(ctx, l.rpcClient, []config.Voter{voter})[0]; {
	case status.Voters == nil:
		return errors.New(status.Problem)
	case !slices.Equal(status.Voters, l.config.ListVoterNames()):
		return fmt.Errorf("%s has the voters %v, and this node has %v", status.Name, status.Voters, l.config.ListVoterNames())
	case status.Problem != "":
		return fmt.Errorf("%s is %s: %s", status.Name, status.State, status.Problem)
	case !status.IsCurrent || status.Leader == "":
		return newWarning("%s is %s, and is not up to date with a leader", status.Name, status.State)
	default:
		return nil
	}
}
