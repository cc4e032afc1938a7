package origin

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

func TestRelayThatAsksLateLearnsTheShowState(t *testing.T) {
	deathTime := time.Now()
	replica := CachedRecord{Record: Record{Generation: 1}, Expiry: deathTime.Add(RecordLifetime)}
	for absence, expected := range map[time.Duration]control.ShowState{
		0:                            control.ShowStateLive,
		AbsenceTimeout - time.Second: control.ShowStateHostReconnecting,
		AbsenceTimeout:               control.ShowStateEnded,
	} {
		now := deathTime.Add(absence)
		var record CachedRecord
		record.MergeAnnouncement(now, replica.MakeAnnouncement(now))
		if state := record.ShowState(now, nil); state != expected {
			t.Errorf("state after %s = %s, expected %s", absence, state, expected)
		}
	}
}
