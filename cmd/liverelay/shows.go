package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/store/replica"
	"github.com/liverelay/liverelay/internal/support/fileio"
)

type showsCommand struct {
	Status  showsStatusCommand  `cmd:"" help:"Print the state of each voter. Fails unless all of them vote."`
	Backup  showsBackupCommand  `cmd:"" help:"Save the running registry to a file."`
	Restore showsRestoreCommand `cmd:"" help:"Make a backup the state of the whole registry. Run it on one stopped voter."`
	Replace showsReplaceCommand `cmd:"" help:"Set a stopped voter's data aside, so that it copies the other voters at its start."`
	Recover showsRecoverCommand `cmd:"" help:"Let a stopped voter start with new shows.voters, after a majority was lost for good."`
}

// voterFlags select a store's configuration.
type voterFlags struct{ configFlag }

// fetchStatuses returns a client for the caller to close. A voter that does not answer has only Name and Problem.
func (f *voterFlags) fetchStatuses(ctx context.Context) (*rpc.Client, []config.Voter, []consensus.Status, error) {
	configuration, credentials, err := (&nodeFlags{f.configFlag, config.RoleStore}).loadNode()
	if err != nil {
		return nil, nil, nil, err
	}
	client, voters := rpc.NewClient(credentials.Keyring.GetClientTLSConfig()), configuration.ListVoters()
	return client, voters, node.FetchVoterStatuses(ctx, client, voters), nil
}

// changeDisk runs change while no store can start in store.directory.
func (f *voterFlags) changeDisk(change func(consensus.Disk) error, nextStep string) error {
	configuration, err := config.Load(f.Config, config.RoleStore, os.Environ())
	if err != nil {
		return err
	}
	if configuration.FindVoterIndex() < 0 {
		return fmt.Errorf("the store %s/%d is none of the voters %v", configuration.Node.Region, configuration.Store.Index, configuration.ListVoterNames())
	}
	lock, err := replica.LockDirectory(configuration.Store.Directory)
	if err != nil {
		return fmt.Errorf("stop the store first: %w", err)
	}
	defer lock.Close()
	disk, err := node.OpenVoterDisk(configuration)
	if err != nil {
		return err
	}
	if err := change(disk); err != nil {
		return err
	}
	_, err = fmt.Println(nextStep)
	return err
}

type showsStatusCommand struct{ voterFlags }

func (c *showsStatusCommand) Run(ctx context.Context) error {
	client, voters, statuses, err := c.fetchStatuses(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	var failed []string
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "VOTER\tADDRESS\tSTATE\tLEADER\tAPPLIED\tPROBLEM")
	for index, status := range statuses {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\n", status.Name, voters[index].Address, status.State, status.Leader, status.AppliedIndex, status.Problem)
		if !status.IsCurrent || status.Leader == "" {
			failed = append(failed, status.Name)
		}
	}
	if err := table.Flush(); err != nil || failed == nil {
		return err
	}
	return fmt.Errorf("%d of %d voters do not follow a leader: %s", len(failed), len(statuses), strings.Join(failed, ", "))
}

type showsBackupCommand struct {
	voterFlags
	Output string `required:"" type:"path" placeholder:"FILE" help:"The file to write. It is replaced only by a complete backup."`
}

func (c *showsBackupCommand) Run(ctx context.Context) error {
	client, voters, statuses, err := c.fetchStatuses(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	best := -1
	for index, status := range statuses {
		if status.IsCurrent && (best < 0 || status.AppliedIndex > statuses[best].AppliedIndex) {
			best = index
		}
	}
	if best < 0 {
		return errors.New("no voter has a current state: see `liverelay shows status`")
	}
	var lastCommandTime time.Time
	err = fileio.ReplaceFile(c.Output, 0o600, func(file *os.File) (err error) {
		if err := consensus.FetchSnapshot(ctx, client, voters[best].Address, file); err != nil {
			return err
		}
		lastCommandTime, err = consensus.InspectBackup(io.NewSectionReader(file, 0, 1<<62))
		return err
	})
	if err != nil {
		return fmt.Errorf("back up voter %s: %w", statuses[best].Name, err)
	}
	_, err = fmt.Printf("saved the state of voter %s, last changed at %s, to %s\n", statuses[best].Name, lastCommandTime.UTC().Format(time.RFC3339), c.Output)
	return err
}

type showsRestoreCommand struct {
	voterFlags
	Input *os.File `required:"" placeholder:"FILE" help:"The output of 'shows backup'."`
}

func (c *showsRestoreCommand) Run() error {
	defer c.Input.Close()
	return c.changeDisk(func(disk consensus.Disk) error { return consensus.RestoreBackup(disk, c.Input, time.Now()) },
		"restored. Start this store: all other voters will then discard their state and copy this one.")
}

type showsReplaceCommand struct{ voterFlags }

func (c *showsReplaceCommand) Run(ctx context.Context) error {
	client, _, statuses, err := c.fetchStatuses(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	for _, status := range statuses {
		if status.State == consensus.StateLeader {
			return c.changeDisk(consensus.DiscardFiles, "set the voter's files aside. Start this store, and wait until `liverelay shows status` succeeds.")
		}
	}
	return errors.New("the other voters have no leader, so this voter's data may be needed: see `liverelay shows status`")
}

type showsRecoverCommand struct{ voterFlags }

func (c *showsRecoverCommand) Run() error {
	return c.changeDisk(consensus.AllowNewVoters,
		"this voter now accepts the new shows.voters. Do the same on each surviving voter, and then start all voters of the new list.")
}
