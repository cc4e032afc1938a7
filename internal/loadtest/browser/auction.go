package browser

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"image"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

//go:embed auction.js
var auctionScript string

const (
	cueBitCount = 10
	// MaxCueCount is the largest number in a viewer's barcode.
	MaxCueCount = 1<<cueBitCount - 1
	// cueInterval is no multiple of the frame or keyframe interval.
	cueInterval = 513 * time.Millisecond
	// A small viewport keeps the recording's CPU time low.
	screenWidth, screenHeight = 160, 96
)

// AuctionOptions describes one show with a camera publisher in Chromium.
type AuctionOptions struct {
	PresentationDelay         time.Duration
	CameraWidth, CameraHeight int
	PublisherLink             link.Parameters
	// ViewerLinks each get a Chromium and an SDK viewer.
	ViewerLinks []NamedLink
	// WarmupDuration is the time from the last join to the first cue.
	WarmupDuration time.Duration
	CueCount       int
	Seed           uint64
}

// NamedLink is one drawn link of a class.
type NamedLink struct {
	Name       string
	Parameters link.Parameters
}

// AuctionViewer is what one viewer has presented.
type AuctionViewer struct {
	Name      string
	IsBrowser bool
	// CueTimes maps each cue's number to the time when it was on a browser's screen, or to the SDK's presentation time.
	CueTimes map[int]time.Time
	// FrameDelays are the times from the camera to a browser's screen.
	FrameDelays []time.Duration
	// Summary is the viewer's own statistics at the end.
	Summary string

	// mutex guards CueTimes and frames while the viewer runs.
	mutex    sync.Mutex
	frames   []barcodeSample
	describe func() (string, error)
}

type barcodeSample struct {
	barcode int
	time    time.Time
}

func (v *AuctionViewer) recordCue(number int, presentationTime time.Time) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if _, isKnown := v.CueTimes[number]; !isKnown && number > 0 {
		v.CueTimes[number] = presentationTime
	}
}

func (v *AuctionViewer) recordScreen(swapTime time.Time, screen image.Image) {
	v.recordCue(readBarcode(screen, screenHeight*15/16, cueBitCount), swapTime)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if barcode := readBarcode(screen, screenHeight/16, frameBitCount); len(v.frames) == 0 || barcode != v.frames[len(v.frames)-1].barcode {
		v.frames = append(v.frames, barcodeSample{barcode, swapTime})
	}
}

// computeFrameDelays relates each frame since startTime to the latest capture of its barcode.
func (v *AuctionViewer) computeFrameDelays(startTime time.Time, captures [][2]int64) {
	captureTimes := map[int]time.Time{}
	for _, frame := range v.frames {
		for ; len(captures) > 0 && time.UnixMilli(captures[0][1]).Before(frame.time); captures = captures[1:] {
			captureTimes[int(captures[0][0])] = time.UnixMilli(captures[0][1])
		}
		// The publisher's page may have missed a frame of the latest loop.
		const maxDelay = time.Second << frameBitCount / 30
		if delay := frame.time.Sub(captureTimes[frame.barcode]); frame.time.After(startTime) && delay < maxDelay {
			v.FrameDelays = append(v.FrameDelays, delay)
		}
	}
}

type auction struct {
	*Testbed
	AuctionOptions
	viewers []*AuctionViewer
	running sync.WaitGroup
	// fail ends the measurement.
	fail context.CancelCauseFunc
}

// MeasureAuction posts cues to one show, and returns when each viewer has presented them. It keeps a file in directory.
func (t *Testbed) MeasureAuction(ctx context.Context, options AuctionOptions, directory string) ([]*AuctionViewer, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	a := &auction{Testbed: t, AuctionOptions: options, fail: cancel}
	defer a.running.Wait()
	defer cancel(nil)
	t.Bridge.ShapeNativeTraffic()
	publisher, err := a.startPublisher(ctx, filepath.Join(directory, "camera.y4m"))
	if err != nil {
		return nil, err
	}
	defer publisher.Close()
	for index, viewerLink := range options.ViewerLinks {
		t.Bridge.AddNetwork(viewerLink.Parameters, options.Seed+uint64(1000*(index+1)))
		page, err := a.startBrowserViewer(ctx, viewerLink.Name)
		if err != nil {
			return nil, err
		}
		defer page.Close()
		if err := a.startSDKViewer(ctx, viewerLink.Name); err != nil {
			return nil, err
		}
	}
	startTime := time.Now().Add(options.WarmupDuration)
	if err := a.postCues(ctx, startTime); err != nil {
		return nil, err
	}
	captures, err := Evaluate[[][2]int64](publisher, "auction.captures")
	for _, viewer := range a.viewers {
		var describeErr error
		viewer.Summary, describeErr = viewer.describe()
		err = errors.Join(err, describeErr)
	}
	cancel(nil)
	a.running.Wait()
	for _, viewer := range a.viewers {
		viewer.computeFrameDelays(startTime, captures)
	}
	return a.viewers, err
}

