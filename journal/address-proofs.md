# Address proofs and credits

## Problem
A relay sends a new path at most 3 times what it received, until the path echoes a challenge. Five padded copies of a resume earn 18 kB, and the rest of the
backlog waits a round trip. On the 200 ms link, that wait was enough to make 47% of the viewers notice a NAT rebinding.

## Design
Each Grant carries a proof of the viewer's IP address, and a restart or resume with a matching proof is credited a keyframe's worth of budget.
docs/protocol.md has the limits. [recovery-timing](recovery-timing.md) has the gain of credits by themselves.

- **A request carries up to three proofs.** A phone does not know its public address, and gets a new link number when it returns to an earlier network.
  The request is padded anyway. Our scenarios give each switch a new address, so this gain is not measured.
- **The relay asks the ledger when media can start, and again at each copy of the request.** A refused or rejected resume then costs its address nothing, and
  a viewer behind a busy carrier NAT gets a second chance once its neighbours' validations have raised the limit.
- **Only the credited path settles a credit.** Otherwise a viewer behind a carrier NAT could direct credits at a neighbour's port and settle them from its own.
- **The SDK still sends its padded copies.** It cannot know whether the relay will grant a credit, or is of version 0.1.0.

## The allowance grows with validations
In 0.2.0 every address could leave two credits a minute unvalidated, however many viewers it had. Two abandoned joins, or a relay that paused for 2 s, cost a
carrier's address its joins in one round trip for 65 s, and eight cost it 244 s. Now each validation cancels one penalty, or is saved for a later one.

A spoofer causes no validation, so it still reflects two credits a minute. A client behind the same NAT can buy one credit to a neighbour's port with each
validation. We considered a lower exchange rate, but a validated client can already draw a whole stream to that address.

## On real processes
These are the relays' counters at the end of three runs each at `cores8`. Half of the viewers share 16 IP addresses. Nearly all mismatches are network switches.

| Scenario | Matching proofs | Mismatches | Credits | Never validated |
|---|---|---|---|---|
| `experience` | 1,933 | 568 | 1,896 | 1 |
| `crash-herd` | 3,200 | 111 | 2,914 | 15 |

## Checks of the bound
| Check | Shown to fail by |
|---|---|
| The session simulation allows a path 3 times its bytes, plus one credit for each request whose proof names the path's IP address. | `defectCreditsWithoutProof` |
| It also limits the credits that one IP address leaves unvalidated. `TestSpoofedPortsGetFewCredits` tries 12 ports. | A ledger that always grants: 10 unvalidated credits, against a limit of 4 |
| The audit of a load run has `amplification_exceeded`. It sees neither public addresses nor NAT rebindings, so it checks only the first bound, with the largest credit. | A relay that grants credits without a proof, in `TestAuditDetectsMutations`: 44 of 462 paths |
