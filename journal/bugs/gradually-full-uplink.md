# An uplink that filled gradually was never detected

- **Found by** a model that measured full uplinks ([full-uplink](../full-uplink.md)).
- **Symptom.** In the fleet simulation, with one more viewer every 4 s, all 54 viewers became congested and the relay stayed open.
- **Cause.** Only paths that had carried the top rendition in the last 10 s counted as evidence. In a slow fill, those proofs expire one by one.
- **Failed attempt.** Counting 85% of congested viewers on any paths also fires for an audience that was always in congested cells, which `TestUplinkIsFullOnlyWithEvidenceBeyondSlowLinks` forbids.
- **Fix.** While 85% of the viewers are congested, expired proofs count too. The relay now detects that link at 43 to 47 viewers, and about 52 fill it.
- **Cost.** If cells slowly congest 85% of a relay's viewers, it moves some of them without a gain.
- **Tests.** `TestUplinkThatFillsGraduallyMovesViewers` fails without the fix. `TestFleetDetectsAnUplinkThatFillsGradually` failed 3 of 4 runs without it.
