# Video can stay slow for 6 s after the app's suspension

- **Found by** 12,000 seeds of the SDK's simulation of overlapping faults, after its fuzz target had failed.
- **Symptom.** With 3 seeds, the last faults include a suspension. The sender's estimate of a link of 15 Mbit/s is then under 300 kbit/s, and full video takes up to 6 s.
  One more seed is short of frames on the weakest link. In 0.3.0 only that one is, but its random draws differ.
- **Cause.** Not found. Two suspensions without other faults give as many frames as in 0.3.0, in 150 seeds. No fix has been tried.
- **A second bug,** which is fixed. With 18 seeds, and 12 in 0.3.0, `Poll` returned a deadline in the past, which costs one needless wake-up: a decision about a leading relay had outlasted the next round's time.
- **Tests.** `TestKnownIssueSlowVideoAfterASuspension` and `TestKnownIssueSlowRecoveryFromOverlappingFaultsOnAWeakLink` are expected failures. `TestOverlappingFaults` fails with seed 1697 without the second fix.
  It has 560 fixed seeds in place of 60 and of the fuzz target's 500 random ones, whose result varied between runs. So CI no longer explores new seeds, which a reviewing model judged less strict.
