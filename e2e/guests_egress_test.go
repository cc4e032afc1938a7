package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/egress"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/node/config"
)

func TestEgressServesAGuestToItsParentsToken(t *testing.T) {
	t.Parallel()
	c := startEgressCluster(t, 2, nil)
	commands := sdkCluster{c.Cluster, t}
	commands.publishWithToken(egressShow, commands.signLinkedToken(egressShow, ""))
	commands.publishWithToken("ann", commands.signLinkedToken("ann", egressShow))
	c.callAdmin(http.MethodPatch, "", map[string]bool{"record": true})
	guestURL := c.ListNodes(config.RoleEgress, "")[0].GetEgressURL() + "/v1/shows/ann"
	waitForGuestBody := func(path, token string) (body []byte) {
		waitUntil(t, func() (err error) {
			body, err = fetchURL(newContext(t), guestURL+path+"?token="+token)
			return err
		})
		return body
	}
	waitForGuestBody("/thumbnail.jpg", c.viewerToken)
	playlistName := regexp.MustCompile(`\d\.m3u8`).Find(waitForGuestBody("/hls/index.m3u8", c.viewerToken))
	segmentNames := regexp.MustCompile(`segments/.*`).FindAll(waitForGuestBody("/hls/"+string(playlistName), c.viewerToken), -1)
	segmentURL := guestURL + "/hls/" + string(segmentNames[len(segmentNames)-1])
	requireResponse(t, http.StatusOK, "GET", segmentURL, "", "")

	recordingPath := c.waitForRecording(1)
	var description recording.Description
	waitUntil(t, func() error {
		if requireNoError(t, json.Unmarshal(c.waitForBody(recordingPath), &description)); len(description.Guests) != 1 || description.Guests[0].Show != "ann" {
			return fmt.Errorf("guests = %+v, expected ann", description.Guests)
		}
		return nil
	})
	guestPath := "/recordings/" + description.Guests[0].RecordingID
	waitForGuestBody(guestPath+"/clip.mp4", c.viewerToken)
	for _, token := range []string{signToken(t, c.Cluster, "other", auth.RoleViewer), commands.signLinkedToken(egressShow, "")} {
		for _, refusedPath := range []string{"/thumbnail.jpg", "/hls/index.m3u8", "/recordings", guestPath, guestPath + "/clip.mp4", guestPath + "/segments/x"} {
			requireResponse(t, http.StatusForbidden, "GET", guestURL+refusedPath, token, "")
		}
	}

	// Another show takes the name, and records it too.
	commands.publishWithToken("other", commands.signLinkedToken("other", ""))
	commands.callAdmin(http.MethodPatch, "/v1/shows/other", map[string]bool{"record": true})
	commands.publishWithToken("ann", commands.signLinkedToken("ann", "other"))
	listGuestRecordings := func(token string) []recording.Summary {
		var list egress.RecordingList
		requireNoError(t, json.Unmarshal(waitForGuestBody("/recordings", token), &list))
		return list.Recordings
	}
	ownToken := signToken(t, c.Cluster, "ann", auth.RoleViewer)
	var all []recording.Summary
	waitUntil(t, func() error {
		if all = listGuestRecordings(ownToken); len(all) != 2 || all[0].Parent != egressShow || all[1].Parent != "other" {
			return fmt.Errorf("recordings = %+v, expected one for each parent", all)
		}
		return nil
	})
	if visible := listGuestRecordings(c.viewerToken); len(visible) != 1 || visible[0].ID != path.Base(guestPath) {
		t.Errorf("recordings for the first parent = %+v, expected only its own", visible)
	}
	for _, refusedURL := range []string{guestURL + "/thumbnail.jpg", guestURL + "/hls/index.m3u8", segmentURL, guestURL + "/recordings/" + all[1].ID + "/clip.mp4"} {
		requireResponse(t, http.StatusForbidden, "GET", refusedURL, c.viewerToken, "")
	}

	c.callAdmin(http.MethodPost, "/end", nil)
	waitUntil(t, func() error {
		_, err := c.GetNode("gateway-1").CallAdmin(newContext(t), http.MethodDelete, "/v1/shows/"+egressShow+recordingPath, nil)
		return err
	})
	if remaining := listGuestRecordings(ownToken); len(remaining) != 1 || remaining[0].Parent != "other" {
		t.Errorf("recordings after the deletion = %+v, expected only that of the other parent", remaining)
	}
}
