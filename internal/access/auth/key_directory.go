package auth

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/liverelay/liverelay/internal/support/fileio"
)

const additionPrefix = "added-region-"

// KeyDirectory is the path of the directory in which an operator keeps a deployment's keys.
type KeyDirectory string

// GetRootPath returns the path of the root keys.
func (d KeyDirectory) GetRootPath() string { return filepath.Join(string(d), "root.key") }

// GetRegionPath returns the path of a region's key file.
func (d KeyDirectory) GetRegionPath(region string) string {
	return filepath.Join(string(d), "region-"+region+".key")
}

// getAdditionPath returns the path of the empty file that stands for a region until the root keys list it.
func (d KeyDirectory) getAdditionPath(region string) string {
	return filepath.Join(string(d), additionPrefix+region)
}

// GetTokenKeyPath returns the path of the private key that signs session tokens.
func (d KeyDirectory) GetTokenKeyPath() string { return filepath.Join(string(d), "token.key") }

// GetTokenPublicKeyPath returns the path of the public key that verifies session tokens.
func (d KeyDirectory) GetTokenPublicKeyPath() string { return filepath.Join(string(d), "token.pub") }

// GetAdminTokenPath returns the path of the admin API's bearer token.
func (d KeyDirectory) GetAdminTokenPath() string { return filepath.Join(string(d), "admin.token") }

// GenerateKeys creates the missing key files and returns their paths. It replaces no file.
func (d KeyDirectory) GenerateKeys(regions []string) (createdPaths []string, err error) {
	for _, region := range regions {
		if err := ValidateRegionName(region); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	if createdPaths, err = d.createRegions(regions); err != nil {
		return createdPaths, err
	}
	for _, file := range []struct {
		paths  []string // The first file is created only if none of them exists.
		create func(path string) error
	}{
		{[]string{d.GetTokenKeyPath(), d.GetTokenPublicKeyPath()}, createTokenKey},
		{[]string{d.GetTokenPublicKeyPath()}, d.createTokenPublicKey},
		{[]string{d.GetAdminTokenPath()}, func(path string) error {
			return fileio.WriteAtomically(path, []byte(rand.Text()+"\n"), 0o600)
		}},
	} {
		if !areAllMissing(file.paths...) {
			continue
		}
		if err := file.create(file.paths[0]); err != nil {
			return createdPaths, err
		}
		createdPaths = append(createdPaths, file.paths[0])
	}
	return createdPaths, nil
}

func areAllMissing(paths ...string) bool {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return false
		}
	}
	return true
}

// createRegions creates the missing files of regions, and the root keys of a new deployment.
func (d KeyDirectory) createRegions(regions []string) (createdPaths []string, err error) {
	isNewDeployment := areAllMissing(d.GetRootPath())
	if isNewDeployment {
		if err := d.createRootKeys(d.GetRootPath()); err != nil {
			return nil, err
		}
		createdPaths = append(createdPaths, d.GetRootPath())
	}
	for _, region := range regions {
		if path := d.GetRegionPath(region); areAllMissing(path) {
			if err := d.createRegionKeys(path, region); err != nil {
				return createdPaths, err
			}
			createdPaths = append(createdPaths, path)
		}
	}
	if isNewDeployment {
		_, err = d.ReconcileKeys()
	}
	return createdPaths, err
}

func (d KeyDirectory) createRootKeys(path string) error {
	if regionPaths := d.listRegionPaths(); len(regionPaths) > 0 {
		return fmt.Errorf("%s exists but %s does not: restore the root keys that issued it", regionPaths[0], path)
	}
	root, err := GenerateRootKeys()
	if err != nil {
		return err
	}
	return writeKeyFile(path, root)
}

func createTokenKey(path string) error {
	signer, err := GenerateTokenSigner()
	if err != nil {
		return err
	}
	return signer.writePrivateKey(path)
}

func (d KeyDirectory) createTokenPublicKey(path string) error {
	signer, err := LoadTokenSigner(d.GetTokenKeyPath())
	if err != nil {
		return err
	}
	return signer.writePublicKey(path)
}

func (d KeyDirectory) createRegionKeys(path, region string) error {
	files, err := d.readKeyFiles()
	if err != nil {
		return err
	}
	if err := errors.Join(files.checkCompleteness(), files.checkConsistency()); err != nil {
		return err
	}
	keys, err := files.root.IssueRegionKeys(region)
	if err != nil {
		return err
	}
	if err := writeKeyFile(path, keys); err != nil {
		return err
	}
	return fileio.WriteAtomically(d.getAdditionPath(region), nil, 0o600)
}

func (d KeyDirectory) listRegionPaths() []string { return d.listPaths(d.GetRegionPath("*")) }

func (d KeyDirectory) listAdditionPaths() []string { return d.listPaths(d.getAdditionPath("*")) }

func (d KeyDirectory) listPaths(pattern string) []string {
	// The patterns are constant, and fs.Glob fails only on a malformed pattern.
	paths, _ := fs.Glob(os.DirFS(string(d)), filepath.Base(pattern))
	for index, name := range paths {
		paths[index] = filepath.Join(string(d), name)
	}
	return paths
}

// RotationScope selects the keys to rotate. The zero value selects every region's secret and
// certificate, and the node secret that the regions share.
type RotationScope struct {
	Region string // Only this region's secret and certificate.
	Root   bool   // Also the root key. Excludes Region.
}

// RotateKeys applies one phase and returns the region key files to distribute. All phases of one rotation take the
// same scope. If the phase is out of order for any key, or a file is missing or out of date, no file changes.
func (d KeyDirectory) RotateKeys(phase RotationPhase, scope RotationScope) (regionPaths []string, err error) {
	if scope.Root && scope.Region != "" {
		return nil, errors.New("a root key rotation applies to all regions and takes no region name")
	}
	files, err := d.readKeyFiles()
	if err != nil {
		return nil, err
	}
	regions, err := files.selectRegions(scope)
	if err := errors.Join(err, files.checkConsistency()); err != nil {
		return nil, err
	}
	if err := files.root.applyPhase(phase, scope); err != nil {
		return nil, fmt.Errorf("%s: %w", d.GetRootPath(), err)
	}
	for _, keys := range regions {
		path := d.GetRegionPath(keys.Region)
		if err := keys.applyPhase(phase, scope, files.root); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		regionPaths = append(regionPaths, path)
	}
	// The root keys come first, so that no region's file depends on a root key that an interruption has lost.
	if err := files.writeRootKeys(); err != nil {
		return nil, err
	}
	for index, path := range regionPaths {
		if err := writeKeyFile(path, regions[index]); err != nil {
			return nil, err
		}
	}
	return regionPaths, nil
}

// minAdminTokenLength rejects placeholder values; generated tokens have 26 characters.
const minAdminTokenLength = 16

// LoadAdminToken reads the admin API's bearer token.
func LoadAdminToken(path string) (string, error) {
	text, err := fileio.ReadText(path)
	if err != nil {
		return "", err
	}
	fields := bytes.Fields(text)
	if len(fields) != 1 || len(fields[0]) < minAdminTokenLength {
		return "", fmt.Errorf("%s must contain one token of at least %d characters without spaces", path, minAdminTokenLength)
	}
	return string(fields[0]), nil
}
