package e2e

import (
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/mobile"
)

// The tests of this file give the figures of docs/guests.md.
var measuresGuests = flag.Bool("measure-guests", false, "run the TestMeasureGuest... tests, which only print figures")

var guestLinks = map[string]link.Parameters{
	"wifi":      {RTT: 20 * time.Millisecond, Jitter: 5 * time.Millisecond, LossPercent: 0.2, UpKbps: 10_000, DownKbps: 50_000, BufferBytes: 400_000},
	"cell_good": {RTT: 55 * time.Millisecond, Jitter: 10 * time.Millisecond, LossPercent: 1, UpKbps: 5000, DownKbps: 15_000, BufferBytes: 400_000},
}

func skipUnlessMeasuringGuests(t *testing.T) {
	if !*measuresGuests {
		t.Skip("a measurement that needs idle cores: select it with -measure-guests after a change of guest playback (journal/guest-playback.md)")
	}
}

// startClusterBehindLink returns a cluster whose edge relays all SDK players reach through one shared link.
func startClusterBehindLink(t *testing.T, parameters link.Parameters) sdkCluster {
	type flow struct {
		listener, upstream *net.UDPConn
		client             netip.AddrPort
	}
	input := make(chan link.Packet[*flow], 1024)
	go shapeDatagrams(t.Context(), link.NewPipe[*flow](time.Now(), parameters, 1), input, nil, func(packet link.Packet[*flow]) {
		if f := packet.Address; packet.Direction == link.Uplink {
			_, _ = f.upstream.Write(packet.Data) // A failure is a lost packet.
		} else {
			_, _ = f.listener.WriteToUDPAddrPort(packet.Data, f.client)
		}
	})
	readDatagrams := func(socket *net.UDPConn, direction link.Direction, findFlow func(netip.AddrPort) *flow) {
		t.Cleanup(func() { socket.Close() })
		for {
			buffer := make([]byte, 1500)
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			select {
			case input <- link.Packet[*flow]{Direction: direction, Address: findFlow(source), Data: buffer[:size]}:
			default:
			}
		}
	}
	return startTwoRelayCluster(t, func(node *localcluster.Node) {
		if !strings.HasPrefix(node.Name, "relay-") {
			return
		}
		listener, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		target, flows := net.UDPAddrFromAddrPort(node.Config.Relay.Listen.AddrPort), map[netip.AddrPort]*flow{}
		node.Config.Relay.Advertise = []config.Address{{AddrPort: listener.LocalAddr().(*net.UDPAddr).AddrPort()}}
		go readDatagrams(listener, link.Uplink, func(client netip.AddrPort) *flow {
			if flows[client] == nil {
				upstream, _ := net.DialUDP("udp4", nil, target) // Loopback has a route.
				added := &flow{listener, upstream, client}
				flows[client] = added
				go readDatagrams(upstream, link.Downlink, func(netip.AddrPort) *flow { return added })
			}
			return flows[client]
		})
	})
}

func describeDurations(values []time.Duration) string {
	if len(values) == 0 {
		return "no sample"
	}
	slices.Sort(values)
	return fmt.Sprintf("p50 %d, p95 %d ms (%d)", values[len(values)/2].Milliseconds(), values[len(values)*95/100].Milliseconds(), len(values))
}

// measureBeepDelays returns the time from a's microphone to each beep, modulo beepInterval.
func (a *sellerApp) measureBeepDelays(beepTimes []time.Time) (delays []time.Duration) {
	for _, beepTime := range beepTimes {
		delays = append(delays, (beepTime.Sub(a.startTime)+source.AudioPacketDuration)%beepInterval)
	}
	return delays
}

