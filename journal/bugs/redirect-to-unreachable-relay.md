# Relays sent viewers to a relay with a wrong advertised address

**Found by** the model that built the [gateways' probes](../unreachable-relay.md).

**Symptom.** Such a relay has no viewers, so other relays preferred it in redirects and alternates.

**Cause.** Only gateways knew the results of their probes.

**Fix.** Gateways report them to the relays, which count such a relay as not open. It stays a last resort. All gateways must agree, because behind a NAT without hairpinning each misses the relay on its own host.
A relay that has answered before is reported only after 10 s, because an overloaded one drops probes.

**Cost.** While a relay is unreachable, each gateway sends each relay up to two gossip messages a second. It needs upgraded gateways, and a repaired relay is avoided for up to 5 s more.

**Tests.** `TestRelaysNameARelayWithAWrongAddressLast`, `TestRelayThatNoGatewayReachesGetsNoRedirect`, `TestRelayThatHasAnsweredIsReportedOnlyAfterADelay`.
