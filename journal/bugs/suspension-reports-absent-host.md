# After its own suspension, a viewer reported `host_reconnecting`

- **Found by** a model that tested the clients. It was a regression of [own-pause-taken-for-silence](own-pause-taken-for-silence.md).
- **Symptom.** After a suspension of 3 s, 3 of 6 viewers on TCP reported that state for a healthy host, until their next frame.
- **Cause.** The first poll after a pause starts no recovery, and the stall detector took a connection without a recovery for one that works.
- **Fix.** It also requires a packet in the last 750 ms, which covers the wait on a slow TCP link too. None of 12 viewers now reports it.
- **Cost.** None.
- **Test.** `TestOwnSuspensionDoesNotChangeTheShowState`.