// measurePictureOffsets compares the delay of each of the guest's pictures with that of the host's at the same time.
func (s *guestScreen) measurePictureOffsets(guest string, startTime time.Time) (offsets []time.Duration) {
	hostPictures := s.listPictures(sdkShow, startTime)
	for _, picture := range s.listPictures(guest, startTime) {
		for len(hostPictures) > 1 && hostPictures[0].Time.Before(picture.Time) {
			hostPictures = hostPictures[1:]
		}
		if len(hostPictures) > 0 {
			offsets = append(offsets, (picture.Time.Sub(picture.CaptureTime) - hostPictures[0].Time.Sub(hostPictures[0].CaptureTime)).Abs())
		}
	}
	return offsets
}

func (s *guestScreen) describeFirstMedia(show string, channel int, startTime time.Time) string {
	beeps, pictures := s.listBeeps(channel, startTime), s.listPictures(show, startTime)
	if len(beeps) == 0 || len(pictures) == 0 {
		return fmt.Sprintf("%d beeps and %d pictures", len(beeps), len(pictures))
	}
	return fmt.Sprintf("first sound %d, picture %d ms", beeps[0].Sub(startTime).Milliseconds(), pictures[0].Time.Sub(startTime).Milliseconds())
}

func TestMeasureGuestDelays(t *testing.T) {
	skipUnlessMeasuringGuests(t)
	for linkName, parameters := range guestLinks {
		for api, usesMobile := range sdkInterfaces {
			for _, deadline := range []int{0, 400, 2000} {
				t.Run(fmt.Sprintf("%s/%s/%d", linkName, api, deadline), func(t *testing.T) {
					t.Parallel()
					measureGuestDelays(t, parameters, usesMobile, deadline)
				})
			}
		}
	}
}

func measureGuestDelays(t *testing.T, parameters link.Parameters, usesMobile bool, deadlineMillis int) {
	const settlingDuration, duration = 3 * time.Second, 30 * time.Second
	downlinks := parameters
	downlinks.DownKbps *= 4 // Four phones share the emulator.
	c := startClusterBehindLink(t, downlinks)
	hostScreen, guestScreen := newGuestScreen(t), newGuestScreen(t)
	options := sellerOptions{
		usesMobile: usesMobile, maxBitrates: []int{250_000, 800_000}, sound: encodeBeeps(t, hostChannel), earpiece: hostScreen,
		gatewayURL: hostLink{parameters: parameters}.startGatewayProxy(t, c.GetGatewayURL()),
	}
	host := c.startParticipant(sdkShow, options)
	host.waitForEvent(mobile.PublisherLive)
	c.callAdmin(http.MethodPatch, sdkShowPath, map[string]int{"presentation_delay_ms": deadlineMillis})
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	early := c.startGuestViewer(usesMobile, true, token, nil)
	options.sound, options.earpiece = encodeBeeps(t, guestChannel), guestScreen
	time.Sleep(3 * settlingDuration)
	guest := c.startParticipant("ann", options)
	time.Sleep(settlingDuration)
	lateTime := time.Now()
	late := c.startGuestViewer(usesMobile, true, token, nil)
	time.Sleep(duration)
	figures := []string{
		t.Name(),
		"mouth to ear, to the host: " + describeDurations(guest.measureBeepDelays(hostScreen.listBeeps(guestChannel, lateTime))),
		"to the guest: " + describeDurations(host.measureBeepDelays(guestScreen.listBeeps(hostChannel, lateTime))),
		"guest's start, at the host: " + hostScreen.describeFirstMedia("ann", guestChannel, guest.startTime),
		"at the guest: " + guestScreen.describeFirstMedia(sdkShow, hostChannel, guest.startTime),
		"at a viewer: " + early.describeFirstMedia("ann", guestChannel, guest.startTime),
		"a joiner's host: " + late.describeFirstMedia(sdkShow, hostChannel, lateTime),
		"a joiner's guest: " + late.describeFirstMedia("ann", guestChannel, lateTime),
		"offset at a viewer: " + describeDurations(early.measurePictureOffsets("ann", guest.startTime)),
		"at a joiner: " + describeDurations(late.measurePictureOffsets("ann", lateTime)),
		"a viewer's beeps of the host: " + describeDurations(host.measureBeepDelays(early.listBeeps(hostChannel, lateTime))),
		"of the guest: " + describeDurations(guest.measureBeepDelays(early.listBeeps(guestChannel, lateTime))),
	}
	t.Log(strings.Join(figures, "\n"))
}

