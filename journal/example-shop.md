# The example shop

The earlier example only signed viewers' tokens. A model that tried the product as a marketplace would had to assemble the seller's page, the feed,
the webhooks and the auction from five documents. The shop does that once, through the documented interfaces only.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| One command | A script that starts `dev` and the shop | `dev -- COMMAND`, which would have to end the children of `go run`. A shop that starts `dev` would have code that no real shop has. |
| Sessions | A bearer token in `sessionStorage` | A cookie, which makes all tabs one user and needs a defence against other sites' forms |
| Passes | `Player.prepare()` on the neighbouring slides | A pass from the backend, which needs the buyer's address, and saves nothing when the page has seconds to prepare |
| The guest's page | The gateway's `/publish/` | A third page |
| Bids during a slow post | The latest replaces the unsent one | A queue of all, whose delay grows with the bids a second times the round trip |

The first version gave results the key `result`. A cue without a key is better for a clip's end, because nothing replaces it.

The browser test failed once with 403 for the last clip: the shop had signed its token in the same second as the show's end, which revokes by `iat`.
The documents said only "a later token". They now say "second", and the shop waits for it.

`dev` had no way to set a webhook's URL, no backend token, and no gateway's admin URL outside the list of nodes. It has all three now.

The aim was 600 lines. The shop has about 1,050 without its tests: 690 of Go, 260 of JavaScript, and 100 of HTML, CSS and shell.

## Times

`go run ./scripts/e2e -v -run MeasureShop -- -measure-shop`, with the cluster and three Chromiums on four shared cores, on loopback without delay or loss.

| ms | Samples | First run | The least possible |
|---|---|---|---|
| From a jump to the next slide until its first frame | 12 | 79 to 145, median 101 | Two round trips, and a decode |
| From a tap on Bid until the other bidder's screen | 24 | 125 to 460, median 427 | The presentation delay of 400, and half a frame |
| From the sale on screen until its clip's first frame | 4 | 2,252 to 5,723 | About 500, to build the clip |

Two bids took under 300 ms, probably while the new players still fired early. Two later runs gave 374 to 465 ms for bids, and 86 to 179 ms for swipes.

## The clip was the worst gap

A clip needs the segment with its last cue. That ended with its window of 4 s, up to 4.45 s after the cue, and was uploaded 0.5 to 0.75 s later.

| Option | Gain | Cost |
|---|---|---|
| Poll the index every 100 ms instead of 500 | 0.2 s on average, by calculation | Five times the reads for each waiting request |
| Windows of 1 s | 1.5 s on average, by calculation | Four times the objects for all shows, and a new storage version |
| End the segment early after any cue | The same | The same objects during every auction, because each bid is a cue |
| **End it early after a cue without a key** | See below | At most one more object for each such cue, and four for each window |

The format already allowed several segments in a window, for late frames. The cut follows from capture times, so both recorders still write the same segments.

The first run sold three of its lots at the same phase of the window. The test now sells one in each second of it. One run of each, one after the other:

| From the sale on screen to the clip's first frame | ms |
|---|---|
| Segments end with their window | 3,457, 2,372, 5,348 and 4,379 |
| They end early after the cue | 2,163, 2,389, 2,290 and 2,447 |

That is still over four times the limit. By calculation, the rest is the margin after the cue, the wait for late frames, the poll and the clip's build.
Serving the open segment from the recorder's memory would remove the middle two. The clip of a lot that the show's end closes comes later, after that end.
