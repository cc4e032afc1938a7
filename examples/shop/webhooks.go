package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
)

// receiveWebhook applies an event only if its sequence is the highest so far, which drops both duplicates and late
// events. An effect such as an email needs a record of the webhook-id header too. Unknown shows and types get 200.
func (s *shop) receiveWebhook(writer http.ResponseWriter, request *http.Request) {
	var event struct {
		Type string
		Data struct {
			Show, Guest   string
			Sequence      int64
			GuestSequence int64 `json:"guest_sequence"`
		}
	}
	body, err := io.ReadAll(request.Body)
	if err != nil || s.cluster.webhooks.Verify(body, request.Header) != nil || json.Unmarshal(body, &event) != nil {
		http.Error(writer, "The webhook's signature or body is invalid.", http.StatusBadRequest)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	show := s.shows[event.Data.Show]
	if show == nil {
		return
	}
	switch event.Type {
	case "show.live", "show.host_reconnecting", "show.ended":
		if event.Data.Sequence > show.sequence {
			show.state, show.sequence = strings.TrimPrefix(event.Type, "show."), event.Data.Sequence
		}
	case "guest.joined", "guest.left":
		if known, ok := show.guests[event.Data.Guest]; ok && event.Data.GuestSequence > known.sequence {
			show.guests[event.Data.Guest] = guest{known.Name, event.Type == "guest.joined", event.Data.GuestSequence}
		}
	}
}
