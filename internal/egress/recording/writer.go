package recording

import (
	"context"
	"crypto/rand"
	"path"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// PageWriter adds segments of one page to the storage. It has an index object of its own, so it overwrites no other
// writer's entries.
type PageWriter struct {
	ID      PageID
	catalog *Catalog
	show    string
	key     string
	entries []Entry
}

// OpenPage marks the page's generation as open, which it stays until MarkReady.
func (c *Catalog) OpenPage(ctx context.Context, show string, id PageID) (*PageWriter, error) {
	if err := c.storage.Put(ctx, getOpenKey(show, id.Generation), nil); err != nil {
		return nil, err
	}
	const writerLength = 12 // 60 random bits.
	return &PageWriter{ID: id, catalog: c, show: show, key: getPageKey(show, id, rand.Text()[:writerLength])}, nil
}

// PutSegment is safe for concurrent use. Readers find the segment after AddEntries.
func (w *PageWriter) PutSegment(ctx context.Context, entry Entry, segment []byte) error {
	return w.catalog.storage.Put(ctx, getSegmentKey(w.show, entry.Generation, entry.Name), segment)
}

// AddEntries rewrites the page. After an error it can be repeated.
func (w *PageWriter) AddEntries(ctx context.Context, added []Entry) error {
	isOfGuest := func(entry Entry) bool { return entry.Parent != "" }
	if index := slices.IndexFunc(added, isOfGuest); index >= 0 && !slices.ContainsFunc(w.entries, isOfGuest) {
		if err := w.catalog.storage.Put(ctx, getGuestKey(added[index].Parent, w.show, w.ID.Generation), nil); err != nil {
			return err
		}
	}
	entries := slices.Concat(w.entries, added)
	data, err := cbor.Marshal(entries)
	if err == nil {
		err = w.catalog.storage.Put(ctx, w.key, data)
	}
	if err == nil {
		w.entries = entries
	}
	return err
}

// ListSegmentNames returns the set of segments that any writer has added to a page.
func (c *Catalog) ListSegmentNames(ctx context.Context, show string, id PageID) (map[string]bool, error) {
	objects, err := c.storage.List(ctx, getIndexDirectory(show, id.Generation))
	if err != nil {
		return nil, err
	}
	names := map[string]bool{}
	for _, object := range objects {
		if path.Ext(object.Key) != pageExtension || parseNumber(object.Key) != id.Number {
			continue
		}
		entries, err := c.fetchPage(ctx, object.Key)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			names[entry.Name] = true
		}
	}
	return names, nil
}
