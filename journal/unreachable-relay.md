# A relay with a wrong advertised address

**Problem.** Such a relay is healthy in gossip and has no viewers, so placement prefers it. One of three took half of the browsers,
which waited for the player's 8 s timeout. Nothing was logged.

| Option | Result |
|---|---|
| The relay probes its own address | Not built. Behind a NAT without hairpinning, every relay would fail. |
| The relay counts answers that no ICE check follows | Not built. It sees what viewers see, but costs viewers to learn of the fault and of its repair. |
| Gateways probe each relay | Chosen. It costs no viewer, and released relays answer it. |

A gateway may have no route to the public addresses either. So a relay counts as unreachable only while another answers in the same
address family, and it is tried last instead of removed. A region in which every address is wrong therefore raises no alert; `doctor`
finds that. The probe is a check for an unknown connection. The SDK's probe request would have counted as a refused join at each
origin-only relay, and could have fired that alert.

The player covers addresses that only one viewer cannot reach. It gives up after 600 ms without an ICE answer, and posts again with
`avoid`. Keeping the first session beside the second would be faster on a slow link, but two sessions evict each other under
`max_sessions_per_subject`, and two hosts replace each other. So the timeout grows with the duration of the POST, and doubles.
With 700 ms, the second offer came after 1,043 ms in one run on a busy machine.

Reading the recovery path showed two more waits. After a close_notify the player asks for the reason with DELETE, which took the
gateway's 3 s timeout when the relay was isolated; it now takes 0.5 s. The next offer also lacked `avoid`.

Relays at first lacked these results: see [the fix](bugs/redirect-to-unreachable-relay.md).

With 62 gateways, each relay got 44 reports a second about relays that had died. Now only the five gateways with the lowest IDs report. The 10 s before a report counted from the last answer,
which in that region could be 8 s before the failure, and now count from the first failure. The warning also waits for them: after 20 deaths, gateways on busy machines had each logged it 24 to 315 times.
