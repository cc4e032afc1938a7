package replicated

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestPagesCoverALogThatGrowsDuringTheCopy(t *testing.T) {
	for seed := range uint64(200) {
		random, list := rand.New(rand.NewPCG(seed, 0)), openList(t, Options{})
		addEntries := func(limit int) {
			for range random.IntN(limit) {
				requireNoError(t, list.AddEntries([]testEntry{{fmt.Sprint(list.GetEntryCount())}}))
			}
		}
		addEntries(60)
		copied := map[testEntry]int{}
		for response := (page[testEntry]{}); !response.IsLast; {
			addEntries(6)
			request := pollRequest{cursor: response.Next, Digest: 1, MaxEntryCount: uint16(1 + random.IntN(8))}
			if response, _ = list.readPage(request); len(response.Entries) > int(request.MaxEntryCount) {
				t.Fatalf("seed %d: page = %v, expected at most %d entries", seed, response.Entries, request.MaxEntryCount)
			}
			for _, entry := range response.Entries {
				if copied[entry]++; copied[entry] > 1 {
					t.Fatalf("seed %d: %v was sent twice", seed, entry)
				}
			}
		}
		if len(copied) != list.GetEntryCount() {
			t.Fatalf("seed %d: %d entries were sent, expected %d", seed, len(copied), list.GetEntryCount())
		}
	}
}

func TestCopiesOfAnEntryInOneBatchCountOnce(t *testing.T) {
	list := openList(t, Options{})
	requireNoError(t, list.AddEntries([]testEntry{{"token"}, {"token"}}))
	if count := list.GetEntryCount(); count != 1 {
		t.Errorf("entry count = %d, expected 1", count)
	}
}

func TestPageCountsTheWeightOfItsEntries(t *testing.T) {
	schema := Schema[testEntry]{Name: "test", WeighEntry: func(entry testEntry) int { return len(entry.TokenID) }}
	log, err := Open(schema, Options{Logger: quietLogger})
	requireNoError(t, err)
	requireNoError(t, log.AddEntries([]testEntry{{"a"}, {"heavier than a page"}, {"b"}, {"c"}}))
	for start, expectedCounts := range map[cursor][]int{{}: {3, 1}, {Instance: log.instance}: {2, 2}} {
		for _, expected := range expectedCounts {
			response, _ := log.readPage(pollRequest{cursor: start, Digest: 1, MaxEntryCount: 4})
			if start = response.Next; len(response.Entries) != expected {
				t.Errorf("page = %v, expected %d entries", response.Entries, expected)
			}
		}
	}
}
