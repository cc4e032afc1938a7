package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/phoneencoder"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/mobile"
)

// sellerApp is a phone's app that publishes through the client or the mobile package.
type sellerApp struct {
	t         *testing.T
	encoder   *phoneencoder.Encoder
	startTime time.Time
	// freshToken is the result of a refresh.
	freshToken          string
	notifyNetworkChange func()
	countSessions       func() int
	stop                func()

	mutex    sync.Mutex
	events   []string
	bitrates map[int]int
}

func (a *sellerApp) addEvent(event string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.events = append(a.events, event)
}

func (a *sellerApp) OnKeyframeRequest(layer int)   { a.encoder.RequestKeyframe(layer) }
func (a *sellerApp) OnStateChange(state, _ string) { a.addEvent(state) }
func (a *sellerApp) OnStop(reason, _ string)       { a.addEvent("stop:" + reason) }
func (a *sellerApp) OnCue(cue *mobile.Cue)         { a.addEvent("cue:" + cue.ID + cue.Data) }
func (a *sellerApp) FetchToken() (string, error)   { return a.freshToken, nil }

func (a *sellerApp) OnTargetBitrate(layer, bitrate int) {
	a.encoder.SetBitrate(layer, bitrate)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.bitrates[layer] = bitrate
}

func (a *sellerApp) listEvents() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.events)
}

func (a *sellerApp) waitForEvent(event string) {
	a.t.Helper()
	waitUntil(a.t, func() error {
		if events := a.listEvents(); !slices.Contains(events, event) {
			return fmt.Errorf("the events are %v, expected %s", events, event)
		}
		return nil
	})
}

type sellerOptions struct {
	usesMobile        bool
	gatewayURL, token string
	maxBitrates       []int
	// show defaults to sdkShow. parent is set for a guest.
	show, parent string
	// sound, unless it is nil, is played in a loop.
	sound [][]byte
	// earpiece, unless it is nil, gets the other participants.
	earpiece *guestScreen
}

func (c sdkCluster) startSeller(options sellerOptions) *sellerApp {
	t, startTime := c.t, time.Now()
	a := &sellerApp{
		t: t, encoder: phoneencoder.New(startTime, len(options.maxBitrates), 1), bitrates: map[int]int{},
		freshToken: signToken(t, c.Cluster, sdkShow, auth.RolePublisher),
	}
	if a.startTime, options.show = startTime, cmp.Or(options.show, sdkShow); options.parent != "" {
		a.freshToken = c.signLinkedToken(options.show, options.parent)
	}
	if options.token == "" {
		options.token = a.freshToken
	}
	start := a.startClient
	if options.usesMobile {
		start = a.startMobile
	}
	write := start(options)
	var camera sync.WaitGroup
	t.Cleanup(func() { camera.Wait(); a.stop() })
	camera.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
			a.encoder.EncodeFrames(time.Now(), func(layer int, frame *media.Frame) {
				captureTime := frame.ArrivalTime.Sub(startTime)
				if options.sound != nil && !frame.Track.IsVideo() { // A microphone completes a packet after its last sample.
					frame.Data = options.sound[int(captureTime/source.AudioPacketDuration)%len(options.sound)]
					captureTime -= source.AudioPacketDuration
				}
				if err := write(layer, frame, captureTime+time.Hour); err != nil {
					t.Error(err)
				}
			})
		}
	})
	return a
}

type frameWriter func(layer int, frame *media.Frame, captureTime time.Duration) error

func (a *sellerApp) startMobile(seller sellerOptions) frameWriter {
	options := &mobile.PublisherOptions{Gateways: seller.gatewayURL, Show: seller.show, Token: seller.token, HasAudio: true, TokenSource: a, CueListener: a}
	for _, maxBitrate := range seller.maxBitrates {
		options.AddLayer(0, maxBitrate)
	}
	if seller.earpiece != nil {
		options.ParticipantListener, options.ParticipantVideoSink = seller.earpiece, seller.earpiece
	}
	publisher, err := mobile.StartPublisher(options, a)
	requireNoError(a.t, err)
	if seller.earpiece != nil {
		seller.earpiece.startSpeaker(convertMobileAudio(publisher.ReadAudio))
	}
	a.notifyNetworkChange, a.stop = publisher.NotifyNetworkChange, publisher.Stop
	a.countSessions = func() int { return publisher.GetStatistics().SessionCount }
	return func(layer int, frame *media.Frame, captureTime time.Duration) error {
		if frame.Track.IsVideo() {
			return publisher.WriteVideo(layer, frame.Data, captureTime.Microseconds())
		}
		return publisher.WriteAudio(frame.Data, captureTime.Microseconds())
	}
}

