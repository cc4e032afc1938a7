package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// shopProcess is a running examples/shop/run.sh.
type shopProcess struct {
	devProcess
	AdminURL string `json:"admin_url"`
	url      string
	// stop ends the script as Ctrl-C does, and checks that it leaves no file and has logged no secret.
	stop func()
}

func startShop(t *testing.T) *shopProcess {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	requireNoError(t, listener.Close())
	command, readLog := startProcess(t, "../examples/shop/run.sh", fmt.Sprint(listener.Addr().(*net.TCPAddr).Port))
	shop := &shopProcess{devProcess: devProcess{t: t}, url: "http://" + listener.Addr().String()}
	waitUntil(t, func() error {
		match := regexp.MustCompile(`password in (.*)/seller.password`).FindSubmatch(readLog())
		if match == nil {
			return fmt.Errorf("run.sh has printed %q", readLog())
		}
		shop.directory = string(match[1])
		return nil
	})
	requireNoError(t, json.Unmarshal([]byte(shop.readFile("cluster.json")), shop))
	secrets := []string{shop.readFile("seller.password"), shop.readFile("backend.token"), shop.readFile("webhook.secret"), "eyJ"}
	shop.stop = func() {
		requireNoError(t, command.Process.Signal(syscall.SIGINT))
		requireNoError(t, command.Wait())
		shop.waitForChildrenToExit()
		if _, err := os.Stat(shop.directory); err == nil {
			t.Errorf("%s remains after the exit", shop.directory)
		}
		for index, secret := range secrets {
			if strings.Contains(string(readLog()), secret) {
				t.Errorf("the output has secret %d", index)
			}
		}
	}
	return shop
}

func (s *shopProcess) readFile(name string) string {
	text, err := os.ReadFile(filepath.Join(s.directory, name))
	requireNoError(s.t, err)
	return strings.TrimSpace(string(text))
}

// shopPage is a browser of a phone's size.
type shopPage struct {
	*browser.Page
	t *testing.T
}

func (s *shopProcess) signIn(path string, fields map[string]string) shopPage {
	page := shopPage{openPage(s.t, s.url+path), s.t}
	page.checkPhoneLayout("sign-in")
	page.submitForm("#sign-in", fields)
	return page
}

func (s *shopProcess) goLive(seller, title string) shopPage {
	page := s.signIn("/seller.html", map[string]string{"name": seller, "password": s.readFile("seller.password")})
	page.submitForm("#start", map[string]string{"title": title})
	page.waitForText(title + " · live")
	return page
}

