package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/node/config"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	failureLogLineCount   = 20
	// A relay that has just become ready counts as closed until it has published and gossiped its availability.
	// Only a cluster's first start waits for that, so that a node that is ready too early after a fault still shows.
	availabilityGossipDelay = 3 * membership.LoadGossipInterval
)

// WaitUntilReady waits until every node of this host is ready, and every relay and gateway knows all the
// members of its region. All nodes but the spares must be running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	nodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.IsSpare && !node.IsRunning() })
	memberCounts := map[string]int{}
	for _, node := range nodes {
		if node.Role != config.RoleStore {
			memberCounts[node.Region]++
		}
	}
	nodes = slices.DeleteFunc(nodes, func(node *Node) bool { return node.IsRemote })
	for _, node := range nodes {
		if err := node.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if node.Role == config.RoleStore {
			continue
		}
		if err := node.WaitForMetric(ctx, "liverelay_members", float64(memberCounts[node.Region])); err != nil {
			return err
		}
	}
	c.firstReadiness.Do(func() { time.Sleep(availabilityGossipDelay) })
	return nil
}

// WaitUntilReady waits until /readyz succeeds. It fails at once if the process exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return n.waitUntil(ctx, func() error {
		_, err := n.CallAdmin(ctx, http.MethodGet, "/readyz", nil)
		return err
	})
}

// WaitForMetric waits until GetMetric returns expected.
func (n *Node) WaitForMetric(ctx context.Context, name string, expected float64) error {
	return n.waitUntil(ctx, func() error {
		value, err := n.GetMetric(ctx, name)
		if err == nil && value != expected {
			err = fmt.Errorf("%s is %v, expected %v", name, value, expected)
		}
		return err
	})
}

func (n *Node) waitUntil(ctx context.Context, check func() error) error {
	for err := check(); err != nil; err = check() {
		if !n.IsRunning() {
			return fmt.Errorf("node %s is not running; end of %s:\n%s", n.Name, n.GetLogPath(), n.ReadLogTail(failureLogLineCount))
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for node %s: %w: %w", n.Name, ctx.Err(), err)
		case <-time.After(readinessPollInterval):
		}
	}
	return nil
}
