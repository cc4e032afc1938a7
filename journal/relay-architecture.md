# The relay's shape

These choices were made before any measurement, from arithmetic. The last section lists what the first runs corrected.

## Frames, not packets
The first design cached RTP packets, with a stream position in a header extension. We cache whole frames instead.

- A cache of frames has no holes, so no relay forwards a gap or relays a NACK upstream for its viewers.
- A frame can be cut into equal chunks. UDP GSO needs equal sizes, and so does Reed-Solomon.
- Parameter sets, padding, refragmentation and rendition switches are handled once, at the origin.

The cost is store-and-forward: each hop waits for a whole frame, and for its repair. A viewer needs frames in order anyway.
Live delay p95 is 585 to 670 ms on two hops, of which 250 to 470 ms is the playout buffer.

## One SRTP stream for the SDK, without RTX
A chunk is named by track, position and index, and a repair is that chunk, or a parity chunk, under the next SRTP index. The sender
needs no second SSRC, P3 holds by construction, and a viewer can ask a new relay for what the dead one did not deliver. WHEP viewers
get standard RTX.

## One sealed window, not eight tickets
A sealed ticket has about 160 bytes and a 32-byte secret. Eight exceed a datagram. One sealed value names a range of epochs, and each
epoch's keys derive from the window's secret. The store still redeems each epoch once.

## The viewer drives every exchange
The relay answers each copy of a request and retransmits nothing, so it has no handshake timers, and the amplification limit is a
counter. Tickets are requested after the first frame. In `showtime`, that cut ticket calls from 156,000 to about 7,000, because most
joiners there leave first.

## Handshakes on the shard, not in a pool
A pool of goroutines competes with the shards on equal terms, and Go preempts only after 10 ms. A queue inside the shard gives strict
priority: media, then resumes, then joins, four handshakes at a time. The delay of that queue is the admission signal. Browser
handshakes use a pool, because pion's DTLS runs its own goroutines.

## Steering in the kernel
The connection ID's high byte selects the shard. A classic BPF program on the `SO_REUSEPORT` group reads it from STUN and SRTCP, so an
address change never moves an SDK viewer to another shard. WebRTC datagrams have no such field and are passed to their owner.

## Wrong guesses
- **"Scheduling the session is as good as sending."** After a resume's flight, the session went to the back of the due list. Under
  overload the first packet followed 40 to 230 ms later, and the audit counted up to 3 round trips. The shard now sends at once.
- After that, 1 of 6,477 resumes still counted 2: its first packet left 34 ms behind the flight, on a machine that was short of cores.
  We infer a preemption between two messages. The flight's last copy is now padded, so that it shares a GSO send with the first
  packet. That costs about 800 bytes of the first round trip's budget.
- **"The old relay can stop after the client's Finished."** It stops at the redemption now; see session-simulation.md.
