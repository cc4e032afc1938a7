package showlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/shows/state"
)

func TestImportTakesEachEntrysLatestVersionOnce(t *testing.T) {
	const now, cueCount = 100_000_000, 2*maxPartSize + 1
	content := `liverelay shows 1
{"show":"shoes","event":{"sequence":7,"state":2,"time_ms":20,"expiry_ms":100000001,"stage":1}}
{"show":"shoes","event":{"sequence":7,"state":2,"time_ms":10,"expiry_ms":100000001,"stage":0}}
{"show":"shoes","event":{"sequence":9,"state":4,"reason":"operator","time_ms":30,"expiry_ms":100000001,"stage":2}}
{"show":"shoes","event":{"sequence":9,"state":4,"reason":"operator","time_ms":30,"expiry_ms":100000001,"stage":1}}
{"show":"shoes","event":{"sequence":1,"state":2,"time_ms":1,"expiry_ms":100000000,"stage":0}}
{"show":"shoes","cue":{"id":"free again","data":1,"post_time_ms":1,"expiry_ms":2}}
{"show":"shoes","event":{"sequence":11,"sta
`
	for index := range cueCount {
		content += fmt.Sprintf(`{"show":"shoes","cue":{"id":"%d","data":1,"post_time_ms":%d,"expiry_ms":%d}}`+"\n", index, now-1-index, now-index)
	}
	directory := t.TempDir()
	if log, err := FindLog(directory); log != nil || err != nil {
		t.Fatalf("FindLog = %v, %v, expected no log", log, err)
	}
	var whole state.ImportedShow
	addParts := func(_ context.Context, parts []state.ImportedShow) error {
		for _, part := range parts {
			whole.Cues, whole.Undelivered = append(whole.Cues, part.Cues...), append(whole.Undelivered, part.Undelivered...)
			whole.Latest = part.Latest
		}
		return nil
	}
	fail := func(context.Context, []state.ImportedShow) error { return errors.ErrUnsupported }
	// A rollback appends to the log, which the next upgrade imports again.
	for _, content := range []string{content, content + "\n"} {
		whole = state.ImportedShow{}
		if err := os.WriteFile(filepath.Join(directory, "shows.log"), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		for attempt, importShows := range []func(context.Context, []state.ImportedShow) error{fail, addParts} {
			log, err := FindLog(directory)
			if log == nil {
				t.Fatalf("attempt %d: FindLog = nil, %v, expected the log", attempt, err)
			}
			if err := log.Import(t.Context(), time.UnixMilli(now), slog.New(slog.DiscardHandler), importShows); (err != nil) != (attempt == 0) {
				t.Fatalf("attempt %d: Import = %v", attempt, err)
			}
		}
		if log, _ := FindLog(directory); log != nil {
			t.Error("the log would be imported twice")
		}
		if len(whole.Cues) != cueCount || whole.Cues[0].ID != fmt.Sprint(cueCount-1) ||
			!reflect.DeepEqual(whole.Undelivered, []state.Event{{Type: "show.live", Time: 20, Sequence: 7}}) ||
			!reflect.DeepEqual(whole.Latest, state.Event{Type: "show.ended", Time: 30, Sequence: 9, Reason: "operator"}) {
			t.Errorf("imported %+v", whole)
		}
	}
}
