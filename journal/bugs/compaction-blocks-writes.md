# The compaction of a large log made cues and revocations fail

- **Found by** a model that tested large logs. With 400,000 cues or 900,000 revocations, requests got 503 for 3 to 10 s, without any fault.
- **Cause.** A store held the log's mutex while it encoded and wrote the whole log, and stores that start together compact together.
- **Fix.** A compaction works on a snapshot, and new entries still go to the old file. It takes the mutex to drop each expired key, and at the end to append those entries to the new file and rename it.
- **Failed attempt.** The first version copied the whole log under the mutex if entries had arrived meanwhile. With it, 1 of 286 cues got 503, at a load average of 39. None of 314 did afterwards, at about 25.
- **Cost.** A second copy of the log's index during a compaction. A revocation still waits 1 s for a relay that is rewriting its copy.
- **Test.** `TestStoreKeepsTheEntriesThatItAcceptsDuringACompaction` failed without the fix.
