# Independent review of the changes after 0.2.0

A reader who had written none of the code read the product changes. The AVX2 assembly, the SDK's viewer and sender, and the web player were not part of it.

## Defects

| Defect | Evidence | Fix |
|---|---|---|
| Placement subtracted an origin that was not open from totals that did not include it. | In a region of three relays, the others' load limit was -850 instead of 1,150. | One predicate for both places. |
| Two new gossip fields took a relay with long IPv6 addresses past memberlist's 512 bytes. Its drain or isolation was then not gossiped. | 533 bytes. | Gossip has 8 of the fingerprint's 32 bytes. Gateways of both versions only compare it. |
| The kernel steers a STUN request by its transaction ID, so each consent check moved its WebRTC session to a random shard, and the next RTCP packet moved it back. | Reading. | Sessions do not follow STUN. |
| The show log kept three versions of each event for a day, and all counted toward the 1,000,000 entries at which cues are refused. | Three versions after a compaction. | Compaction keeps each key's last version. |
| A node that exited with its standard input lost its buffered log lines. | Reading. | It flushes first. A fatal error's message does not pass through the buffer. |
| The admin API's description allowed a `ttl_seconds` after which a revoked host could reconnect with its admission. | Reading. | The description now requires the default for a publisher. |

## Left as they are

- Nothing enforces that `ttl_seconds`, because a revocation by subject or token ID does not know the role.
- An SDK of 0.2.0 takes `ShowSuspended` for a relay without the show. On a full backbone, its viewer of a show without audio may make trial moves within the region.
- A panic or a second signal loses the log lines that are still buffered.
- An accept error, such as the open file limit, stops `liverelay ingest` with all its shows.
- The metrics `liverelay_address_loans_*`, the label `no_room` and the path `/v1/isolation/witness` keep their names, because 0.2.0 has them. So does the gateway's "has room", which browser players match.

## Names

"Home" now means only a viewer's region. A small show's highest-ranked relays are its *primaries*, and the relay that tracks a session's epochs is its *registrar*. "Released" means only that a resource was freed.
