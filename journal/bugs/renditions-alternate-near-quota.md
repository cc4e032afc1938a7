# A relay near its CPU quota lowers and restores renditions repeatedly (open)

- **Found by** a model that ran `brownout.toml` at `cores32` ([results](../results.md)).
- **Symptom.** In the fleet simulation at 80% of the usual CPU time, a relay restores all viewers about every 8 s, and lowers half of them at the next keyframes.
- **Cause.** With lower renditions the relay is under 75% busy, and it promises to restore everyone then. With the top rendition, a keyframe's burst makes video late under the quota.
- **Failed attempt.** After a failed restoration, restore only up to a predicted busy share. Mean impaired seconds at 80%, six seeds: 4.5% unchanged, 4.0% with a target of 0.78, and 5.2% with 0.85.
  The cycle remained, because the mean busy share does not predict the lateness of a keyframe.
- **Not reproduced on real processes.** `brownout.toml` at `cores32` passed with `GOMAXPROCS=1` too, with 0.65% impaired after the fault.
  One [later run](../results.md#after-release-030) failed during the fault, as a440b97 did with that seed and machine. It was not traced.
- **Test.** `TestKnownIssueRenditionsAlternateNearAQuota` is expected to fail.
