package membership

import (
	"slices"
	"testing"
)

func TestDrainedSeedIsNotMissing(t *testing.T) {
	t.Parallel()
	drained, crashed := startList(t, makeOptions("drained")), startList(t, makeOptions("crashed"))
	other := startList(t, makeOptions("other", drained.GetAddress(), crashed.GetAddress()))
	waitForMember(t, other, drained)
	waitForMember(t, drained, other)
	waitForMember(t, other, crashed)
	drained.UpdateSelf(func(self *Member) { self.Draining = true })
	if err := drained.Leave(); err != nil {
		t.Fatal(err)
	}
	_ = crashed.shutDown()
	waitUntil(t, "only the crashed seed as missing", func() bool {
		return len(other.GetMembers()) == 1 && slices.Equal(other.ListMissingSeeds(), []string{crashed.GetAddress()})
	})
}
