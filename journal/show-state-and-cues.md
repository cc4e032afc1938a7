# A show's state, webhooks and cues

A marketplace needs to tell viewers why there is no picture, to hear of the same in its backend, and to start a flash sale at one moment
of the video. The constraints were 400,000 viewers, no new cost per packet, and released SDKs and relays that must keep working. The
options below were compared by reasoning; only the chosen ones were built, and none of this was measured under load.
[show-log](show-log.md) has since replaced the storage of cues and of pending events.

## Cues

| Option | Outcome |
|---|---|
| Players poll a gateway | 400,000 requests a second at one poll a second, and a browser's RTP timestamps differ per session, so it cannot find the frame. |
| A CSRC announces the cue, and the player fetches it | The same herd, once per cue, within the playout delay. |
| A cue track, and a data channel for browsers | Needs SCTP on relays, delivery state per viewer, and a way around released relays. |
| **An SEI message in the video** | Chosen. The frame is the clock, and relays, repair and caches need no change. |

The origin writes the recent cues into the next picture of every rendition, and into every keyframe. Each join, skip and change of
rendition starts at a keyframe, so one rule covers all viewers who missed the frame. A player tells "missed while offline" from "posted
before I joined" by the cue's age. The price is at most 5 KB on each keyframe, and no cues without video. The origin disables the marker
in a host's own frames: a seller who restreams a recording would otherwise repeat its sales.

Cues first looked like a field of the origin's record, but a record must fit a gossip datagram of 1,120 bytes. They use one RPC to the
same three directory relays instead. A new origin reads them there, and an origin with cues writes them back every 2 s.

A browser reads the SEI in an encoded transform, only if the app has set `onCue`. The player waits until the worker runs, because a
transform whose worker a page's policy has blocked would pass no video.

In `TestShoppingShowFromStartToEnd` on loopback, Chromium fired at the cue's own frame in 8 of 8 cases. With the race detector it dropped
frames, and fired at most one frame (33 ms) later. The test at first passed even if a new origin discarded the directory's answer, because
in a small region the origin is a replica and received its own request. An origin now takes only the cues that a request carries.

## Deleted cues

A joiner starts at the cached keyframe, and fires its cues although the backend had deleted or replaced them since. For an auction, that shows a sold lot as open.

| Option | Outcome |
|---|---|
| The origin requests a keyframe at each deletion | Many encoders ignore the request, and bids are too frequent. |
| The relay rewrites the cached keyframe | Parity and a resume within a frame need the same bytes at every relay. |
| The player waits for a capture time after its join | A browser that catches up gets timestamps of the present, so it cannot tell. |
| The player waits for a write time after its join | Built, and dropped. While a show has a keyed cue, a frame in each 100 ms states when the origin had it, which costs 3 kbit/s. |
| **A cue belongs to its frames** | Kept. A joiner fires what a viewer who had joined at that keyframe would have. |

In [the experiment](../experiments/cue-join-filter/README.md), the player drops the keyed cues that the latest list lacks. The deletion of the last cue writes an empty list. A joiner's cues are later by the transfer of its backlog and up to 100 ms,
and by any time by which the origin's clock trails that of its relay. They wait for a silent host, because no frame could carry a deletion. Cues of a show without keys do not wait.

An origin that resumes after a pause reads its queued frames before the registry's messages. So its keyed cues have a lease of 750 ms, which the relay's ticks renew. After a pause,
they return with a decision or an answered heartbeat. They also return after 4 s without either, because the confirmed cues would otherwise be missing for as long as the voters are.

We merged that design, and took it out again. It breaks the stronger promise that no viewer sees a frame without the confirmed cues before it (`confirmed_cue_lost`), for every joiner of a show with a keyed cue.
The load tool would not have shown that, because it reads the cues below the SDK's filter. The gain is small: a deletion never takes a cue back from the viewers who have fired it.

## State

Media means live. The SDK already sends a check every 8 s, so one appended byte in the answer gives it the other states. A browser
gets no RTP while the host is absent, which rules out a CSRC. It asks a gateway once if it starts without media, and about every 25 s
during an absence, which ends after 60 s. A gateway makes one directory lookup a second for all viewers of a show.

The first version reported `live` and then `not_started` to a waiting SDK viewer, because the receiver's frame time starts at its
creation and not at zero. The test on real processes found that.

## Webhooks

An origin cannot report its own death. Directory relays could, but then 1,500 relays would need the secret and a route to the backend.
Gateways are few, and already get their region's announcements. Each derives the same ID and sequence from the record's generation, so
they need no leader: they wait 3 s per rank, and the one that delivers tells the others.

A host can return before gossip finds its origin dead, so a new generation always closes the previous one with `host_reconnecting`. A
paused origin returns in the same generation, so the sequence also counts such returns. A WHIP `DELETE` does not mean `ended`, because
clients also send it when they reconnect. Pending events are not on disk; a second gateway and the state in `/audience` cover that.
