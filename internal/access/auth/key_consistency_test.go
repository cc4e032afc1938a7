package auth

import (
	"crypto/x509"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var allPhases = []RotationPhase{PhaseStage, PhaseActivate, PhaseRetire}

func applyPhases(directory KeyDirectory, scope RotationScope, phases ...RotationPhase) {
	for _, phase := range phases {
		must(directory.RotateKeys(phase, scope))
	}
}

func readDirectory(directory KeyDirectory) map[string]string {
	files := map[string]string{}
	for _, entry := range must(os.ReadDir(string(directory))) {
		path := filepath.Join(string(directory), entry.Name())
		files[path] = string(must(os.ReadFile(path)))
	}
	return files
}

// backUpFile returns a function that restores the present content of path.
func backUpFile(path string) (restore func()) {
	content := must(os.ReadFile(path))
	return func() { must(0, os.WriteFile(path, content, 0o600)) }
}

// removeRegionList gives root.key the form in which earlier releases write it.
func removeRegionList(directory KeyDirectory) {
	root := must(readKeyFile[RootKeys](directory.GetRootPath(), kindRoot))
	root.RegionRevisions = nil
	must(0, writeKeyFile(directory.GetRootPath(), root))
}

// checkRefusals requires that each of scopes, and the addition of region, fails without a change.
func checkRefusals(t *testing.T, directory KeyDirectory, expected, region string, scopes ...RotationScope) {
	t.Helper()
	before := readDirectory(directory)
	check := func(_ []string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) || !maps.Equal(before, readDirectory(directory)) {
			t.Fatalf("err = %v, expected %q and no changed file", err, expected)
		}
	}
	for _, scope := range scopes {
		for _, phase := range allPhases {
			check(directory.RotateKeys(phase, scope))
		}
	}
	if region != "" {
		check(directory.GenerateKeys([]string{region}))
	}
}

// checkRotation applies phases, and requires that the nodes of the previous phase accept each.
func checkRotation(t *testing.T, directory KeyDirectory, scope RotationScope, phases ...RotationPhase) {
	t.Helper()
	for _, phase := range phases {
		eu, us := loadRegion(directory, "eu"), loadRegion(directory, "us")
		applyPhases(directory, scope, phase)
		current := loadRegion(directory, "us")
		checkAccepted(t, string(phase), current, us, allCredentials)
		checkAccepted(t, string(phase), us, current, allCredentials)
		checkAccepted(t, string(phase), current, eu, "certificate message")
		checkAccepted(t, string(phase), eu, current, "certificate message")
	}
}

func reconcileKeys(t *testing.T, directory KeyDirectory) (removedRegions []string) {
	t.Helper()
	result, err := directory.ReconcileKeys()
	if err != nil {
		t.Fatal(err)
	}
	return result.RemovedRegions
}

// The backup is older than the region files after a restore, and newer after an interrupted phase.
func TestRootFileOfAnotherPhaseIsRefusedUntilReconciled(t *testing.T) {
	for _, scope := range []RotationScope{{}, {Root: true}} {
		for rootPhaseCount := range 4 {
			for regionPhaseCount := range 4 {
				if rootPhaseCount == regionPhaseCount {
					continue
				}
				directory := generateKeyDirectory(t)
				var restoreRoot, restoreEU, restoreUS []func()
				for index := range 4 {
					restoreRoot = append(restoreRoot, backUpFile(directory.GetRootPath()))
					restoreEU = append(restoreEU, backUpFile(directory.GetRegionPath("eu")))
					restoreUS = append(restoreUS, backUpFile(directory.GetRegionPath("us")))
					applyPhases(directory, scope, allPhases[index%3])
				}
				restoreRoot[rootPhaseCount]()
				restoreEU[regionPhaseCount]()
				restoreUS[regionPhaseCount]()
				checkRefusals(t, directory, "keys reconcile", "asia", RotationScope{}, RotationScope{Root: true}, RotationScope{Region: "us"})
				if scope.Root && (rootPhaseCount == 0 || rootPhaseCount == 3 && regionPhaseCount < 2) {
					before := readDirectory(directory)
					if _, err := directory.ReconcileKeys(); err == nil || !maps.Equal(before, readDirectory(directory)) {
						t.Errorf("err = %v, expected a refusal for the missing root key", err)
					}
					continue
				}
				reconcileKeys(t, directory)
				checkRotation(t, directory, scope, allPhases[regionPhaseCount:]...)
				checkRotation(t, directory, RotationScope{Region: "us"}, allPhases...)
			}
		}
	}
}

