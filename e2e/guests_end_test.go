package e2e

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestGuestGetsTheReasonOfItsParentsEnd(t *testing.T) {
	t.Parallel()
	c, listEvents := startGuestCluster(t, localcluster.Region{RelayCount: 1})
	token := c.signLinkedToken("ann", sdkShow)
	_, log := c.publishWithToken("ann", token)
	waitForPattern(t, guestEventsPrefix, listEvents("ann"))
	c.callAdmin("POST", sdkShowPath+"/end", map[string]string{"reason": "Sold out"})
	waitForPattern(t, `(?s).*reason: Sold out.*`, log)
	requireContains(t, c.requireOfferStatus(http.StatusGone, "ann", token), "reason: Sold out")
}

func TestGuestOfADeadOriginCannotReconnectAfterItsParentsEnd(t *testing.T) {
	t.Parallel()
	c, _ := startGuestCluster(t, localcluster.Region{RelayCount: 1})
	endpoint, offer := c.getShowURL("ann")+"/whip", buildOffer(signaling.WHIP)
	header, _ := requireResponse(t, http.StatusCreated, "POST", endpoint, c.signLinkedToken("ann", sdkShow), offer)
	origin := c.ListNodes(config.RoleRelay, "")[0]
	origin.Kill()
	c.callAdmin("POST", sdkShowPath+"/end", nil)
	requireNoError(t, origin.Start())

	laterToken, err := c.Signer.SignToken(auth.Claims{
		Show: "ann", Role: auth.RolePublisher, IssuedAt: time.Now().Add(2 * time.Second),
		Additional: map[string]json.RawMessage{"parent": []byte(strconv.Quote(sdkShow))},
	})
	requireNoError(t, err)
	query := url.Values{signaling.ReconnectParameter: {header.Get(signaling.ReconnectHeader)}}
	requireResponse(t, http.StatusGone, "POST", endpoint+"?"+query.Encode(), laterToken, offer)
}
