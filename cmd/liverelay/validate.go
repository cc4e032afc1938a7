package main

import (
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
)

// nodeFlags select the configuration of a node that the command inspects and does not run.
type nodeFlags struct {
	configFlag
	Role config.Role `required:"" enum:"gateway,relay,store,egress" placeholder:"ROLE" help:"The node's role: ${enum}."`
}

func (f *nodeFlags) loadNode() (*config.Config, *node.Credentials, error) {
	configuration, err := config.Load(f.Config, f.Role, os.Environ())
	if err != nil {
		return nil, nil, err
	}
	credentials, err := node.LoadCredentials(f.Role, configuration, slog.Default())
	return configuration, credentials, err
}

type validateCommand struct {
	nodeFlags
	Print bool `help:"Print the effective configuration, with overrides and defaults."`
}

func (c *validateCommand) Run() error {
	configuration, credentials, err := c.loadNode()
	if err != nil {
		return err
	}
	if _, err := credentials.CheckGatewayCertificate(time.Now()); err != nil {
		return err
	}
	tolerance, _ := configuration.DescribeVoters()
	output := fmt.Appendf(nil, "valid %s configuration for node %s in region %s, with key revision %d\n%s\n",
		c.Role, configuration.Node.Name, configuration.Node.Region, credentials.Keyring.GetRevision(), tolerance)
	for _, warning := range configuration.ListZoneWarnings(c.Role) {
		output = fmt.Appendf(output, "warning: %s\n", warning)
	}
	if c.Print {
		if output, err = configuration.EncodeYAML(); err != nil {
			return err
		}
	}
	_, err = os.Stdout.Write(output)
	return err
}
