# Events were lost while the origin's region had no gateway

**Found by** a model that tested the backend API, and one that tested upgrades.

**Symptom.** A standby's takeover gave no `show.live`, and a short show gave no event. After an upgrade from 0.2.0, a show whose host had just left never got `show.ended`.

**Cause.** Other regions left a generation's first event to the origin's region without a timeout. A tracker ignored the record of a host who had gone if the log had no event.

**Fix.** Directories pass the changes of remote records to their gateways, and all their old records to a gateway that starts. A gateway reports a generation without an event, from another region after 10 s.

**Cost.** When webhooks are first configured, the backend gets the events of the last hour's shows. Of several hosts that come and go without any gateway, only the last is reported.

**Tests.** `TestOtherRegionReportsForARegionWithoutGateways` and `TestGatewayReportsAShowThatEndedBeforeItsStart`.
`TestGatewayReportsEachHostFromBeforeItsStart` shows the unreported host as an expected failure.
