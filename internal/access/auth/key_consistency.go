package auth

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
)

const reconcileCommand = "`liverelay keys reconcile`"

// deploymentKeys is the content of a KeyDirectory's root and region files. The root keys and the node secret are in
// each of them, so one file from a backup, or a missing one, would give the regions different keys.
type deploymentKeys struct {
	directory KeyDirectory
	root      *RootKeys
	regions   []*RegionKeys
}

func (d KeyDirectory) readKeyFiles() (*deploymentKeys, error) {
	root, err := readKeyFile[RootKeys](d.GetRootPath(), kindRoot)
	if err != nil {
		return nil, err
	}
	files := &deploymentKeys{directory: d, root: root}
	for _, path := range d.listAdditionPaths() {
		region := strings.TrimPrefix(filepath.Base(path), additionPrefix)
		root.setRegionRevision(region, max(root.RegionRevisions[region], 1))
	}
	for _, path := range d.listRegionPaths() {
		keys, err := readKeyFile[RegionKeys](path, kindRegion)
		if err != nil {
			return nil, err
		}
		if expected := d.GetRegionPath(keys.Region); path != expected {
			return nil, fmt.Errorf("%s has the keys of region %q, expected them only in %s", path, keys.Region, expected)
		}
		files.regions = append(files.regions, keys)
	}
	return files, nil
}

func (f *deploymentKeys) findRegion(name string) int {
	return slices.IndexFunc(f.regions, func(keys *RegionKeys) bool { return keys.Region == name })
}

// listMissingRegions returns the regions that the root keys name and that have no file.
func (f *deploymentKeys) listMissingRegions() []string {
	names := slices.Sorted(maps.Keys(f.root.RegionRevisions))
	return slices.DeleteFunc(names, func(name string) bool { return f.findRegion(name) >= 0 })
}

func (f *deploymentKeys) checkCompleteness() (err error) {
	for _, region := range f.listMissingRegions() {
		err = errors.Join(err, fmt.Errorf("%s is missing: copy it from a node of region %s, or run %s if that region has no nodes",
			f.directory.GetRegionPath(region), region, reconcileCommand))
	}
	return err
}

func (f *deploymentKeys) checkConsistency() error {
	const remedy = "restore the latest files, or copy each region's file from its nodes and run " + reconcileCommand
	for _, keys := range f.regions {
		path, rootPath := f.directory.GetRegionPath(keys.Region), f.directory.GetRootPath()
		if expected := f.root.RegionRevisions[keys.Region]; keys.Revision < expected {
			return fmt.Errorf("%s has revision %d, but %s has issued revision %d: %s", path, keys.Revision, rootPath, expected, remedy)
		}
		if !f.root.matchesRegion(keys) {
			return fmt.Errorf("%s and %s are from different rotation phases or deployments: %s", rootPath, path, remedy)
		}
	}
	return nil
}

func (r *RootKeys) matchesRegion(keys *RegionKeys) bool {
	return reflect.DeepEqual(r.NodeSecret, keys.NodeSecret) &&
		slices.EqualFunc(r.listCertificates(), keys.RootCertificates, bytes.Equal)
}

// selectRegions returns the regions of scope, or an error if a file of scope is missing.
func (f *deploymentKeys) selectRegions(scope RotationScope) ([]*RegionKeys, error) {
	if scope.Region != "" {
		if index := f.findRegion(scope.Region); index >= 0 {
			return f.regions[index : index+1], nil
		}
		return nil, fmt.Errorf("%s is missing", f.directory.GetRegionPath(scope.Region))
	}
	err := f.checkCompleteness()
	if err == nil && len(f.regions) == 0 {
		err = fmt.Errorf("%s has no region key file, expected that of every region", f.directory)
	}
	return f.regions, err
}

func (r *RootKeys) setRegionRevision(region string, revision int) {
	if r.RegionRevisions == nil {
		r.RegionRevisions = map[string]int{}
	}
	r.RegionRevisions[region] = revision
}

func (f *deploymentKeys) writeRootKeys() error {
	for _, keys := range f.regions {
		f.root.setRegionRevision(keys.Region, keys.Revision)
	}
	if err := writeKeyFile(f.directory.GetRootPath(), f.root); err != nil {
		return err
	}
	for _, path := range f.directory.listAdditionPaths() {
		// An error must not end a phase before its region files. The next write tries again.
		_ = os.Remove(path)
	}
	return nil
}