func TestRegionFileFromABackupIsRefused(t *testing.T) {
	for _, scope := range []RotationScope{{Region: "us"}, {}} {
		directory := generateKeyDirectory(t)
		restore := backUpFile(directory.GetRegionPath("us"))
		applyPhases(directory, scope, allPhases...)
		restore()
		checkRefusals(t, directory, "has issued revision 4", "asia", RotationScope{}, RotationScope{Region: "us"})
		if _, err := directory.ReconcileKeys(); (err == nil) != (scope.Region != "") {
			t.Errorf("%+v: err = %v, expected an error only if the regions' node secrets differ", scope, err)
		}
	}
}

func TestMissingRegionFileIsRefused(t *testing.T) {
	directory := generateKeyDirectory(t)
	restore := backUpFile(directory.GetRegionPath("us"))
	must(0, os.Remove(directory.GetRegionPath("us")))
	checkRefusals(t, directory, "region-us.key is missing", "us", RotationScope{}, RotationScope{Root: true}, RotationScope{Region: "us"})
	applyPhases(directory, RotationScope{Region: "eu"}, allPhases...)
	checkRefusals(t, directory, "region-us.key is missing", "asia", RotationScope{})
	restore()
	checkRotation(t, directory, RotationScope{}, allPhases...)

	must(0, os.Remove(directory.GetRegionPath("us")))
	if removed := reconcileKeys(t, directory); !slices.Equal(removed, []string{"us"}) {
		t.Errorf("removed regions = %v, expected us", removed)
	}
	applyPhases(directory, RotationScope{}, allPhases...)

	removeRegionList(directory)
	must(0, os.Remove(directory.GetRegionPath("eu")))
	checkRefusals(t, directory, "no region key file", "", RotationScope{}, RotationScope{Root: true})
}

func TestRegionIsAddedDuringARotation(t *testing.T) {
	for _, scope := range []RotationScope{{}, {Root: true}} {
		for phaseCount := range 3 {
			directory := KeyDirectory(t.TempDir())
			must(directory.GenerateKeys([]string{"eu"}))
			applyPhases(directory, scope, allPhases[:phaseCount]...)
			removeRegionList(directory)
			before := readDirectory(directory)
			must(directory.GenerateKeys([]string{"us"}))
			after := readDirectory(directory)
			delete(after, directory.getAdditionPath("us"))
			if delete(after, directory.GetRegionPath("us")); !maps.Equal(before, after) {
				t.Error("the addition of a region changed another file")
			}
			checkRotation(t, directory, scope, allPhases[phaseCount:]...)
			checkRotation(t, directory, scope, allPhases...)
		}
	}
}

func TestEachPhaseRenewsAnExpiredCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := generateKeyDirectory(t)
		keyring := loadRegion(directory, "eu")
		for _, phase := range allPhases {
			time.Sleep(certificateLifetime + time.Hour)
			previous := keyring.snapshot.Load()
			applyPhases(directory, RotationScope{Root: true}, phase)
			if _, err := keyring.Reload(directory.GetRegionPath("eu")); err != nil {
				t.Fatalf("%s: %v", phase, err)
			}
			if _, err := keyring.GetCertificate().Leaf.Verify(x509.VerifyOptions{Roots: previous.roots}); err != nil {
				t.Errorf("%s: the roots of the previous phase refuse the certificate: %v", phase, err)
			}
		}
	})
}

