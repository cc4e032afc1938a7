# Events were lost while the origin's region had no gateway

**Found by** a model that tested the backend API, and one that tested upgrades.

**Symptom.** A standby's takeover gave no `show.live`, and a short show gave no event. After an upgrade from 0.2.0, a show whose host had just left never got `show.ended`.

**Cause.** Other regions left a generation's first event to the origin's region without a timeout. A tracker ignored the record of a host who had gone if the log had no event.

**Fix.** Directories pass the changes of remote records to their gateways, and all their old records to a gateway that starts. A gateway reports a generation without an event, from another region after 10 s.
While a region has no gateway, its directories also keep each show's earlier hosts, up to 64 for an hour, and the next gateway reports those that the log lacks.

**Cost.** When webhooks are first configured, the backend gets the events of earlier shows.

**Tests.** `TestOtherRegionReportsForARegionWithoutGateways`, `TestGatewayReportsAShowThatEndedBeforeItsStart` and `TestGatewayReportsEachHostFromBeforeItsStart`.