// Reconciliation is the result of ReconcileKeys.
type Reconciliation struct {
	Regions, RemovedRegions []string
	// UpdatedPaths are the files of the regions that were one phase behind.
	UpdatedPaths []string
}

// ReconcileKeys gives the root file the node secret, the rotation phase and the list of regions that the region files
// have, and applies that phase to the regions that it has not reached. It changes no file if the region files are
// further apart, or need a root key that it lacks.
func (d KeyDirectory) ReconcileKeys() (result Reconciliation, err error) {
	files, err := d.readKeyFiles()
	if err != nil {
		return result, err
	}
	var latest *RegionKeys
	for _, keys := range files.regions {
		if latest == nil || findPhaseBetween(latest.NodeSecret, keys.NodeSecret) != "" {
			latest = keys
		}
	}
	if latest != nil && !files.root.adoptRegionKeys(latest) {
		return result, fmt.Errorf("%s lacks a root key of %s: restore a backup that is later than the stage phase with --root",
			d.GetRootPath(), d.GetRegionPath(latest.Region))
	}
	var updated []*RegionKeys
	for _, keys := range files.regions {
		path := d.GetRegionPath(keys.Region)
		if phase := findPhaseBetween(keys.NodeSecret, latest.NodeSecret); phase != "" {
			keys.Revision++ // Some nodes may have a lost file of this phase, whose revision must not be taken for this one's.
			if err := keys.applyPhase(phase, RotationScope{}, files.root); err != nil {
				return Reconciliation{}, fmt.Errorf("%s: %w", path, err)
			}
			updated = append(updated, keys)
		}
		if !files.root.matchesRegion(keys) {
			return Reconciliation{}, fmt.Errorf("%s and %s are several rotation phases apart, or from different deployments: "+
				"copy each region's file from its nodes", d.GetRegionPath(latest.Region), path)
		}
		result.Regions = append(result.Regions, keys.Region)
	}
	result.RemovedRegions = files.listMissingRegions()
	files.root.RegionRevisions = nil
	if err := files.writeRootKeys(); err != nil {
		return Reconciliation{}, err
	}
	for _, keys := range updated {
		path := d.GetRegionPath(keys.Region)
		if err := writeKeyFile(path, keys); err != nil {
			return Reconciliation{}, err
		}
		result.UpdatedPaths = append(result.UpdatedPaths, path)
	}
	return result, nil
}

// findPhaseBetween returns the phase that turns earlier into later, or "".
func findPhaseBetween(earlier, later rotatingKey[[]byte]) RotationPhase {
	getStagedSecret := func() ([]byte, error) { return *cmp.Or(later.Next, new([]byte)), nil }
	for _, phase := range []RotationPhase{PhaseStage, PhaseActivate, PhaseRetire} {
		if next := earlier; next.applyPhase(phase, getStagedSecret) == nil && reflect.DeepEqual(next, later) {
			return phase
		}
	}
	return ""
}

// adoptRegionKeys is the inverse of updateRegionKeys. It returns false if r lacks a private key that will sign again.
func (r *RootKeys) adoptRegionKeys(keys *RegionKeys) bool {
	knownRoots, certificates := r.Root.listAccepted(), keys.RootCertificates
	if len(certificates) == 0 {
		return false
	}
	findRoot := func(certificate []byte) *keyPair {
		for _, root := range knownRoots {
			if bytes.Equal(root.Certificate, certificate) {
				return &root
			}
		}
		return &keyPair{Certificate: certificate}
	}
	r.NodeSecret, r.Root = keys.NodeSecret, rotatingKey[keyPair]{Current: *findRoot(certificates[0])}
	if len(certificates) > 1 && keys.NodeSecret.Next != nil {
		r.Root.Next = findRoot(certificates[1])
	} else if len(certificates) > 1 {
		r.Root.Previous = findRoot(certificates[1])
	}
	return r.Root.Current.PrivateKey != nil && (r.Root.Next == nil || r.Root.Next.PrivateKey != nil)
}
