# A failing RefreshToken kept a viewer with tickets from resuming

- **Found by** a model that tested the fixes of the SDK.
- **Symptom.** After one `no_quorum`, a viewer with an expired token froze for as long as the app's backend was down, although it had 7 tickets and the stores had returned.
- **Cause.** The fallback join waited for a token without a timeout, and a recovery neither probes nor resumes beside a join.
- **Fix.** Beside a join that waits for a token, the recovery tries a resume every 2 s while it has tickets.
- **Cost.** Each attempt without a quorum uses one ticket, so the window lasts for about 16 s of an outage.
- **Test.** `TestJoinThatAwaitsATokenDoesNotBlockAResume`. Without the fix, the viewer does not play again.
