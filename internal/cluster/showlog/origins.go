package showlog

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// originsName is the file beside a store's log that has the latest publisher of each show.
const originsName = "origins.v1.json.gz"

// originsFile has the members that the log lacks.
type originsFile struct {
	SaveTime time.Time `json:"time"`
	Records  []struct {
		Show     string        `json:"show"`
		HasEnded bool          `json:"ended"`
		Lifetime time.Duration `json:"lifetime_ns"`
		Host     struct {
			ReplacedTokens []succession.TokenDigest `json:"replaced_tokens"`
			Primary        struct {
				ID    succession.PublisherID `json:"leader"`
				Token succession.TokenDigest `json:"token"`
			} `json:"order"`
		} `json:"host"`
	} `json:"records"`
}

// readReplacements returns the replaced tokens of the shows that were on air when the store stopped.
func readReplacements(directory string) (parts []state.ImportedShow, _ error) {
	file, err := os.Open(filepath.Join(directory, originsName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(reader) // The checksum follows the JSON value.
	var origins originsFile
	if err := errors.Join(err, json.Unmarshal(content, &origins)); err != nil {
		return nil, err
	}
	for _, record := range origins.Records {
		primary := record.Host.Primary
		tokens := slices.DeleteFunc(record.Host.ReplacedTokens, func(token succession.TokenDigest) bool { return token == primary.Token })
		if len(tokens) > 0 && primary.ID != 0 && !record.HasEnded && record.Lifetime > 0 {
			replacement := state.Replacement{Tokens: tokens, Successor: primary.ID, ExitTime: origins.SaveTime.UnixMicro()}
			parts = append(parts, state.ImportedShow{Show: record.Show, Replacement: &replacement})
		}
	}
	return parts, nil
}
