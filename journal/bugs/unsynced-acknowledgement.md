# Restarted stores acknowledged an entry that none had synced

- **Found by** a model that tested storage, with strace.
- **Symptom.** Stores that were killed between `write` and `fsync` answered the repeated cue with 204, without a sync.
- **Cause.** Opening a log read it from the page cache, and a known entry is acknowledged without a write. No log synced the parent of a directory that it created.
- **Fix.** Opening a log syncs the file and its directory. `fileio.MakeDirectory` syncs the parents, for the ticket log too.
  A store now also checks its directory's lock before it opens the logs, because opening may rewrite them.
- **Cost.** Four more syncs at each start.
- **Test.** `TestStoreSyncsItsLogWhenItOpensIt` in `internal/cluster/replicated`. The syncs of directories have no test.
