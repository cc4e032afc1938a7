# A waiting host took the show during an upgrade from 0.3.0 (open)

- **Found by** a model that tested the fixes of the hosts' order.
- **Symptom.** On a440b97, a second host had replaced the first, and an encoder with the first one's token waited. During a rolling upgrade, that encoder took the show in 20 of 20 shows, and the newer host got 410 in 10.
  A rolling restart on a440b97 alone has the takeover too, without the 410. On today's code alone it has neither.
- **Cause.** Not traced. By reading, a440b97 stores no order of hosts, so a new relay takes the waiting encoder's reconnection for a new host.
- **State.** There is no attempt and no test yet. The upgrade steps say to stop such encoders first.
