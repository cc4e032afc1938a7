# A cap on sessions per subject

## Problem
One account should not play on any number of devices, and its sessions land on different relays.

## Options
None was timed; the first two fail on the design's own terms.

| | Why not, or what it costs |
|---|---|
| Count in the ticket store at admission | Puts the store on the join's critical path, and joins must work without a quorum. |
| Count at each relay | A cap of 2 becomes 2 per relay. |
| Report to one relay per subject, which names the sessions to close (chosen) | An extra session plays for up to 12 s. |

The state is soft: each relay reports its playing sessions every 2 s, so a dead relay needs no clean-up. A new session does not count
for 8 s. Without that, a phone that vanished and joined again would count twice, and close the account's oldest session on another device.

## Limits
The cap is per region. A modified client can join again after each eviction; revoke its subject.
