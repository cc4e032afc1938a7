package localcluster

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// newTestCluster returns a cluster whose nodes run a shell script.
func newTestCluster(t *testing.T, script string, options Options) *Cluster {
	options.Directory = t.TempDir()
	options.Executable = filepath.Join(options.Directory, "node.sh")
	if err := os.WriteFile(options.Executable, []byte("#!/bin/sh\n"+script), 0o700); err != nil {
		t.Fatal(err)
	}
	cluster, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return cluster
}

func TestStoppedClusterKeepsItsPortsAndDirectory(t *testing.T) {
	cluster := newTestCluster(t, "", Options{})
	if _, err := lockPortBlock(cluster.GetNode("relay-1").Config.Relay.Listen.Port() - 1); err == nil {
		t.Error("the port block of a stopped node was reserved again")
	}
	if _, err := New(cluster.options); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("second cluster in the same directory: err = %v", err)
	}
}

func TestEntriesFollowEditedAddresses(t *testing.T) {
	cluster := newTestCluster(t, "", Options{
		Regions: []Region{{Name: "eu", RelayCount: 1, OriginCount: 1}, {Name: "us", RelayCount: 1}},
		Configure: func(node *Node) {
			node.Config.Relay.Advertise = append(node.Config.Relay.Advertise[:0], node.Config.Admin.Listen)
		},
	})
	expected := []string{cluster.GetNode("eu-relay-1").Config.Admin.Listen.String()}
	if entries := cluster.GetNode("us-relay-1").Config.Regions[0].Entries; !slices.Equal(entries, expected) {
		t.Errorf("entries = %v, expected %v", entries, expected)
	}
}

func TestStartReportsTheLogOfAFailedNode(t *testing.T) {
	t.Setenv("LIVERELAY_NODE_NAME", "inherited")
	err := newTestCluster(t, `echo "role=$1 override=$LIVERELAY_NODE_NAME."; exit 1`, Options{}).Start(t.Context())
	if err == nil || !strings.Contains(err.Error(), "role=store override=.") {
		t.Errorf("err = %v, expected the first node's output without the inherited override", err)
	}
}
