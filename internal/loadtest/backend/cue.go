package backend

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

const (
	cueKey      = "lot"
	cueIDPrefix = "cue-"
	cueDataSize = 150
)

// BuildCue returns the cue with index of show. Its data is a JSON string, which has only one encoding.
func BuildCue(show string, index int) (id string, data json.RawMessage) {
	id = cueIDPrefix + strconv.Itoa(index)
	return id, fmt.Appendf(nil, `"%-*s"`, cueDataSize-len(`""`), id+" of "+show)
}

// VerifyCue returns the index of a cue that a viewer of show has fired, or -1 for an unknown ID, and whether it differs
// from the post.
func VerifyCue(show, id string, data []byte) (index int, isAltered bool) {
	index, err := strconv.Atoi(strings.TrimPrefix(id, cueIDPrefix))
	if err != nil || index < 0 {
		return -1, true
	}
	_, expected := BuildCue(show, index)
	return index, !bytes.Equal(data, expected)
}
