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
