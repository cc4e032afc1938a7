# Guests

## Problem

A show had one publisher. A marketplace puts a co-host or a buyer on camera, and an app had to run a second show for that: a second token for each viewer, who was then counted twice, with
no way to learn who is on, and with the host hearing the guest at the audience's delay.

## Options

Only the first was built. The others were rejected on their design, without measurements.

| Option | For | Against |
|---|---|---|
| **Linked shows** | The origin, tree, failover, renditions, resumes and recorder of a guest are those of any show. A guest's failure cannot touch the host's session. | One session per viewer and guest, and a join storm when a guest enters a large show |
| More tracks in the parent's session | One session, one congestion controller, and no join storm | Positions, generations and the cache assume one origin. Each guest would have to reach the host's origin, and fail with it. WHEP needs a renegotiation per guest, and a join with a pass has a fixed offer. |
| Mixing on a server | Every player works unchanged | A decoder and an encoder for each show, with their delay. The app loses the layout, and the participants still need each other unmixed. |

## Decisions within linked shows

**The routes decide, and not the registry.** The first design had the registry settle a race for the fourth position. But each origin has all routes, and a route has its publisher's first offer time. So each guest's
origin sorts the parent's guests, and closes its own if it is fifth. That needs no new command or index in the registry, and holds without a majority. The registry only renames a guest's events.
The parent's end needs no cascade either: a guest's identity names the parent, so the revocation covers it, also before it connects.

**A name is not a link.** A session that was admitted for guest G of P must get nothing of G's next publisher. A periodic access check would leak up to 500 ms. A check at each poll was still not enough, for two reasons:

- A subscription delivers the frames of a new generation before its route has arrived. A guest's feed now drops those.
- The cache can hold the previous publisher's frames when the link begins. They are removed then.

The check and the read share a read lock, which only sessions of guests take. A composite stream name, P/G, would have avoided all this. But the interface names a guest by its `show` alone, and a token for that name plays it.
The egress server does use such a name for live segments and thumbnails, and stores the parent in each entry of a recording.

**Tickets hold hashes.** A sealed ticket may have 255 bytes, and had 217 with the longest name. Two hashes of 16 bytes fit, and two names do not. A pass has no spare byte, so it stays the parent's: a relay that
cannot open it for the guest tries the route's parent. A publisher's token gets no pass, because that could not name the participant whose removal must close the session.

**The list is in the audio too.** The design had it only in video, like cues. A viewer in the background or on a weak link gets no video, and is the one who most needs a new guest's sound. With two carriers,
"a keyframe without a list means none" became wrong, because a cached keyframe can follow newer audio. So each list has a revision, which starts at the generation, and an empty list is written explicitly.

**`guest_sequence`, not `sequence`.** Backends keep a show's highest `sequence` as its state, and these events have the parent as their `show`.

## Times

One run on loopback, with two relays, all nodes and SDK viewers on four shared cores, and the demo clip. They show that the server adds no wait, and say nothing of real links or a full relay.

| From | To | Time |
|---|---|---|
| The start of `liverelay publish`, 4 guests | `guest.joined` at the backend | 42 ms |
| The same | The list at a viewer, behind its playout buffer | 392 to 417 ms |
| A join of a guest, without a pass | Its first frame | 5 to 10 ms |
| 150 such joins, started back to back | The first frame | 11 ms at the median, and 30 ms at most |
| `DELETE` of a guest | Its viewer's `guest_left` | 45 ms |

The join storm of a large show was not measured: the load generator has no guests.

## Wrong guesses

- The ticket's buffer had exactly the capacity for a show name. The link made it grow, so the nonce's binding went into the old array, and no guest's ticket opened. Joins worked, and only the tests of a ticket and of a relay's death showed it.
- A subject is user text inside a frame in which players search for markers. `liverelay-time-1900` as a subject would have set the presentation delay. The writer escapes the prefix.
