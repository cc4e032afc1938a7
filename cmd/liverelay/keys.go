package main

import (
	"fmt"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

type keysCommand struct {
	Directory auth.KeyDirectory `name:"dir" required:"" placeholder:"DIR" help:"The deployment's key directory."`

	Generate  keysGenerateCommand  `cmd:"" help:"Create the missing keys of a deployment or a new region. Replaces no file."`
	Rotate    keysRotateCommand    `cmd:"" help:"Apply one phase of a key rotation."`
	Reconcile keysReconcileCommand `cmd:"" help:"Make root.key match the region files, after a restore or a region's removal."`
}

type keysGenerateCommand struct {
	Regions []string `name:"region" required:"" placeholder:"NAME" help:"Region to create a key file for. Repeatable."`
}

func (c *keysGenerateCommand) Run(keys *keysCommand) error {
	createdPaths, err := keys.Directory.GenerateKeys(c.Regions)
	for _, path := range createdPaths {
		fmt.Println("created", path)
	}
	if err == nil && len(createdPaths) == 0 {
		fmt.Println("all key files exist already")
	}
	return err
}

type keysRotateCommand struct {
	Phase  auth.RotationPhase `arg:"" enum:"stage,activate,retire" help:"In this order: ${enum}."`
	Region string             `xor:"scope" placeholder:"NAME" help:"Rotate only this region's keys. Default: all regions, and the key that they share."`
	Root   bool               `xor:"scope" help:"Also rotate the root key. Apps need the new bootstrap document before the activate phase."`
}

func (c *keysRotateCommand) Run(keys *keysCommand) error {
	paths, err := keys.Directory.RotateKeys(c.Phase, auth.RotationScope{Region: c.Region, Root: c.Root})
	if err != nil {
		return err
	}
	if err := printCopySteps(paths); err != nil {
		return err
	}
	fmt.Printf("%s has changed. Back it up with the region files.\n", keys.Directory.GetRootPath())
	if c.Phase == auth.PhaseActivate {
		fmt.Printf("Then wait for %.0f minutes before the retire phase, or for relay.ticket_lifetime if that is longer, "+
			"so that no ticket and no host's admission depends on the old key.\n", signaling.AdmissionLifetime.Minutes())
	}
	return nil
}

func printCopySteps(regionPaths []string) error {
	for _, path := range regionPaths {
		keyring, err := auth.LoadKeyring(path)
		if err != nil {
			return err
		}
		fmt.Printf("Copy %s to every node of region %s, and wait until each reports liverelay_key_revision %d.\n",
			path, keyring.GetRegion(), keyring.GetRevision())
	}
	return nil
}

type keysReconcileCommand struct{}

func (keysReconcileCommand) Run(keys *keysCommand) error {
	result, err := keys.Directory.ReconcileKeys()
	if err != nil {
		return err
	}
	for _, region := range result.Regions {
		fmt.Println(keys.Directory.GetRootPath(), "matches", keys.Directory.GetRegionPath(region))
	}
	for _, region := range result.RemovedRegions {
		fmt.Printf("Removed region %s, which has no file. Rotations now leave it out.\n", region)
	}
	return printCopySteps(result.UpdatedPaths)
}
