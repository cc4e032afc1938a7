# A kill during a compaction left a copy of the log for good

- **Found by** a model that tested compactions under faults. Each of three killed nodes kept a file of up to the log's size, which could take the room for the next rewrite.
- **Cause.** A rewrite uses a temporary file with a random name, and no start removed earlier ones.
- **Fix.** A node deletes the temporary files in a log's directory when it opens that log.
- **Cost.** None.
- **Test.** `TestStartRemovesTheFilesOfInterruptedRewrites` failed without the fix.
