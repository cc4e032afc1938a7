# An SDK that looks healthy and plays nothing

## Problem
The SDK's only test of health was that packets arrive. Four states passed that test, or never reached it, while the viewer had no picture.

| State | Cause | End now |
|---|---|---|
| The relay is cut off from the other nodes. | It keeps sending keepalives. | A move to a relay that has the show. |
| Restarts succeed, and nothing decrypts. | After 2^15 lost packets the viewer estimates the wrong rollover counter. Each answered restart ended the recovery, so it never came to a resume. | A resume at the third restart without an authentic packet. A child relay stops and joins again. |
| A rejoin after a rotation of the root key. | Untrusted certificates stopped only a viewer that had never joined. | A new bootstrap document from the app, or `ErrUntrusted`. |
| A network with one address family. | Entries were tried in the resolver's order, and send errors were only counted. | Interleaved families, demotion at a send error, and NAT64 synthesis. |

Reading every wait in the engine found two more. A token callback that kept returning the expired token was retried without any event, and a `TokenSource`
that blocked withheld `OnStop`. To cover the states that we have not found, the app gets a `stall` event after 2 s without a frame, whatever the reason.

## A cut-off relay or a silent host
The viewer sees the same in both cases. These options were compared by reasoning, and only the last was built.

1. **Move after a gap, with backoff.** It needs nothing from the relays. But a host who pauses for 2 s then causes one resume and one store write for
   each of 400,000 viewers.
2. **Let the viewer's own relay say whether it gets the origin's heartbeats.** A relay that knows this already releases its viewers. The SDK's
   rule is for the relay that is wrong about itself.
3. **Ask other relays.** The answer to a probe says whether the show is active there, idle, or not carried. The viewer moves only to an active relay.

A small show may be on one relay only, and relays of 0.1.0 do not answer the question. So where no relay says idle, option 1 remains as a fallback, at most
twice in one stall. A large show is on many relays, so its audience never takes that path.

In `stall_test.go` (virtual time, RTT 50 ms), the viewer plays again within 3 s if a relay of its region has media, and within 7 s if only another region has
or nobody knows. Three minutes of a silent host cause no move, or two where nobody knows.

## Other decisions
- Trying neighbouring rollover counters would also repair the second state. It makes each forged packet cost several decryptions, and cures only that one cause.
- NAT64 translation is in the client's socket, not in its resolver, because redirects and alternates are IPv4 literals too. The prefix is looked up at
  the first failed IPv4 send, so other networks pay no DNS query.
- A failed address family is moved to the end of the list, not removed. A phone without signal fails on both.
