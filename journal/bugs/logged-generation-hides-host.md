# A generation that only the log knew hid a live host

**Found by** a model that checked a record of requests under faults.

**Symptom.** A standby took over in a region that was cut off, whose relays then restarted. Its `show.ended` stayed the highest sequence while the host played.

**Cause.** Only directories told an origin of a higher generation, and they keep nothing on disk.

**Fix.** A gateway that hears a live origin below the log's generation, whose host has gone, sends that generation to the origin, which raises its own.

**Cost.** None.

**Tests.** `TestLiveHostExceedsAGenerationThatOnlyTheLogKnows`.
