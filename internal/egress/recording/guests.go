package recording

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/egress/storage"
	"github.com/liverelay/liverelay/internal/media"
)

// A guest is recorded as a show of its own, whose entries name the parent. An empty object for each of its generations
// leads from the parent to it.

const guestRoot = layoutVersion + "/guests"

func getGuestKey(parent, guest string, generation media.Generation) string {
	return fmt.Sprintf("%s/%s/%s/%d", guestRoot, parent, guest, generation)
}

// GuestDescription names a guest's recording in its parent's.
type GuestDescription struct {
	Show        string    `json:"show"`
	RecordingID string    `json:"recording_id"`
	StartTime   time.Time `json:"start_time"`
	EndTime     time.Time `json:"end_time"`
}

// DescribeAsGuest needs no timeline.
func (r *Recording) DescribeAsGuest() GuestDescription {
	return GuestDescription{r.Show, r.GetID(), sample.ConvertToTime(r.StartTime), sample.ConvertToTime(r.EndTime)}
}

// listGuestKeys maps each show that has been recorded as a guest of parent to its keys.
func (c *Catalog) listGuestKeys(ctx context.Context, parent string) (map[string][]string, error) {
	objects, err := c.storage.List(ctx, guestRoot+"/"+parent)
	keys := map[string][]string{}
	for _, key := range storage.ListKeys(objects) {
		guest := path.Base(path.Dir(key))
		keys[guest] = append(keys[guest], key)
	}
	return keys, err
}

// ListGuestRecordings returns the recordings of the show's guests that overlap parent, in the order of their starts.
func (c *Catalog) ListGuestRecordings(ctx context.Context, parent *Recording) (guests []*Recording, _ error) {
	keysByGuest, err := c.listGuestKeys(ctx, parent.Show)
	if err != nil {
		return nil, err
	}
	for guest, keys := range keysByGuest {
		// A generation is about the Unix time of its start in milliseconds. So the guests of other days cost no request.
		if !slices.ContainsFunc(keys, func(key string) bool {
			startTime := parseNumber(key) * sample.Millisecond
			return startTime > parent.StartTime-maxGuestLead.Microseconds() && startTime < parent.EndTime+maxGuestLead.Microseconds()
		}) {
			continue
		}
		recordings, err := c.ListRecordings(ctx, guest)
		if err != nil {
			return nil, err
		}
		for _, candidate := range recordings {
			if candidate.Parent == parent.Show && candidate.StartTime < parent.EndTime && candidate.EndTime > parent.StartTime {
				guests = append(guests, candidate)
			}
		}
	}
	slices.SortFunc(guests, func(a, b *Recording) int {
		return cmp.Or(cmp.Compare(a.StartTime, b.StartTime), cmp.Compare(a.Show, b.Show))
	})
	return guests, nil
}

// maxGuestLead is how long before a parent's recording a guest's connection may have started, and the error of its clock.
const maxGuestLead = 7 * 24 * time.Hour

// sweepGuestKeys removes the keys of the generations that are gone. A writer marks its generation as open before it adds
// the key, and has its pages before that mark is removed.
func (c *Catalog) sweepGuestKeys(ctx context.Context, parent string) error {
	keysByGuest, err := c.listGuestKeys(ctx, parent)
	if err != nil {
		return err
	}
	for guest, keys := range keysByGuest {
		open, err := c.ListOpenGenerations(ctx, guest)
		if err != nil {
			return err
		}
		index, err := c.listIndex(ctx, guest)
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(key string) bool {
			generation := media.Generation(parseNumber(key))
			return len(index.pages[generation]) > 0 || slices.Contains(open[guest], generation)
		})
		if err := c.storage.Delete(ctx, keys...); err != nil {
			return err
		}
	}
	return nil
}
