package cascade

import (
	"context"
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
)

func TestOnlyTheLastCueOfAListCausesAConflict(t *testing.T) {
	for _, test := range []struct {
		refusedID    string
		status       int
		expectsError bool
	}{
		{"earlier", http.StatusConflict, false},
		{"earlier", http.StatusServiceUnavailable, true},
		{"posted", http.StatusConflict, true},
	} {
		manager := &Manager{options: Options{CopyCue: func(_ context.Context, _ string, copied cue.Cue) error {
			if copied.ID == test.refusedID {
				return rpc.NewError(test.status, "refused")
			}
			return nil
		}}}
		err := manager.copyCues(t.Context(), origin.CueList{Cues: []cue.Cue{{ID: "earlier"}, {ID: "posted"}}})
		if (err != nil) != test.expectsError {
			t.Errorf("%+v: err = %v", test, err)
		}
	}
}