func (a *sellerApp) startClient(seller sellerOptions) frameWriter {
	options := client.PublisherOptions{
		Gateways: strings.Fields(seller.gatewayURL), Show: seller.show, Token: seller.token, HasAudio: true,
		RefreshToken: func(context.Context) (string, error) { return a.FetchToken() }, OnKeyframeRequest: a.OnKeyframeRequest,
		OnCue:         func(cue client.Cue) { a.OnCue(&mobile.Cue{ID: cue.ID, Data: string(cue.Data)}) },
		OnStateChange: func(state client.PublisherState, _ error) { a.addEvent(string(state)) },
		OnTargetBitrate: func(bitrates []int) {
			for layer, bitrate := range bitrates {
				a.OnTargetBitrate(layer, bitrate)
			}
		},
	}
	for _, maxBitrate := range seller.maxBitrates {
		options.Layers = append(options.Layers, client.Layer{MaxBitrate: maxBitrate})
	}
	if seller.earpiece != nil {
		options.OnParticipantsChange, options.OnParticipantVideo = seller.earpiece.setGuests, seller.earpiece.addVideo
	}
	publisher, err := client.NewPublisher(options)
	requireNoError(a.t, err)
	if seller.earpiece != nil {
		seller.earpiece.startSpeaker(publisher.ReadAudio)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		if err := publisher.Run(ctx); errors.Is(err, client.ErrShowEnded) {
			a.OnStop(mobile.StopShowEnded, "")
		} else if err != nil {
			a.OnStop(err.Error(), "")
		}
	}()
	a.notifyNetworkChange, a.stop = publisher.NotifyNetworkChange, cancel
	a.countSessions = func() int { return publisher.GetStatistics().SessionCount }
	return func(layer int, frame *media.Frame, captureTime time.Duration) error {
		if frame.Track.IsVideo() {
			return publisher.WriteVideo(layer, frame.Data, captureTime)
		}
		return publisher.WriteAudio(frame.Data, captureTime)
	}
}

// buyerApp verifies what an SDK viewer gets of a sellerApp.
type buyerApp struct {
	t            *testing.T
	viewer       *client.Viewer
	mutex        sync.Mutex
	audio, video phoneencoder.Track
}

func (c sdkCluster) startBuyer() *buyerApp {
	b := &buyerApp{t: c.t}
	b.viewer = c.createViewer(client.Options{OnFrame: func(frame client.Frame) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if !frame.IsVideo {
			_ = b.audio.AddFrame(time.Now(), frame.Data, true) // A cue may follow the label.
		} else if err := b.video.AddFrame(time.Now(), frame.Data, frame.IsKeyframe); err != nil {
			c.t.Error(err)
		}
	}})
	var player sync.WaitGroup
	c.t.Cleanup(player.Wait)
	player.Go(func() {
		if err := b.viewer.Run(c.t.Context()); err != nil && !errors.Is(err, client.ErrShowEnded) {
			c.t.Error(err)
		}
	})
	return b
}

// waitForMedia waits for sound and for frames of layer that are captured from now on.
func (b *buyerApp) waitForMedia(layer int) {
	b.t.Helper()
	startTime := time.Now()
	waitUntil(b.t, func() error {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		audio, video := b.audio.Since(startTime), b.video.Since(startTime)
		if len(audio) < 10 || len(video) < 10 || video[len(video)-1].Layer != layer {
			return fmt.Errorf("got %d audio and %d video frames, expected 10 each, up to layer %d", len(audio), len(video), layer)
		}
		return nil
	})
}

