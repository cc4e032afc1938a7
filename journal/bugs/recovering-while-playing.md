# A player stayed in `recovering` while its video played

**Found by** a model that tested the clients.

**Symptom.** After an outage and an `online` event, a session with a pass played again. With an expired token or a full region, the player reported errors without end.

**Cause.** The session counted as being on a previous network for good, and its input then never restored the state.

**Fix.** Input always means `connected`. A session that still has input 5 s after the event is kept.

**Cost.** If the previous network lingers for longer and no new session could start, the player changes over only after 350 ms of silence.

**Test.** `TestPlayerIsConnectedWhenItsPassSessionOutlastsANetworkEvent`.
