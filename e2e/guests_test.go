package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/pion/webrtc/v4"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

var errGuestHasLeft error = viewer.StatusError{Status: control.StatusGuestLeft}

// signLinkedToken returns a publisher's token with the subject "user-" + show, and a parent claim unless that is empty.
func (c sdkCluster) signLinkedToken(show, parent string) string {
	claims := auth.Claims{Show: show, Role: auth.RolePublisher, Subject: "user-" + show}
	if parent != "" {
		claims.Additional = map[string]json.RawMessage{"parent": []byte(strconv.Quote(parent))}
	}
	token, err := c.Signer.SignToken(claims)
	requireNoError(c.t, err)
	return token
}

func (c sdkCluster) publishWithToken(show, token string) (command *exec.Cmd, log textSource) {
	command, readLog := startProcess(c.t, getBinaryPath("liverelay"), "publish", "--gateway", c.GetGatewayURL(), "--show", show, "--token", token)
	return command, func() string { return string(readLog()) }
}

func (c sdkCluster) playShowWith(show, token string, configure ...func(*client.Options)) *runningViewer {
	options := client.Options{Bootstrap: c.fetchBootstrap(), Region: c.getFirstRegion(), Show: show, Token: token}
	for _, change := range configure {
		change(&options)
	}
	player, err := client.New(options)
	requireNoError(c.t, err)
	running := &runningViewer{player, c.t, token, make(chan error, 1)}
	go func() { running.result <- player.Run(c.t.Context()) }()
	return running
}

// readInBandGuests plays sdkShow, and returns the list that its frames have carried.
func (c sdkCluster) readInBandGuests(token string) textSource {
	var reader cue.GuestReader
	var text atomic.Value
	c.playShowWith(sdkShow, token, func(options *client.Options) {
		options.OnFrame = func(frame client.Frame) {
			track := map[bool]media.Track{false: media.AudioTrack, true: media.FirstVideoTrack}[frame.IsVideo]
			guests, _ := reader.ReadGuests(&media.Frame{Track: track, Data: frame.Data})
			text.Store(fmt.Sprint(guests))
		}
	}).waitForFrames()
	return func() string { return text.Load().(string) }
}

func (c sdkCluster) getShowURL(show string) string { return c.GetGatewayURL() + "/v1/shows/" + show }