func startSellerCluster(t *testing.T) sdkCluster {
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, OriginCount: 2, GatewayCount: 1}}
	return sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
}

func TestSDKPublisherOutlastsItsNetworkAndItsOrigin(t *testing.T) {
	t.Parallel()
	for name, usesMobile := range map[string]bool{"client": false, "mobile": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startSellerCluster(t)
			seller := cluster.startSeller(sellerOptions{
				usesMobile: usesMobile, gatewayURL: cluster.GetGatewayURL(), token: cluster.signExpiredPublisherToken(), maxBitrates: []int{100_000, 300_000},
			})
			buyer, gateway := cluster.startBuyer(), cluster.GetNode("gateway-1")
			buyer.waitForMedia(1)
			seller.notifyNetworkChange()
			buyer.waitForMedia(1)
			cluster.requireCueStored(gateway, "first", "1", 600)
			seller.waitForEvent("cue:first1")

			origin := cluster.waitForOrigin("")
			cluster.GetNode(origin).Kill()
			seller.waitForEvent(mobile.PublisherReconnecting)
			buyer.waitForMedia(1)
			cluster.requireCueStored(gateway, "second", "2", 600)
			seller.waitForEvent("cue:second2")

			cluster.callAdmin(http.MethodPost, sdkShowPath+"/end", map[string]string{"reason": "revoked"})
			seller.waitForEvent("stop:" + mobile.StopShowEnded)
			events := strings.Join(seller.listEvents(), " ")
			if !strings.HasPrefix(events, "connecting connecting ") || strings.Count(events, "cue:") != 2 || seller.countSessions() < 2 {
				t.Errorf("the events are %q in %d sessions, expected a refused token, each cue once and a second session", events, seller.countSessions())
			}
		})
	}
}

func (c sdkCluster) signExpiredPublisherToken() string {
	token, err := c.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RolePublisher, IssuedAt: time.Now().Add(-2 * time.Hour)})
	requireNoError(c.t, err)
	return token
}

func TestSDKPublisherNamesTheReasonOfItsEnd(t *testing.T) {
	t.Parallel()
	cluster := startSellerCluster(t)
	start := func(gatewayURL, token string) *sellerApp {
		return cluster.startSeller(sellerOptions{usesMobile: true, gatewayURL: gatewayURL, token: token, maxBitrates: []int{100_000}})
	}
	start(cluster.GetGatewayURL(), "invalid").waitForEvent("stop:" + mobile.StopUnauthorized)
	start(cluster.GetGatewayURL(), signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)).waitForEvent("stop:" + mobile.StopUnauthorized)
	first := start(cluster.GetGatewayURL(), "")
	cluster.waitForOrigin("")
	token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RolePublisher, Subject: "seller"})
	requireNoError(t, err)
	second := start(cluster.GetGatewayURL(), token)
	first.waitForEvent("stop:" + mobile.StopReplaced)
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"subject": "seller"})
	second.waitForEvent("stop:" + mobile.StopRevoked)

	third := start(cluster.GetGatewayURL(), "")
	third.waitForEvent(mobile.PublisherLive)
	third.stop()
	third.waitForEvent("stop:" + mobile.StopRequested)
	cluster.GetNode("gateway-1").Kill()
	start(cluster.GetGatewayURL(), "").waitForEvent("stop:" + mobile.StopUnreachable)
}

func TestSDKPublisherGetsCuesAndAnOriginWithoutItsGateway(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, OriginCount: 2, GatewayCount: 2}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	preferred, other := cluster.GetNode("gateway-2"), cluster.GetNode("gateway-1")
	seller := cluster.startSeller(sellerOptions{usesMobile: true, gatewayURL: preferred.GetGatewayURL() + " " + other.GetGatewayURL(), maxBitrates: []int{200_000}})
	buyer := cluster.startBuyer()
	buyer.waitForMedia(0)
	preferred.Kill()
	cluster.requireCueStored(other, "lot", "1", 600)
	seller.waitForEvent("cue:lot1")
	cluster.GetNode(cluster.waitForOrigin("")).Kill()
	seller.waitForEvent(mobile.PublisherReconnecting)
	buyer.waitForMedia(0)
}
