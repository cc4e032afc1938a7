# Stateless gateways

**Problem.** Any gateway must serve any session, and a join must not wait for gossip to notice a dead relay. These choices come
from reasoning and fault tests, not from measurements.

| Question | Choice | Rejected |
|---|---|---|
| Finding a session | Its URL has the relay's ID, looked up in the region's membership | A signed node address would work across regions, but publishes internal addresses |
| Authorizing PATCH and DELETE | The relay compares the token's hash with the admitted one | Verifying the token again would break ICE restarts after its expiry |
| Parsing SDP | On the gateway, which sends the relay only the result | On the relay it competes with playing viewers |
| A relay that does not answer | The next is asked at once after an error, and in parallel after 150 ms. A late success is deleted. | A short timeout would fail joins that are only slow |
| When a host replaces another | At its first frame | At the POST, a hedged or failed offer would end a live show |
| The H.264 profile in a WHEP answer | The most capable one offered | Matching the current SPS fails when the host starts late or reconnects with another profile |
| A show that is not live | Accept the viewer and wait | WHEP's 409 makes a waiting crowd poll, and then join all at once |

## A replaced publisher must not reconnect
Two `liverelay publish` commands replaced each other without end, because close_notify carries no reason and the command ignored the
410 that its DELETE got. It now waits for that response: 2 s after a close_notify, and 250 ms after silence, in case the close_notify was lost.

- Reconnecting in parallel and stopping at a late 410 would save the 250 ms. It was rejected, because a host's new connection replaces its
  own old one, so the host could stop itself.
- Honouring every 410 would have ended a host that stalled for 3 s beside a standby. The origin record now marks a standby, and its
  takeover is not final. A node of the previous version drops that mark, so behind one the stalled host exits and the standby plays on.
