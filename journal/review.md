# Independent review of the changes after 0.2.0

A reader who had written none of the code read the product changes. A second reader then read the AVX2 assembly, the SDK's viewer and sender, the web player and publisher, `cascade`, `udpio` and `relay/native`. A third read the changes after 89a4d2d. All were models.

## Defects

| Defect | Evidence | Fix |
|---|---|---|
| Placement subtracted an origin that was not open from totals that did not include it. | In a region of three relays, the others' load limit was -850 instead of 1,150. | One predicate for both places. |
| Two new gossip fields took a relay with long IPv6 addresses past memberlist's 512 bytes. Its drain or isolation was then not gossiped. | 533 bytes. | Gossip has 8 of the fingerprint's 32 bytes. Gateways of both versions only compare it. |
| The kernel steers a STUN request by its transaction ID, so each consent check moved its WebRTC session to a random shard, and the next RTCP packet moved it back. | Reading. | Sessions do not follow STUN. |
| The show log kept three versions of each event for a day, and all counted toward the 1,000,000 entries at which cues are refused. | Three versions after a compaction. | Compaction keeps each key's last version. |
| A node that exited with its standard input lost its buffered log lines. | Reading. | It flushes first. A fatal error's message does not pass through the buffer. |
| The admin API's description allowed a `ttl_seconds` after which a revoked host could reconnect with its admission. | Reading. | [A short admission that is renewed](#a-revoked-host). |
| An accept error, such as the open file limit, stopped `liverelay ingest` with all its shows. | `ServeRTMP` returned at the first `EMFILE`. | RTMP and the store share a listener that retries. ICE-TCP and `net/http` already retry. SRT and HTTP/3 open no descriptor per connection. |
| The browser's `Publisher` did not use the admission, and CORS hid its header. | With an expired token, the show did not return after its origin was killed. | It repeats an offer that got 401 with the admission, and renews that. |
| One redirect notice during a silence counted as an evacuation, because its duration was measured from the recovery's start. It also kept a join in another region alive. | Beside full relays, silences of 1.5 to 2.1 s ended in the other region 7 of 7 times with a notice, and never without. | The duration counts from the first notice, and an optional move cancels a change of region. |
| A page kept one DTLS certificate for all joins with a pass, beyond its 30 days. | With an expired one, `RTCPeerConnection` throws, and the player does not fall back to a POST. | It is replaced before it expires. |
| After a resume or a restart, a viewer with live audio and old video, as during a suspension, got no audio until the sender's clock had crossed the cached GOP. | 1.7 s into a GOP, audio fell behind by 340 ms at 20 Mbit/s and by 1,580 ms at 0.3 Mbit/s. | Live audio stays ahead of the old video. |
| A WHEP session that changed its shard just as an overload ended kept its limits until the next overload. | The target shard had lifted its limits first, so the video stayed suspended. | The target applies the plan once more. |
| A shard kept dropping requests after its socket was empty. Under a quota with waits of 125 ms, it would have dropped each one instead of refusing it. | Reading. | The drops end with the backlog. |
| The cap on a full uplink also selected the scheduling slack for viewers with an overload hint, who had none. | Reading. | Only a lack of CPU time selects it. |

### A revoked host

An admission lasted 30 days, and a revocation can be as short as its `ttl_seconds` plus a day.

| Option | Verdict |
|---|---|
| Keep every revocation for at least 30 days | A revocation does not know the role, so viewers' entries would fill the list too. A host that left weeks ago could still return. |
| Accept a token for a fixed time after its expiry | A show that lasts longer is dropped at its next reconnect. |
| An admission of one hour, renewed each minute unless revoked (**chosen**) | It expires before the shortest revocation. Admissions are never stored, and 0.2.0 has none. |

A renewal does not ask the origin whether the session exists. An offer renews too, so that would stop nobody.

### Log lines at a crash

Go has no hook for a panic in another goroutine or for a fatal runtime error.

| Option | Verdict |
|---|---|
| A deferred flush in every goroutine | It misses libraries' goroutines and fatal errors. |
| Write directly | A blocked reader stops a shard. |
| The caller waits for the writer goroutine, for at most 50 ms per 10 s (**chosen**) | Session records do not wait, so that a burst still shares system calls. A crash loses the records of all open sessions anyway. |

## Left as they are

- A token shared under a limit of 1 gets about 4 streams for 20 s, which the guarantees now state. The excess is three grace periods, and one phone that vanishes and returns uses most of one. A smaller excess would close an honest viewer after fewer retaps.
- The AVX2 code, `udpio`, `cascade` and `relay/native` gave no defect. The duplicates in these packages are blocks of constants and ten lines of assembly.
- An SDK of 0.2.0 takes `ShowSuspended` for a relay without the show. On a full backbone, its viewer of a show without audio may make trial moves within the region.
- The metrics `liverelay_address_loans_*`, the label `no_room` and the path `/v1/isolation/witness` keep their names, because 0.2.0 has them. So does the gateway's "has room", which browser players match.

## Names

"Home" now means only a viewer's region. A small show's highest-ranked relays are its *primaries*, and the relay that tracks a session's epochs is its *registrar*. "Released" means only that a resource was freed.
