# One webhook ID had two bodies

**Found by** a model that tested the backend API.

**Symptom.** During a partition, two gateways sent one `webhook-id` with timestamps 24 s apart.

**Cause.** Each gateway dated an event by its own clock, and they agreed only through the stores. An inferred absence also had the sequence of the host's actual departure, whose time the other side cannot know.

**Fix.** The timestamp comes from the origin's record, the revocation or the preceding event. An inferred absence skips one cycle of sequences, so it is an event of its own.

**Cost.** Sequences have more gaps. While gateways of a440b97 still run, an origin's death can give `show.host_reconnecting` under two sequences. If the origin's clock is over 5 s wrong, gateways use their own as before.

**Open.** If the host changes on both sides of a partition, each side dates the old host's `show.host_reconnecting` by the start of its own next host. The two share no time for it, so a fix needs different sequences or a timestamp that is not the change's. We have built neither.

**Tests.** `TestEachSequenceHasOneTimestamp`, and `TestChangesOfHostOnBothSidesOfAPartitionHaveOneTimestamp` as an expected failure.
