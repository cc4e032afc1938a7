# A cue was lost during the upgrade from 0.2.0

**Found by** a model that tested the operator's procedures.

**Symptom.** With new stores and relays, a gateway of 0.2.0 answered 204 to a cue that no viewer got.

**Cause.** That gateway stores a cue by sending it to the directory's relays. A new relay confirmed the call, and passed the cue only to its current hosts.

**Fix.** A list of cues says whether the show log has them. If not, the relay writes them to the stores before it answers. An origin of 0.2.0 sends its cues to
the directory periodically, so by the same path a live show's earlier cues reach the log once one of its directory relays is new.

**Not fixed.** 0.2.0 keeps the cues of a show without a host only in three relays' memory, and has no call that lists such shows. They are lost with those processes.

**Cost.** During an upgrade from a440b97, an origin checks an old node's cues with the stores again.

**Test.** `TestRelayStoresTheCuesThatAGatewayOfVersion020SendsIt`.

`TestCueOfAShowWithoutAHostSurvivesAChangeFromOrToVersion020` shows that loss, and the one in a rollback to 0.2.0, as expected failures.