// openPage starts a Chromium, and calls a method of auction.js with the show, a token for claims, and arguments.
func (a *auction) openPage(ctx context.Context, claims auth.Claims, method, arguments string, flags ...chromedp.ExecAllocatorOption) (*Page, error) {
	token, err := a.Cluster.Signer.SignToken(claims)
	if err != nil {
		return nil, err
	}
	page, err := Launch(ctx, a.chromium, flags...)
	if err != nil {
		return nil, err
	}
	call := fmt.Sprintf("auction.%s({show: %q, token: %q}, %s)", method, Show, token, arguments)
	if err := errors.Join(page.Navigate(a.pageURL), page.Run(auctionScript+call)); err != nil {
		page.Close()
		return nil, err
	}
	return page, nil
}

func (a *auction) startPublisher(ctx context.Context, cameraPath string) (*Page, error) {
	if err := writeCameraFile(cameraPath, a.CameraWidth, a.CameraHeight); err != nil {
		return nil, err
	}
	claims := auth.Claims{Show: Show, Role: auth.RolePublisher}
	if a.PresentationDelay > 0 {
		claims.Additional = map[string]json.RawMessage{"presentation_delay_ms": fmt.Append(nil, a.PresentationDelay.Milliseconds())}
	}
	a.Bridge.AddNetwork(a.PublisherLink, a.Seed)
	origins := a.Cluster.ListNodes(config.RoleRelay, "")
	origin := origins[slices.IndexFunc(origins, func(node *localcluster.Node) bool { return node.Config.Relay.OriginOnly })]
	shapedAddress, err := a.Bridge.Listen(origin.Config.Relay.Listen.AddrPort)
	if err != nil {
		return nil, err
	}
	arguments := fmt.Sprintf("%d, %d, %d, %d", a.CameraWidth, a.CameraHeight, frameBitCount, shapedAddress.Port())
	return a.openPage(ctx, claims, "startPublisher", arguments, chromedp.Flag("use-file-for-fake-video-capture", cameraPath))
}

func (a *auction) addViewer(name string, isBrowser bool) *AuctionViewer {
	viewer := &AuctionViewer{Name: name, IsBrowser: isBrowser, CueTimes: map[int]time.Time{}}
	a.viewers = append(a.viewers, viewer)
	return viewer
}

func (a *auction) startBrowserViewer(ctx context.Context, linkName string) (*Page, error) {
	page, err := a.openPage(ctx, auth.Claims{Show: Show, Role: auth.RoleViewer}, "startViewer", strconv.Itoa(cueBitCount))
	if err != nil {
		return nil, err
	}
	viewer := a.addViewer("chromium "+linkName, true)
	viewer.describe = func() (string, error) {
		return Evaluate[string](page, "auction.describePlayback().then(JSON.stringify)")
	}
	a.running.Go(func() { a.fail(page.RecordScreen(ctx, screenWidth, screenHeight, viewer.recordScreen)) })
	return page, nil
}

// startSDKViewer returns at the viewer's first frame.
func (a *auction) startSDKViewer(ctx context.Context, linkName string) error {
	token, tokenErr := a.Cluster.Signer.SignToken(auth.Claims{Show: Show, Role: auth.RoleViewer})
	httpClient, clientErr := a.newHTTPClient()
	if err := errors.Join(tokenErr, clientErr); err != nil {
		return err
	}
	bootstrap, err := client.FetchBootstrap(ctx, httpClient, a.Cluster.GetGatewayURL())
	if err != nil {
		return err
	}
	viewer := a.addViewer("sdk "+linkName, false)
	firstFrame := make(chan struct{})
	recordFrame := sync.OnceFunc(func() { close(firstFrame) })
	sdk, err := client.New(client.Options{
		Bootstrap: bootstrap, Show: Show, Token: token,
		OnVideo: func(client.VideoFrame) { recordFrame() },
		OnCue: func(cue client.Cue) {
			number, _ := strconv.Atoi(string(cue.Data)) // postCues has written it.
			viewer.recordCue(number, cue.PresentationTime)
		},
	})
	if err != nil {
		return err
	}
	viewer.describe = func() (string, error) {
		statistics := sdk.GetStatistics()
		return fmt.Sprintf("RTT %v, %d freezes", statistics.RTT.Round(time.Millisecond), statistics.FreezeCount), nil
	}
	a.running.Go(func() { a.fail(sdk.Run(ctx)) })
	select {
	case <-firstFrame:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// postCues returns once a viewer with the longest delay has fired the last cue.
func (a *auction) postCues(ctx context.Context, startTime time.Time) error {
	const lastCueTimeout = 3 * time.Second
	for number := 1; number <= a.CueCount; number++ {
		if !periodic.Sleep(ctx, time.Until(startTime.Add(time.Duration(number)*cueInterval))) {
			return context.Cause(ctx)
		}
		cue := map[string]any{"id": fmt.Sprint("bid-", number), "data": number, "ttl_seconds": 5}
		if _, err := a.Cluster.GetNode("gateway-1").CallAdmin(ctx, http.MethodPost, "/v1/shows/"+Show+"/cues", cue); err != nil {
			return err
		}
	}
	periodic.Sleep(ctx, lastCueTimeout)
	return context.Cause(ctx)
}
