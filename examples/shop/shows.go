package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"log"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	presentationDelayMS = 400
	publisherLifetime   = 4 * time.Hour
	maxFeedLength       = 50
)

type show struct {
	id, title string // id is the show's name in liverelay. A new one for each show keeps its tokens from opening others.
	seller    user
	// afterEnd exists once the seller has ended the show, and is closed when new tokens escape that end's revocation.
	afterEnd chan struct{}
	state    string // From the webhook with the highest sequence.
	sequence int64
	guests   map[string]guest // By the guest's show name.
	lots     []lot
	posts    []post // Unanswered, oldest first.
}

type guest struct {
	Name     string `json:"name"`
	IsOnAir  bool   `json:"is_on_air"`
	sequence int64
}

// startShow returns the seller's unfinished show if there is one, so that a reloaded page continues it.
func (s *shop) startShow(c *call) (any, error) {
	if err := checkText("title", c.input.Title, 32); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := &show{id: rand.Text(), seller: c.user, state: "not_started", guests: map[string]guest{}}
	for _, other := range s.shows {
		if other.seller.Subject == c.user.Subject && other.afterEnd == nil {
			current = other
		}
	}
	current.title, s.shows[current.id] = c.input.Title, current
	token, err := s.cluster.signToken(publisherLifetime, jwt.MapClaims{
		"show": current.id, "role": "publisher", "sub": c.user.Subject,
		"presentation_delay_ms": presentationDelayMS, "record": s.cluster.EgressURL != "",
	})
	return map[string]string{"id": current.id, "gateway": s.cluster.GatewayURL, "token": token}, err
}

// listShows returns the feed: live shows first, and the latest first among those.
func (s *shop) listShows(c *call) (any, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shows := slices.DeleteFunc(slices.Collect(maps.Values(s.shows)), func(show *show) bool { return show.state == "not_started" })
	ranks := map[string]int{"live": 0, "host_reconnecting": 1, "ended": 2}
	slices.SortFunc(shows, func(a, b *show) int {
		return cmp.Or(ranks[a.state]-ranks[b.state], cmp.Compare(b.sequence, a.sequence))
	})
	ids := []string{}
	for _, show := range shows[:min(len(shows), maxFeedLength)] {
		ids = append(ids, show.id)
	}
	return ids, nil
}

// getShow is where a shop would refuse a user who may not watch.
func (s *shop) getShow(c *call) (any, error) {
	token, err := s.cluster.signViewerToken(c.show.id, c.user)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view := map[string]any{
		"title": c.show.title, "seller": c.show.seller.Name, "state": c.show.state, "lots": append([]lot{}, c.show.lots...),
		"gateway": s.cluster.GatewayURL, "token": token,
	}
	if s.cluster.EgressURL != "" && c.show.state == "live" {
		view["thumbnail"] = s.cluster.EgressURL + "/v1/shows/" + c.show.id + "/thumbnail.jpg?width=480&token=" + token
	}
	if c.user.Subject == c.show.seller.Subject {
		view["guests"] = maps.Clone(c.show.guests)
	}
	return view, err
}

// endShow closes an open lot first, so that viewers see its result.
func (s *shop) endShow(c *call) (any, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lot := c.show.findOpenLot(); lot != nil {
		s.closeLot(c.show, lot)
	}
	afterEnd := make(chan struct{})
	c.show.afterEnd = afterEnd
	s.enqueuePost(c.show, post{path: "/end", body: map[string]string{"reason": "The seller has ended the show."}, onAnswer: func() {
		time.AfterFunc(time.Second, func() { close(afterEnd) }) // The claim iat has whole seconds.
	}})
	return nil, nil
}

// inviteGuest returns a link to the gateway's publish page. Its token is in the fragment, which no server logs.
func (s *shop) inviteGuest(c *call) (any, error) {
	if err := checkText("name", c.input.Name, 16); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.show.afterEnd != nil {
		return nil, refuse(http.StatusConflict, "The show has ended.")
	}
	name := c.show.id + "." + rand.Text()
	c.show.guests[name] = guest{Name: c.input.Name}
	token, err := s.cluster.signToken(publisherLifetime, jwt.MapClaims{"show": name, "role": "publisher", "sub": c.input.Name, "parent": c.show.id})
	return s.cluster.GatewayURL + "/publish/#show=" + name + "&token=" + token, err
}

// removeGuest also withdraws an invitation that is still unused.
func (s *shop) removeGuest(c *call) (any, error) {
	name := c.PathValue("guest")
	s.mutex.Lock()
	_, isInvited := c.show.guests[name]
	s.mutex.Unlock()
	if !isInvited {
		return nil, refuse(http.StatusNotFound, "The show has no such guest.")
	}
	if err := s.cluster.callAdmin(c.Context(), http.MethodDelete, c.show.id+"/guests/"+name, nil); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(c.show.guests, name)
	return nil, nil
}

// post is a request to a show's path in the admin API.
type post struct {
	path     string
	body     any
	isBid    bool
	onAnswer func() // Optional.
}

// enqueuePost sends a show's posts one at a time, because of two cues with one key the later to arrive counts. A bid
// replaces an unsent one, so a burst delays no cue by more than one request. The caller holds the mutex.
func (s *shop) enqueuePost(show *show, next post) {
	if last := len(show.posts) - 1; last > 0 && next.isBid && show.posts[last].isBid {
		show.posts[last] = next
	} else if show.posts = append(show.posts, next); len(show.posts) == 1 {
		go s.sendPosts(show)
	}
}

func (s *shop) sendPosts(show *show) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(show.posts) > 0; show.posts = show.posts[1:] {
		next := show.posts[0]
		s.mutex.Unlock()
		if err := s.cluster.callAdmin(context.Background(), http.MethodPost, show.id+next.path, next.body); err != nil {
			log.Print(err)
		}
		if next.onAnswer != nil {
			next.onAnswer()
		}
		s.mutex.Lock()
	}
}
