# The handshake of WHIP and WHEP sessions

**Problem.** A standard WebRTC viewer needs HTTP, ICE and DTLS before its first packet. We control only the answer and our half of the handshake.

## DTLS role and loss

`go test ./internal/webrtc/peer -run RandomLoss -v`: virtual time, 80 ms round trip, 5% independent loss each way, 200 seeds,
our own agent with the same settings on both sides. Time from the first ICE check to the first decrypted packet. The two middle
rows needed an edit of `flightCopyCount` or `flightInterval`.

| Flights | Relay is DTLS server, p50 / p90 / p99 ms | Relay is DTLS client |
|---|---|---|
| One copy, 1 s timer (pion's default) | 240 / 1,240 / 3,240 | 160 / 1,160 / 3,160 |
| One copy, 100 ms timer | 240 / 340 / 540 | 160 / 260 / 460 |
| Two copies, 1 s timer | 240 / 290 / 310 | 160 / 180 / 230 |
| Two copies, 100 ms timer | 240 / 290 / 310 | **160 / 180 / 230** |

The role alone saves a round trip: the ClientHello leaves with the first Binding response, and media follows the relay's Finished.
The timer adds nothing to the copies here. We kept it because a burst takes both copies, and a browser sends only one.

Not built: staying the server and sending SRTP before the client's Finished. It reaches the same two round trips, but sends media
before the viewer's certificate is checked.

## A failure: the copies stalled ffmpeg

We assumed that a duplicate record is harmless. ffmpeg 9.0.2 connected, and then ran at 0.06 times real time in either role. Our
first guess, its passive role, was wrong. `strace` showed it reading the second copy of our last flight after its handshake,
answering with an application record, and from then on blocking in `poll` before every frame until our next receiver report.

Hosts therefore get `AvoidDuplicateFlights`: one copy and a 1 s timer, since a needless retransmission would do the same. The cost
is the first row's tail for a host on a lossy link. A network that duplicates that one datagram should still stall ffmpeg; we did
not test it. [real-publishers](real-publishers.md) later did, and replaces this for ffmpeg.

## Address validation

An ICE-lite agent sends no checks, so the holder of a viewer token could nominate a forged source address and direct 2 Mbit/s at
it. The relay answers a check from a new address with its own check, within 3 times the bytes received, plus 1,000 bytes once per
session for the ClientHello. At a join this overlaps the handshake and costs nothing. After an address change it adds up to one
round trip. A handshake whose flights all went to one address is accepted as proof too, for encoders that answer no checks.

## Releasing DTLS state

`go test ./internal/webrtc/peer -run '^$' -bench Connect -cpu 1 -benchtime 500x -count 3`, on a busy machine:

| | Three runs |
|---|---|
| Heap and stack per peer, with pion's connection | 55.1, 53.5, 53.5 KB |
| After the release | 4.3, 2.7, 2.8 KB |
| Allocations per connection, both sides | 3,876, 3,868, 3,868 |

The state goes 3 s after the last DTLS datagram, once the remote has sent valid SRTP or SRTCP. Closing pion's connection at that
moment yields an encrypted close_notify, which we keep for the end of the session. The cost: a later close_notify from a viewer
cannot be authenticated, so a viewer that sends no DELETE is noticed only by its silence. Hosts set `KeepDTLS`.

## Viewers that leave without DELETE

Such a viewer got media for 12 s and held its slot for 30 s. The SDK's timeout of 5 s would by itself pause working viewers:

| Client | Longest silence, from its source |
|---|---|
| pion | 2 s between checks (`defaultKeepaliveInterval`), and RTCP every second |
| Chromium | 2.5 s between checks (`STRONG_AND_STABLE_WRITABLE_CONNECTION_PING_INTERVAL`) |
| Firefox | About 5 s between checks (`NR_ICE_CONSENT_TIMER_DEFAULT`) |
| GStreamer | 25 s between libnice's keepalives (`NICE_AGENT_TIMER_TR_DEFAULT`), and up to 1.5 times 5 s between RTCP reports (`RTP_STATS_MIN_INTERVAL`) |

ffmpeg 9.0.2 has no WHEP input. The relay now sends its own ICE checks after 3 s of silence, which every full agent must answer, and stops the
media and frees the slot at 5 s. With the relay modified to ignore all other input, all four clients answered within 5 ms each time, for at least
18 s. A viewer that has never answered a check gets 12 s. Hosts get no such checks. The cost: an outage of only the uplink stops video after 5 s, not 12.

## Open

WebRTC datagrams carry no shard selector, so most of a viewer's feedback, and of a host's media, is copied to the owning shard.
Placing the session on the shard that the kernel chooses would avoid that. [show-cost](show-cost.md) has the cost for hosts.