// killRelays kills the origin of the only show with viewers, and the relay of one of them.
func (s *shopProcess) killRelays() {
	_, text := requireResponse(s.t, 200, "GET", s.AdminURL+"/v1/sessions", s.readFile("backend.token"), "")
	var listing struct {
		Sessions []struct{ Kind, Node, Show string }
	}
	requireNoError(s.t, json.Unmarshal([]byte(text), &listing))
	origins, victims := map[string]string{}, map[string]bool{}
	for _, session := range listing.Sessions {
		if session.Kind == "whip" {
			origins[session.Show] = session.Node
		}
	}
	for _, session := range listing.Sessions {
		if session.Kind == "whep" && origins[session.Show] != "" && len(victims) == 0 {
			victims[session.Node], victims[origins[session.Show]] = true, true
		}
	}
	if len(victims) == 0 {
		s.t.Fatalf("no viewer has a show with an origin: %s", text)
	}
	for _, node := range s.Nodes {
		if victims[node.Name] {
			requireNoError(s.t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
}

// waitForScript runs script until it gives a true value.
func (p shopPage) waitForScript(script string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		isTrue, err := browser.Evaluate[bool](p.Page, "!!("+script+")")
		if err == nil && !isTrue {
			text, _ := browser.Evaluate[string](p.Page, "document.body.innerText") // Only for the message.
			err = fmt.Errorf("%s is false, and the page's text is %q", script, text)
		}
		return err
	})
}

func (p shopPage) waitForText(text string) {
	p.t.Helper()
	p.waitForScript(fmt.Sprintf(`document.body.innerText.replace(/[\u2068\u2069]/g, "").includes(%q)`, text))
}

func (p shopPage) submitForm(selector string, fields map[string]string) {
	p.t.Helper()
	values, err := json.Marshal(fields)
	requireNoError(p.t, err)
	p.waitForScript(fmt.Sprintf("document.querySelector(%q).checkVisibility()", selector))
	requireNoError(p.t, p.Run(fmt.Sprintf(`{
		const form = document.querySelector(%q);
		for (const [name, value] of Object.entries(%s)) form.elements[name].value = value;
		form.requestSubmit();
	}`, selector, values)))
}

func (p shopPage) pressButton(label string) {
	p.t.Helper()
	p.waitForScript(fmt.Sprintf(`[...document.querySelectorAll("button:enabled")].some((button) => button.checkVisibility() && button.textContent === %q && (button.click(), true))`, label))
}

// waitForPlayback waits until a video element has presented 10 more frames.
func (p shopPage) waitForPlayback(selector string) {
	p.t.Helper()
	p.waitForScript(fmt.Sprintf("document.querySelector(%q)", selector))
	requireNoError(p.t, p.Run(fmt.Sprintf(`{
		const video = document.querySelector(%q), counter = (window.counter = { frameCount: 0 });
		const countFrame = () => ++counter.frameCount < 10 && video.requestVideoFrameCallback(countFrame);
		video.requestVideoFrameCallback(countFrame);
	}`, selector)))
	p.waitForScript("counter.frameCount >= 10")
}

func (p shopPage) playClip(title string, minSeconds int) {
	p.t.Helper()
	p.pressButton("▶ " + title)
	requireNoError(p.t, p.Run(`document.querySelector("dialog video").muted = true`)) // A script's click permits no sound.
	p.waitForPlayback("dialog video")
	p.waitForScript(fmt.Sprintf(`document.querySelector("dialog video").duration >= %d`, minSeconds))
	p.checkPhoneLayout("clip")
	p.pressButton("Close")
}

// checkPhoneLayout saves a screenshot if SCREENSHOT_DIRECTORY is set.
func (p shopPage) checkPhoneLayout(name string) {
	p.t.Helper()
	image, err := p.CaptureScreenshot(360, 740)
	requireNoError(p.t, err)
	if directory := os.Getenv("SCREENSHOT_DIRECTORY"); directory != "" {
		requireNoError(p.t, os.WriteFile(filepath.Join(directory, "shop-"+name+".png"), image, 0o644))
	}
	p.waitForScript("document.documentElement.scrollWidth <= 360")
}

func TestShopSellsLotsInBrowser(t *testing.T) {
	testtool.FindProgram(t, "ffmpeg")
	testtool.FindProgram(t, "chromium")
	shop := startShop(t)
	defer shop.stop()
	seller := shop.goLive("Sam", "<i>Shoes</i>")
	ann, bob := shop.signIn("/", map[string]string{"name": "<b>Ann</b>"}), shop.signIn("/", map[string]string{"name": "Bob"})
	for _, bidder := range []shopPage{ann, bob} {
		bidder.waitForText("<i>Shoes</i> · Sam · live")
		bidder.waitForPlayback(".stage > video")
	}
	// A page takes the lot from the shop unless the show is live. Bob's always is, so his lots come only from cues.
	requireNoError(t, bob.Run(`{
		const parse = Response.prototype.json;
		Response.prototype.json = function () { return parse.call(this).then((value) => (value?.lots ? { ...value, state: "live" } : value)); };
	}`))

	seller.submitForm("#lot", map[string]string{"title": "<u>Boots</u>", "price": "10", "seconds": "20"})
	ann.pressButton("Bid $10")
	bob.waitForText("$10 by @<b>Ann</b>")
	bob.pressButton("Bid $11")
	ann.waitForScript(`/\$11 by @.Bob. · \d+ s/.test(document.body.innerText)`)

	seller.submitForm("#invite", map[string]string{"name": "<s>Gus</s>"})
	seller.waitForText("Remove <s>Gus</s> (invited)")
	link, err := browser.Evaluate[string](seller.Page, `document.querySelector("#invitation").href`)
	requireNoError(t, err)
	guest := shopPage{openPage(t, link), t}
	guest.submitForm("form", map[string]string{})
	seller.waitForText("Remove <s>Gus</s> (on air)")
	for name, page := range map[string]shopPage{"seller": seller, "bidder": ann} {
		page.waitForPlayback(".tiles video")
		page.checkPhoneLayout(name)
	}
	seller.pressButton("Remove <s>Gus</s> (on air)")
	guest.waitForText("Ended")
	guest.Close()
	ann.waitForScript(`!document.querySelector(".tiles li")`)

	ann.waitForText("Sold to @Bob for $11")
	bob.waitForText("Sold to you for $11")
	bob.playClip("<u>Boots</u>", 15)

	// The second lot outlasts the test, so the show's end closes it.
	seller.submitForm("#lot", map[string]string{"title": "Sandals", "price": "20", "seconds": "300"})
	bob.pressButton("Bid $20")
	ann.waitForText("$20 by @Bob")
	shop.killRelays()
	ann.pressButton("Bid $21")
	bob.waitForText("$21 by @<b>Ann</b>")
	for _, bidder := range []shopPage{ann, bob} {
		bidder.waitForPlayback(".stage > video")
	}

	// Another show enters the feed with a thumbnail and a pass. A swipe back gets the current bid from the keyed cue.
	requireNoError(t, bob.Run("performance.clearResourceTimings()"))
	otherSeller := shop.goLive("Sue", "Hats")
	bob.waitForScript(`document.querySelector(".stage:nth-child(2)")?.style.backgroundImage`)
	bob.waitForScript(`performance.getEntriesByType("resource").some(({ name }) => name.endsWith("/passes") && feed.children[1].style.backgroundImage.includes(name.split("/").at(-2)))`)
	requireNoError(t, bob.Run(`feed.scrollTo(0, innerHeight)`))
	bob.waitForPlayback(".stage:nth-child(2) > video")
	requireNoError(t, bob.Run(`document.querySelector(".lot").textContent = "", feed.scrollTo(0, 0)`))
	otherSeller.Close()
	bob.waitForText("$21 by @<b>Ann</b>")

	seller.pressButton("End show")
	ann.waitForText("Sold to you for $21")
	bob.waitForText("Sold to @<b>Ann</b> for $21")
	seller.waitForText("Go live")
	ann.waitForText("<i>Shoes</i> · Sam · ended")
	ann.playClip("Sandals", 1)
	shop.signIn("/", map[string]string{"name": "Cy"}).waitForText("Sold to @<b>Ann</b> for $21") // No frame carries its cue any more.
}
