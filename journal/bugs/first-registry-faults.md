# Six faults of the first registry, and the open cases that it closed

**Found by** the fault scenarios of the earlier control plane, ported to a simulated deployment with the real cascade, routes, voters and
event delivery (`internal/cluster/cascade/simulated_deployment_test.go`), by 1,000 seeds of one of them, and by a review. Each test failed before its fix.

| Symptom | Cause | Fix and cost | Test |
|---|---|---|---|
| A publisher with an ended token, beyond a partition, stopped the next show's publisher at the heal. | Its offer was the later one, and the report reached the registry before the end did. | Every report carries the relay's latest end, if that covers or precedes the publisher. One more lookup per publisher and tick. | `TestEndedPublisherBeyondAPartitionDoesNotStopTheNextShow` |
| After an origin's pause of 100 s, viewers of an ended show were told `live`, and got its last second again. | The origin's heartbeat revives all its routes. | An origin ends a route that has expired during its pause. A publisher that still sends gets a new generation about 1 s later. | `TestPausedNodeDoesNotReviveAShow` |
| A viewer who joined during a publisher's silence was told `live` for 5 s. | A new feed takes its cached frames for media. | The route says whether its publisher is silent: two more changes per silence. | `TestSilentPublisherThatStaysConnectedDoesNotEndItsShow` |
| A displaced publisher returned up to 500 ms after its keyframe. | Its feed had the slow tick of a show without viewers. | Only an active publisher's feed has that tick. | `TestDisplacedPublisherReturnsAtItsKeyframe` |
| Two publishers took the show from each other six times a second, without end. | Their relays drew one connection ID: offers within 256 µs, and then 1 in 256. | The registry closes the second, which reconnects. | `TestOneOfTwoConnectionsWithOneIDMustReconnect` |
| With neither the registry nor each other's media, two publishers alternated for as long as that lasted. | Each relay took its own silence for the other's. | A displaced publisher that has had no frame of the new route waits while that route's origin is alive and not silent. If that origin dies, the takeover needs 5 s, not 1.5 s. | `TestPublishersDoNotAlternateWithoutMediaAndTheRegistry` |

## The open cases of earlier entries

| Entry | Now | Test |
|---|---|---|
| [generation-beyond-a-partition](generation-beyond-a-partition.md), [end-below-dead-standby](end-below-dead-standby.md) | Gone between regions. A dead side's show always ends, and an operator's end always has the highest sequence. | `TestStandbyThatStopsBeyondAPartition`, `TestOneOfTwoPublishersStopsInAPartition`, `TestSideThatDiesGetsItsEnd`, `TestOperatorsEndExceedsAForgottenMachine` |
| [partition-ends-shows](partition-ends-shows.md) | Gone for a region that is cut off for less than 10 minutes. **Worse for a machine:** its show's end is now the latest event, where its own gateway used to outrank it. Waiting 10 minutes there too would delay the end of every show whose machine has died. | `TestPartitionOfARegionSendsNoEndOfALiveShow`, `TestBackendFollowsTheMajorityAndEachSideKeepsItsMedia` |
| [cut-off-machine-ends-shows](cut-off-machine-ends-shows.md) | The last machine still sends no end until others return. | `TestLastMachineOfARegionEndsAShowOnceTheOthersReturn` |
| [cut-off-audience](cut-off-audience.md), [count-after-partition](count-after-partition.md) | Gone | `TestCompleteCountIncludesARelayThatIsCutOff`, `TestMachineThatHasReturnedDoesNotCountAsLost` |
| [standby-alternates-without-media](standby-alternates-without-media.md) | Gone | `TestStandbyDoesNotAlternateWithAPublisherWhoseMediaCannotReachIt` |
| [replaced-encoder-after-partition](replaced-encoder-after-partition.md) | One rule: a replaced token waits until a minute after its last connection. It fails only for a connection that no relay has ever reported. | `replaced_token_test.go` |
| [waiting-host-stops-leader](waiting-host-stops-leader.md) | Gone | `TestPublishersKeepTheirOrderAfterAllRelaysRestart` |
| [live-after-end-and-pause](live-after-end-and-pause.md) | Gone | `TestResumedOriginDoesNotReviveTheShowOfItsFormerPublisher` |
| [not-started-without-stores](not-started-without-stores.md) | Gone | `TestLaggingStoreDoesNotDenyAnEndedShow` |
| [end-lost-before-next-show](end-lost-before-next-show.md) | Gone | `TestGatewayReportsEachOperatorsEndFromBeforeItsStart` |
| [cue-confirmed-beside-another-content](cue-confirmed-beside-another-content.md) | Gone | `TestRegionThatIsCutOffAcceptsNoSecondContent`, `TestOneOfTwoRegionsContentsIsStoredWhileAVoterIsDown` |
| [show-log-memory](show-log-memory.md) | Gone with the log. Only voters hold cues. | `BenchmarkMarketplace` measures a voter. |
