# Tests failed without ffmpeg instead of being skipped

**Found by** a run of the tests on a machine without it.

**Symptom.** Five tests failed after 60 s each.

**Cause.** They started `liverelay ingest`, which exits without ffmpeg, before any helper looked for the program.

**Fix.** `startIngest` looks for it first.

**Cost.** None. CI still fails without the program.

**Tests.** `TestIngestTestsAreSkippedWithoutFFmpeg`.
