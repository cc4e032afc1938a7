package e2e

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
)

var measuresShop = flag.Bool("measure-shop", false, "run TestMeasureShop")

// evaluateTime returns the value of a script in milliseconds.
func (p shopPage) evaluateTime(format string, arguments ...any) int {
	milliseconds, err := browser.Evaluate[float64](p.Page, fmt.Sprintf(format, arguments...))
	requireNoError(p.t, err)
	return int(milliseconds)
}

// TestMeasureShop gives the figures of journal/example-shop.md. All pages read the same machine's clock.
func TestMeasureShop(t *testing.T) {
	if !*measuresShop {
		t.Skip("a measurement that needs idle cores: select it with -measure-shop after a change of the shop or the player (journal/example-shop.md)")
	}
	const waitForText = `new Promise((resolve) => new MutationObserver(() => document.body.textContent.includes(%q) && resolve(Date.now())).observe(feed, { subtree: true, childList: true }))`
	shop := startShop(t)
	defer shop.stop()
	seller := shop.goLive("Sam", "Shoes")
	bidders := []shopPage{shop.signIn("/", map[string]string{"name": "Ann"}), shop.signIn("/", map[string]string{"name": "Bob"})}
	var bidTimes, clipTimes, swipeTimes []int
	for lot := range 4 {
		// Each lot is sold in another second of the recording's windows of 4 s.
		time.Sleep(time.Until(time.Now().Truncate(4 * time.Second).Add(time.Duration(4+lot) * time.Second)))
		seller.submitForm("#lot", map[string]string{"title": fmt.Sprint("Lot ", lot), "price": "10", "seconds": "10"})
		for index := range 6 {
			bidder, other := bidders[index%2], bidders[1-index%2]
			bidder.waitForText(fmt.Sprint("Bid $", 10+index))
			requireNoError(t, other.Run(fmt.Sprintf("void (window.seen = "+waitForText+")", fmt.Sprintf("$%d by", 10+index))))
			tapTime := bidder.evaluateTime(`document.querySelector(".bid").click(), Date.now()`)
			bidTimes = append(bidTimes, other.evaluateTime("seen")-tapTime)
		}
		clipTimes = append(clipTimes, bidders[0].evaluateTime(`(async () => {
			const saleTime = await `+waitForText+`, video = document.querySelector("dialog video");
			await `+waitForText+`;
			video.muted = true, document.querySelector(".clips button").click();
			await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
			document.querySelector("dialog").close();
			return Date.now() - saleTime;
		})()`, "Sold to", fmt.Sprint("▶ Lot ", lot)))
	}
	bidders[1].Close()
	shop.goLive("Sue", "Hats")
	bidders[0].waitForText("Hats")
	for index := range 12 {
		time.Sleep(1700 * time.Millisecond)
		swipeTimes = append(swipeTimes, bidders[0].evaluateTime(`new Promise((resolve) => {
			const startTime = Date.now(), stage = feed.children[%d];
			stage.querySelector("video").requestVideoFrameCallback(() => resolve(Date.now() - startTime));
			stage.scrollIntoView();
		})`, 1-index%2))
	}
	slices.Sort(bidTimes)
	t.Logf("ms from a bid to the other screen: %v\nfrom a sale on screen to its clip's first frame: %v\nfrom a swipe to the first frame: %v", bidTimes, clipTimes, swipeTimes)
}
