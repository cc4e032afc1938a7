package showlog

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// releasedOrigins begins with a record that 0.3.1 has written.
const releasedOrigins = `{"time":"2027-01-10T21:29:09.869Z","records":[
{"show":"shoes","generation":1799616547109,"position_limit":1799616549109,"origin":{"region":"eu","relay":15022462178353251411},
 "origin_name":"eu1-relay","media_address":"127.0.1.2:7800","backbone_address":"127.0.1.2:7800","link":1,"offer_time_us":1799616547095314,
 "host":{"token":11605993796634206754,"token_iat":1799616547,"offer_lead_ns":14463818,"replaced_tokens":[14145855999428800582,14664725590611940044],
 "order":{"source":1799616547095314,"leader":1799616547095314,"token":11605993796634206754,"rank":1799616547095314}},"lifetime_ns":13240101150,"age_ns":2759898850},
{"show":"ended","ended":true,"host":{"replaced_tokens":[1],"order":{"leader":5,"token":2}},"lifetime_ns":1},
{"show":"expired","host":{"replaced_tokens":[1],"order":{"leader":5,"token":2}},"lifetime_ns":0},
{"show":"returned","host":{"replaced_tokens":[2],"order":{"leader":5,"token":2}},"lifetime_ns":1},
{"show":"unknown","lifetime_ns":1}]}`

func TestImportTakesTheReplacedTokensOfAnIntactFile(t *testing.T) {
	var intact bytes.Buffer
	writer := gzip.NewWriter(&intact)
	_, err := writer.Write([]byte(releasedOrigins))
	if err := errors.Join(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	for size, expected := range map[int][]state.ImportedShow{0: nil, intact.Len() - 1: nil, intact.Len(): {{Show: "shoes", Replacement: &state.Replacement{
		Tokens: []succession.TokenDigest{14145855999428800582, 14664725590611940044}, Successor: 1799616547095314, ExitTime: 1799616549869000,
	}}}} {
		directory := t.TempDir()
		for name, content := range map[string][]byte{"shows.log": []byte("liverelay shows 1\n"), originsName: intact.Bytes()[:size]} {
			if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		log, err := FindLog(directory)
		if err != nil {
			t.Fatal(err)
		}
		var imported []state.ImportedShow
		err = log.Import(t.Context(), time.Now(), slog.New(slog.DiscardHandler), func(_ context.Context, parts []state.ImportedShow) error {
			imported = append(imported, parts...)
			return nil
		})
		if err != nil || !reflect.DeepEqual(imported, expected) {
			t.Errorf("size = %d: imported %+v with the error %v, expected %+v", size, imported, err, expected)
		}
	}
}
