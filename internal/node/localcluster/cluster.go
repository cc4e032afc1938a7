// Package localcluster runs a cluster of liverelay processes on loopback, or one host's part of it. It serves
// `liverelay dev`, the end-to-end tests and the load runner.
package localcluster

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
)

// DefaultRegion is the region of a cluster without Options.Regions.
const DefaultRegion = "local"

// Region gives the size of one region. Each region also has three store replicas.
type Region struct {
	Name         string
	RelayCount   int // At least 1.
	OriginCount  int // Additional relays with origin_only.
	GatewayCount int
	EgressCount  int // They share the directory "recordings" as their storage.
	// ZoneCount, if positive, puts the nodes of each kind into that many zones in turn.
	ZoneCount int
}

// Options configures a Cluster.
type Options struct {
	// Executable is the path of the liverelay binary.
	Executable string
	// Directory receives the keys, and each node's configuration, log and data. Existing keys and
	// data are reused. One cluster at a time can use it.
	Directory string
	// Regions defaults to one region with 3 relays and a gateway.
	Regions []Region
	// Configure, if set, may edit each node's Config, CPUs and Environment. It runs after all
	// addresses are assigned. Entries, peers and seeds that it leaves empty are then derived from the
	// edited advertised addresses.
	Configure func(*Node)
	// Hosts is nil for a cluster on loopback.
	Hosts *Hosts
	// OnExit, if set, is called when a node's process exits.
	OnExit func(node *Node, err error)
}

// Cluster is a set of nodes with common keys. Its methods are safe for concurrent use.
type Cluster struct {
	Nodes      []*Node
	Keys       auth.KeyDirectory
	Signer     *auth.TokenSigner
	AdminToken string

	options        Options
	locks          []io.Closer
	firstReadiness sync.Once
}

// Start creates a cluster, starts its nodes and waits until it is ready. ctx bounds only the wait.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := New(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.Start(ctx); err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

// New generates keys and assigns addresses, and starts no process. The caller may edit any node's
// Config before Start, and must call Close.
func New(options Options) (*Cluster, error) {
	if len(options.Regions) == 0 {
		options.Regions = []Region{{Name: DefaultRegion, RelayCount: 3, GatewayCount: 1}}
	}
	var err error
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	cluster := &Cluster{Keys: auth.KeyDirectory(options.Directory), options: options}
	for _, step := range []func() error{cluster.lockDirectory, cluster.loadKeys, cluster.planNodes} {
		if err := step(); err != nil {
			cluster.Close()
			return nil, err
		}
	}
	return cluster, nil
}

func (c *Cluster) lockDirectory() error {
	if err := os.MkdirAll(c.options.Directory, 0o700); err != nil {
		return err
	}
	directory, err := os.Open(c.options.Directory)
	if err != nil {
		return err
	}
	c.locks = append(c.locks, directory)
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("directory %s is in use by another cluster: %w", c.options.Directory, err)
	}
	return nil
}

func (c *Cluster) loadKeys() (err error) {
	var regionNames []string
	for _, region := range c.options.Regions {
		regionNames = append(regionNames, region.Name)
	}
	if c.options.Hosts != nil {
		c.Keys = c.options.Hosts.Keys
	} else if _, err = c.Keys.GenerateKeys(regionNames); err != nil {
		return err
	}
	if c.Signer, err = auth.LoadTokenSigner(c.Keys.GetTokenKeyPath()); err != nil {
		return err
	}
	c.AdminToken, err = auth.LoadAdminToken(c.Keys.GetAdminTokenPath())
	return err
}

// Start starts every stopped node and calls WaitUntilReady.
func (c *Cluster) Start(ctx context.Context) error {
	for _, node := range c.Nodes {
		if node.IsRunning() || node.IsSpare {
			continue
		}
		if err := node.Start(); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx)
}

// Close kills every node, and releases the ports and the directory. It deletes no file.
func (c *Cluster) Close() {
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, lock := range c.locks {
		lock.Close()
	}
}

// GetNode returns the node with the given name, or nil.
func (c *Cluster) GetNode(name string) *Node {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// ListNodes returns the nodes of a role in one region, or in all if region is empty. A region's
// origin-only relays follow its other relays.
func (c *Cluster) ListNodes(role config.Role, region string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool {
		return node.Role != role || region != "" && node.Region != region
	})
}

// GetGatewayURL returns the URL of the first gateway. The cluster must have a gateway.
func (c *Cluster) GetGatewayURL() string {
	return c.ListNodes(config.RoleGateway, "")[0].GetGatewayURL()
}