func TestMeasureGuestsOnANarrowLink(t *testing.T) {
	skipUnlessMeasuringGuests(t)
	const settlingDuration, duration = 5 * time.Second, 30 * time.Second
	for _, kbps := range []float64{1000, 2000, 5000} {
		for _, guestCount := range []int{0, 4} {
			t.Run(fmt.Sprintf("%v/%d", kbps, guestCount), func(t *testing.T) {
				t.Parallel()
				parameters := guestLinks["cell_good"]
				parameters.DownKbps, parameters.BufferBytes = kbps, 100_000
				c := startClusterBehindLink(t, parameters)
				c.startParticipant(sdkShow, sellerOptions{maxBitrates: []int{250_000, 800_000, 2_000_000}, sound: encodeBeeps(t, hostChannel)})
				guests, sound := []string{"ann", "bob", "cat", "dan"}[:guestCount], encodeBeeps(t, guestChannel)
				for _, guest := range guests {
					c.startParticipant(guest, sellerOptions{maxBitrates: []int{250_000, 800_000}, sound: sound})
				}
				time.Sleep(settlingDuration)
				startTime := time.Now()
				app := c.startGuestViewer(false, true, "", nil)
				time.Sleep(duration)
				statistics := app.viewer.GetStatistics()
				figures := fmt.Sprintf("%s: first frame %d ms, %d freezes of %d ms in all, %d beeps, delay %d ms", t.Name(), statistics.FirstFrameTime.Milliseconds(),
					statistics.FreezeCount, statistics.FreezeTime.Milliseconds(), len(app.listBeeps(hostChannel, startTime)), statistics.Delay.Milliseconds())
				for _, show := range append([]string{sdkShow}, guests...) {
					pictures := app.listPictures(show, startTime)
					figures += fmt.Sprintf("\n%s: %.0f kbit/s, %.0f frames/s, offset %s", show, pictures.CountBits()/duration.Seconds()/1000,
						float64(len(pictures))/duration.Seconds(), describeDurations(app.measurePictureOffsets(show, startTime)))
				}
				t.Log(figures)
			})
		}
	}
}

func TestMeasureGuestJoinStorm(t *testing.T) {
	skipUnlessMeasuringGuests(t)
	const viewerCount, duration = 300, 8 * time.Second
	c := startTwoRelayCluster(t, nil)
	c.startParticipant(sdkShow, sellerOptions{})
	var mutex sync.Mutex
	var viewers []*client.Viewer
	firstTimes := map[int]time.Time{}
	for index := range viewerCount {
		viewer := c.createViewer(client.Options{OnGuestVideo: func(_ string, frame client.VideoFrame) {
			mutex.Lock()
			defer mutex.Unlock()
			if firstTimes[index].IsZero() {
				firstTimes[index] = frame.PresentationTime
			}
		}})
		runUntilCleanup(t, viewer)
		viewers = append(viewers, viewer)
	}
	countFreezes := func() (count int) {
		time.Sleep(duration)
		for _, viewer := range viewers {
			count += viewer.GetStatistics().FreezeCount
		}
		return count
	}
	startCount, steadyCount := countFreezes(), countFreezes()
	guest := c.startParticipant("ann", sellerOptions{})
	stormCount := countFreezes()
	mutex.Lock()
	defer mutex.Unlock()
	var delays []time.Duration
	for _, firstTime := range firstTimes {
		delays = append(delays, firstTime.Sub(guest.startTime))
	}
	t.Logf("%d viewers: the guest's first picture after %s; the host's freezes in %v: %d before, %d after",
		viewerCount, describeDurations(delays), duration, steadyCount-startCount, stormCount-steadyCount)
}
