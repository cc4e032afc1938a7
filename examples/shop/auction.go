// The backend alone decides an auction. Cues only show its decisions, in step with the picture.

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"
)

const (
	// softClose is the least time that remains after a bid, so that a viewer who trails the others can answer it.
	softClose = 5 * time.Second
	maxPrice  = 1_000_000
)

// lot is also the data of each cue, so that any one cue gives a joiner the whole state.
type lot struct {
	Number   int    `json:"number"` // From 1.
	Title    string `json:"title"`
	State    string `json:"state"` // "open", and then "sold" or "unsold".
	Price    int    `json:"price"` // The highest bid, or the starting price.
	MinBid   int    `json:"min_bid"`
	Bidder   string `json:"bidder"`
	BidderID string `json:"bidder_id"`
	ClosesAt int64  `json:"closes_at"` // Unix milliseconds. Pages compare it with the relays' clock.
	opensAt  int64
}

func (s *show) findOpenLot() *lot {
	if last := len(s.lots) - 1; last >= 0 && s.lots[last].State == "open" {
		return &s.lots[last]
	}
	return nil
}

func (s *shop) openLot(c *call) (any, error) {
	if err := checkText("title", c.input.Title, 32); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case c.input.Price < 1 || c.input.Price > maxPrice || c.input.Seconds < 10 || c.input.Seconds > 300:
		return nil, refuse(http.StatusBadRequest, "The price must be 1 to %d, and the duration 10 to 300 seconds.", maxPrice)
	case c.show.afterEnd != nil || c.show.state != "live":
		return nil, refuse(http.StatusConflict, "The show is not live.")
	case c.show.findOpenLot() != nil:
		return nil, refuse(http.StatusConflict, "Another lot is still open.")
	}
	opened := lot{
		Number: len(c.show.lots) + 1, Title: c.input.Title, State: "open", Price: c.input.Price, MinBid: c.input.Price,
		opensAt: time.Now().UnixMilli(), ClosesAt: time.Now().Add(time.Duration(c.input.Seconds) * time.Second).UnixMilli(),
	}
	c.show.lots = append(c.show.lots, opened)
	s.postCue(c.show, opened, "open")
	s.closeLotWhenDue(c.show, opened.Number)
	return opened, nil
}

func (s *shop) placeBid(c *call) (any, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lot, price, now := c.show.findOpenLot(), c.input.Price, time.Now()
	switch {
	case c.user.Subject == c.show.seller.Subject:
		return nil, refuse(http.StatusForbidden, "A seller cannot bid in their own show.")
	case lot == nil || strconv.Itoa(lot.Number) != c.PathValue("lot") || now.UnixMilli() >= lot.ClosesAt:
		return nil, refuse(http.StatusConflict, "Bidding on this lot is closed.")
	case lot.BidderID == c.user.Subject:
		return nil, refuse(http.StatusConflict, "Your bid of $%d is already the highest.", lot.Price)
	case price < lot.MinBid || price > maxPrice:
		return nil, refuse(http.StatusConflict, "The bid must be $%d to $%d.", lot.MinBid, maxPrice)
	}
	lot.Price, lot.MinBid, lot.Bidder, lot.BidderID = price, price+1, c.user.Name, c.user.Subject
	lot.ClosesAt = max(lot.ClosesAt, now.Add(softClose).UnixMilli())
	s.postCue(c.show, *lot, "bid-"+strconv.Itoa(price))
	return *lot, nil
}

// closeLotWhenDue waits again after each extension. Like closeLot and postCue, it needs the mutex.
func (s *shop) closeLotWhenDue(show *show, number int) {
	lot := &show.lots[number-1]
	if remaining := time.Until(time.UnixMilli(lot.ClosesAt)); remaining > 0 {
		time.AfterFunc(remaining, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.closeLotWhenDue(show, number)
		})
	} else if lot.State == "open" {
		s.closeLot(show, lot)
	}
}

// closeLot is where a shop would charge the winner.
func (s *shop) closeLot(show *show, lot *lot) {
	lot.State, lot.ClosesAt = "sold", min(lot.ClosesAt, time.Now().UnixMilli())
	if lot.BidderID == "" {
		lot.State = "unsold"
	}
	if lot.State == "sold" { // After a cue without a key, the recorder uploads the clip's end early.
		s.enqueuePost(show, post{path: "/cues", body: map[string]any{"id": fmt.Sprintf("lot-%d-sold", lot.Number), "data": *lot, "ttl_seconds": 60}})
	}
	s.postCue(show, *lot, "closed")
}

// postCue replaces the previous state, so any number of bids takes the room of one cue.
func (s *shop) postCue(show *show, lot lot, event string) {
	cue := map[string]any{"id": fmt.Sprintf("lot-%d-%s", lot.Number, event), "key": "lot", "data": lot}
	s.enqueuePost(show, post{path: "/cues", body: cue, isBid: lot.State == "open" && lot.BidderID != ""})
}

// getClip returns the URL of an MP4 file of the lot. Its bounds are times, because the recording lacks a cue that was
// replaced before the seller's next frame, or that no frame has followed.
func (s *shop) getClip(c *call) (any, error) {
	s.mutex.Lock()
	lots, afterEnd := slices.Clone(c.show.lots), c.show.afterEnd
	s.mutex.Unlock()
	index := slices.IndexFunc(lots, func(lot lot) bool { return strconv.Itoa(lot.Number) == c.PathValue("lot") && lot.State == "sold" })
	if index < 0 {
		return nil, refuse(http.StatusNotFound, "The show has not sold such a lot.")
	} else if s.cluster.EgressURL == "" {
		return nil, refuse(http.StatusNotImplemented, "%s", noEgressMessage)
	}
	if afterEnd != nil {
		<-afterEnd // The end revokes all earlier tokens, for recordings too.
	}
	token, err := s.cluster.signViewerToken(c.show.id, c.user)
	if err != nil {
		return nil, err
	}
	url := s.cluster.EgressURL + "/v1/shows/" + c.show.id + "/recordings"
	answer, err := s.cluster.sendRequest(c.Context(), http.MethodGet, url, token, nil)
	if err != nil {
		return nil, err
	}
	var list struct {
		Recordings []struct {
			ID        string    `json:"id"`
			StartTime time.Time `json:"start_time"`
		}
	}
	if err := json.Unmarshal(answer, &list); err != nil {
		return nil, err
	}
	for _, recording := range slices.Backward(list.Recordings) { // A seller who is away for a minute starts another.
		if recording.StartTime.UnixMilli() < lots[index].ClosesAt {
			return fmt.Sprintf("%s/%s/clip.mp4?start=%s&end=%s&token=%s", url, recording.ID, formatTime(lots[index].opensAt), formatTime(lots[index].ClosesAt), token), nil
		}
	}
	return nil, refuse(http.StatusNotFound, "The lot has no recording yet.")
}

func formatTime(unixMilliseconds int64) string {
	return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339Nano)
}
