package scenario

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func readShippedFiles(t testing.TB) map[string]string {
	t.Helper()
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("paths = %v, err = %v", paths, err)
	}
	files := map[string]string{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		files[strings.TrimSuffix(filepath.Base(path), ".toml")] = string(text)
	}
	return files
}

func parseText(t *testing.T, text string) *Scenario {
	t.Helper()
	parsed, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestShippedFilesParseWithAnyLineEnding(t *testing.T) {
	for name, text := range readShippedFiles(t) {
		parsed := parseText(t, text)
		if parsed.Name != name {
			t.Errorf("name = %q, expected %q", parsed.Name, name)
		}
		if !reflect.DeepEqual(parsed, parseText(t, "\uFEFF"+strings.ReplaceAll(text, "\n", "\r\n\r\n"))) {
			t.Errorf("%s reads differently with a BOM, CRLF and blank lines", name)
		}
	}
}

func TestErrorsNameTheField(t *testing.T) {
	text := readShippedFiles(t)["crash-herd"]
	for _, test := range []struct{ original, replacement, expected string }{
		{"seed = 3", "sede = 3", "sede"},
		{"jitter_ms = 5", "jiter_ms = 5", "jiter_ms"},
		{"per_min = 1,", "per_minute = 1,", "per_minute"},
		{"pinned_viewers = 1000", "pinned = 1000", "pinned"},
		{"schema = 1", "schema = 2", "schema = 2"},
		{"loss_pct = 0.5", "loss_pct = 101", "link[1].loss_pct = 101"},
		{"loss_pct = 0.5", "loss_pct = nan", "link[1].loss_pct = NaN"},
		{"share = 0.30", "share = 0.5", "link.share"},
		{"[25, 25]", "[30, 25]", "link[1].rtt_ms"},
		{"[25, 25]", "[1, 2, 3]", "[1, 2, 3]"},
		{`target = "pinned"`, `target = "busiest"`, "fault[1].target"},
		{"replicas = [1]", "replicas = [4]", "fault[2].replicas"},
		{`cause = "relay_kill"`, `link = "dsl"`, "pass[2].where.link"},
		{"relays = [5]", "relays = [5, 5]", "scale.cores8.relays"},
		{"gop_s = 2.0", "gop_s = 2.0, renditions = [{ kbps = 500, gop_s = 0.7 }]", "encoder[1].renditions[1].gop_s"},
		{"gop_s = 2.0", "gop_s = 2.0, presentation_delay_ms = 100", "encoder[1].presentation_delay_ms"},
		{"duration_s = 40", `duration_s = "40"`, "line 4"},
	} {
		_, err := Parse([]byte(strings.Replace(text, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: err = %v, expected it to contain %q", test.replacement, err, test.expected)
		}
	}
}

func TestShrinkChangesOnlyViewersRatesAndCapacity(t *testing.T) {
	parsed := parseText(t, readShippedFiles(t)["crash-herd"])
	expected := Scale{RegionShares: []float64{1}, Relays: []int{5}, RelayCapacity: 250, Shows: 2, InitialViewers: 300, JoinsPerS: 1.25, PinnedViewers: 250}
	for _, factor := range []float64{4, 0.25} {
		if scale, err := parsed.SelectScale("cores8", factor); err != nil || !reflect.DeepEqual(scale, expected) {
			t.Errorf("factor %v: scale = %+v, err = %v, expected %+v", factor, scale, err, expected)
		}
	}
	if _, err := parsed.SelectScale("cores9", 1); err == nil {
		t.Error("an unknown scale was accepted")
	}
}

func TestLinkParametersFollowTheFile(t *testing.T) {
	parsed := parseText(t, readShippedFiles(t)["steady"])
	edge := parsed.Links[3].DrawParameters(rand.New(rand.NewPCG(1, 1)))
	if edge.RTT != 200*time.Millisecond || edge.BufferBytes != 300000 || edge.LossPercent != 5 || edge.BlockUDP ||
		edge.Burst.PerMinute != 4 || edge.Burst.MaxDuration != 150*time.Millisecond {
		t.Errorf("parameters = %+v", edge)
	}
}

func TestRangeDrawHasTheExpectedMedian(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for bounds, expected := range map[Range]float64{{10, 1000}: 100, {0, 1000}: 500} {
		values := make([]float64, 20000)
		for index := range values {
			values[index] = bounds.Draw(random)
		}
		slices.Sort(values)
		if median := values[len(values)/2]; math.Abs(median/expected-1) > 0.05 {
			t.Errorf("range %v: median = %v, expected %v", bounds, median, expected)
		}
	}
}

func TestShowWeightsSplitTheRemainderByRank(t *testing.T) {
	weights := Audience{HeadShares: []float64{0.5}, TailZipf: 1}.GetShowWeights(3)
	for index, expected := range []float64{0.5, 0.3, 0.2} {
		if math.Abs(weights[index]-expected) > 1e-9 {
			t.Errorf("weights[%d] = %v, expected %v", index, weights[index], expected)
		}
	}
}

func TestRewindCountsBackFromTheNextSequenceNumber(t *testing.T) {
	rewind := NumberOrName{Name: "rewind_100"}
	if number := uint16(rewind.Resolve(30, nil)); number != 65466 || !rewind.IsKnown() {
		t.Errorf("sequence number = %d, expected 65466", number)
	}
	if (NumberOrName{Name: "rewind_x"}).IsKnown() {
		t.Error("rewind_x was accepted")
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range readShippedFiles(f) {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		for _, class := range parsed.Links {
			if parameters := class.DrawParameters(rand.New(rand.NewPCG(1, 1))); parameters.RTT < 0 || parameters.BufferBytes < 0 {
				t.Errorf("parameters = %+v, expected no negative value", parameters)
			}
		}
	})
}

func TestShippedFilesHaveValidScales(t *testing.T) {
	for name, text := range readShippedFiles(t) {
		parsed := parseText(t, text)
		for scaleName := range parsed.Scales {
			if _, err := parsed.SelectScale(scaleName, 1); err != nil {
				t.Errorf("%s at %s: %v", name, scaleName, err)
			}
		}
	}
}

func TestShowsEndAtTheRestartRateAndTapsSkipThem(t *testing.T) {
	parsed := parseText(t, readShippedFiles(t)["big-night"])
	const showCount, expectedCount = 20000, 20000 * 0.05 * 2.5
	endCount := 0
	for rank := 1; rank <= showCount; rank++ {
		times := parsed.DrawEndTimes(rank, NewRandom(1, uint64(rank)))
		for index, end := range times {
			isTooEarly := index > 0 && end < times[index-1]+RestartDelay
			if rank == 1 || isTooEarly || times.AllowsTap(end+RestartDelay) || !times.AllowsTap(-time.Minute) {
				t.Fatalf("show %d ends at %v", rank, times)
			}
		}
		endCount += len(times)
	}
	if math.Abs(float64(endCount)/expectedCount-1) > 0.06 {
		t.Errorf("%d ends, expected %v", endCount, expectedCount)
	}
}
