package control

import (
	"testing"
	"time"
)

func TestRegionLoadDoesNotChangeTheFieldsBeforeIt(t *testing.T) {
	for _, sent := range []Response{
		{RegionSpareCapacity: 70_000},
		{RegionSpareCapacity: 70_000, IsUDPLate: true},
		{RegionViewerCount: 160_000, WallTime: time.UnixMilli(1_800_000_000_000)},
	} {
		var parsed Response
		err := parsed.Parse(sent.Encode(&Key{}))
		if err != nil || parsed.RegionSpareCapacity != sent.RegionSpareCapacity || parsed.RegionViewerCount != sent.RegionViewerCount ||
			parsed.IsUDPLate != sent.IsUDPLate || !parsed.WallTime.Equal(sent.WallTime) {
			t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, sent)
		}
	}
}