func TestParentTokenPlaysAGuestOnlyWhileItIsLinked(t *testing.T) {
	t.Parallel()
	c := startSDKCluster(t, func(node *localcluster.Node) { node.Config.Relay.MaxSessionsPerSubject = 1 })
	signViewer := func(show, subject string) string {
		token, err := c.Signer.SignToken(auth.Claims{Show: show, Role: auth.RoleViewer, Subject: subject})
		requireNoError(t, err)
		return token
	}
	token := signViewer(sdkShow, "buyer")
	guestList := c.readInBandGuests(token)
	guestToken := c.signLinkedToken("ann", sdkShow)
	c.publishWithToken("ann", guestToken)
	waitForPattern(t, `\[\{ann user-ann\}\]`, guestList)
	_, state := requireResponse(t, http.StatusOK, "GET", c.getShowURL(sdkShow)+"/state", token, "")
	requireContains(t, state, `"guests":[{"show":"ann","subject":"user-ann"}]`)

	sdkViewer := c.playShowWith("ann", token)
	sdkViewer.waitForFrames()
	whepToken := signViewer(sdkShow, "whep")
	whepViewer := startPionViewer(t, c.getShowURL("ann")+"/whep", whepToken, webrtc.NetworkTypeUDP4)
	whepViewer.waitForFrames()
	hostToken := c.signLinkedToken(sdkShow, "")
	listeningHost := c.playShowWith("ann", hostToken)
	listeningHost.waitForFrames()
	c.playShowWith(sdkShow, guestToken).waitForFrames()
	if guest, parent := c.callAdmin("GET", "/v1/shows/ann", nil), c.callAdmin("GET", sdkShowPath, nil); guest.ViewerCount != 0 || parent.ViewerCount != 1 {
		t.Errorf("viewer counts = %d of the guest and %d of the parent, expected 0 and 1", guest.ViewerCount, parent.ViewerCount)
	}

	// The subject has one session of the parent and one of the guest, and may not have a second of the guest.
	laterViewer := c.playShowWith("ann", token)
	sdkViewer.waitForError(client.ErrSessionLimit)
	laterViewer.waitForFrames()

	for _, refused := range [][2]string{
		{sdkShow, signViewer("ann", "")}, {"ann", signViewer("other", "")}, {"ann", guestToken}, {sdkShow, hostToken},
		{"ann", c.signLinkedToken("bob", "other")}, {sdkShow, c.signLinkedToken("ann", "")},
	} {
		requireResponse(t, http.StatusForbidden, "POST", c.getShowURL(refused[0])+"/whep", refused[1], buildOffer(signaling.WHEP))
		c.playShowWith(refused[0], refused[1]).waitForError(client.ErrUnauthorized)
	}
	requireResponse(t, http.StatusForbidden, "POST", c.getShowURL("ann")+"/passes", hostToken, "")

	// A later publisher takes the name for a show of its own.
	ownViewer := c.playShowWith("ann", signViewer("ann", ""))
	ownViewer.waitForFrames()
	publisher, _ := c.publishWithToken("ann", c.signLinkedToken("ann", ""))
	laterViewer.waitForError(errGuestHasLeft)
	listeningHost.waitForError(errGuestHasLeft)
	ownViewer.waitForFrames()
	waitForPattern(t, `\[\]`, guestList)
	waitUntil(t, func() error {
		sessions := c.callAdmin("GET", "/v1/sessions?show=ann", nil).Sessions
		if slices.ContainsFunc(sessions, func(session admin.Session) bool { return session.Kind == "whep" }) {
			return fmt.Errorf("sessions = %+v, expected no WHEP viewer", sessions)
		}
		return nil
	})
	_, reason := requireResponse(t, http.StatusGone, "GET", c.GetGatewayURL()+whepViewer.header.Get("Location")+"/state", whepToken, "")
	requireContains(t, reason, "guest_left")
	requireResponse(t, http.StatusForbidden, "POST", c.getShowURL("ann")+"/whep", token, buildOffer(signaling.WHEP))

	requireNoError(t, publisher.Process.Signal(os.Interrupt))
	publisher, _ = c.publishWithToken("ann", c.signLinkedToken("ann", sdkShow))
	waitForPattern(t, `\[\{ann user-ann\}\]`, guestList)
	returnedViewer := c.playShowWith("ann", whepToken)
	returnedViewer.waitForFrames()
	requireNoError(t, publisher.Process.Signal(os.Interrupt))
	returnedViewer.waitForError(errGuestHasLeft)
	waitForPattern(t, `\[\]`, guestList)
	requireResponse(t, http.StatusGone, "POST", c.getShowURL("ann")+"/whep", token, buildOffer(signaling.WHEP))
	c.playShowWith("ann", token).waitForError(errGuestHasLeft)
}

func TestParentPassPlaysAGuest(t *testing.T) {
	t.Parallel()
	c := startSDKCluster(t, nil)
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	guestList := c.readInBandGuests(token)
	c.publishWithToken("ann", c.signLinkedToken("ann", sdkShow))
	waitForPattern(t, `\[\{ann user-ann\}\]`, guestList)
	c.playShowWith("ann", token).waitForFrames()

	// Both requests give a pass for the parent.
	for _, show := range []string{sdkShow, "ann"} {
		document := c.fetchPass(show, token)
		if !receivesFrame(t, c.preparePassJoinOf("ann", document), waitTimeout) {
			t.Errorf("no frame of the guest with the pass for %s", show)
		}
		document.Show = "ann"
		encoded, err := json.Marshal(document)
		requireNoError(t, err)
		acceptedCount := c.sumRelayMetric(`liverelay_passes_total{result="accepted"}`)
		c.playShowWith("ann", token, func(options *client.Options) { options.Pass = encoded }).waitForFrames()
		if c.sumRelayMetric(`liverelay_passes_total{result="accepted"}`) == acceptedCount {
			t.Errorf("no relay has accepted the pass for %s", show)
		}
	}
}

func (c sdkCluster) sumRelayMetric(name string) (sum float64) {
	for _, relay := range c.ListNodes(config.RoleRelay, "") {
		value, err := relay.GetMetric(newContext(c.t), name)
		requireNoError(c.t, err)
		sum += value
	}
	return sum
}