func TestNodeKeepsItsKeysAfterARestoreOfTheDirectory(t *testing.T) {
	directory := generateKeyDirectory(t)
	path := directory.GetRegionPath("eu")
	keyring, restoreFirst := loadRegion(directory, "eu"), backUpFile(path)
	applyPhases(directory, RotationScope{}, PhaseStage, PhaseActivate)
	restoreActivated := backUpFile(path)
	applyPhases(directory, RotationScope{}, PhaseRetire)
	must(keyring.Reload(path)) // A node may skip phases.
	restoreFirst()
	if _, err := keyring.Reload(path); err == nil || keyring.GetRevision() != 4 {
		t.Errorf("err = %v and revision = %d, expected an error and 4", err, keyring.GetRevision())
	}
	restoreActivated()
	must(keyring.Reload(path)) // It may return to the previous phase.
}

func TestGenerateKeysDerivesTheTokenPublicKey(t *testing.T) {
	directory := generateKeyDirectory(t)
	expected := readDirectory(directory)
	must(0, os.Remove(directory.GetTokenPublicKeyPath()))
	if must(directory.GenerateKeys([]string{"eu"})); !maps.Equal(expected, readDirectory(directory)) {
		t.Error("token.pub is missing or differs, or another file changed")
	}
	must(0, os.Remove(directory.GetTokenKeyPath()))
	if created := must(directory.GenerateKeys([]string{"eu"})); len(created) > 0 {
		t.Errorf("created %v, expected no new key beside token.pub", created)
	}
}

func TestReconcileCompletesAPhaseThatMissedARegion(t *testing.T) {
	for _, scope := range []RotationScope{{}, {Root: true}} {
		for index, phase := range allPhases {
			for _, region := range []string{"eu", "us"} {
				directory := generateKeyDirectory(t)
				applyPhases(directory, scope, allPhases[:index]...)
				path, running := directory.GetRegionPath(region), loadRegion(directory, region)
				restore := backUpFile(path)
				applyPhases(directory, scope, phase)
				lostRevision := loadRegion(directory, region).GetRevision()
				restore()
				reconcileKeys(t, directory)
				updated := loadRegion(directory, region)
				if updated.GetRevision() <= lostRevision {
					t.Errorf("%s: revision = %d, expected more than the lost file's %d", phase, updated.GetRevision(), lostRevision)
				}
				checkAccepted(t, string(phase), running, updated, allCredentials)
				checkAccepted(t, string(phase), updated, running, allCredentials)
				checkRotation(t, directory, scope, allPhases[index+1:]...)
				checkRotation(t, directory, scope, allPhases...)
			}
		}
	}
}

func TestFirstRotationNeedsTheFileOfAnAddedRegion(t *testing.T) {
	directory := generateKeyDirectory(t)
	before := readDirectory(directory)
	must(directory.GenerateKeys([]string{"asia"}))
	for path, content := range before {
		if readDirectory(directory)[path] != content {
			t.Errorf("the addition of a region has changed %s", path)
		}
	}
	path := directory.GetRegionPath("asia")
	restoreFile := backUpFile(path)
	must(0, os.Remove(path))
	checkRefusals(t, directory, "region-asia.key is missing", "asia", RotationScope{}, RotationScope{Root: true})
	// The rotation of another region writes root.key.
	applyPhases(directory, RotationScope{Region: "eu"}, allPhases...)
	checkRefusals(t, directory, "region-asia.key is missing", "asia", RotationScope{})
	restoreFile()
	checkRotation(t, directory, RotationScope{}, allPhases...)

	must(directory.GenerateKeys([]string{"mistyped"}))
	must(0, os.Remove(directory.GetRegionPath("mistyped")))
	if removed := reconcileKeys(t, directory); !slices.Equal(removed, []string{"mistyped"}) {
		t.Errorf("removed regions = %q, expected the one without a file", removed)
	}
	checkRotation(t, directory, RotationScope{}, allPhases...)
}
