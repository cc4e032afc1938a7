# The reader of a log could end or block a server

**Found by** a model that tested the operator's tools.

**Symptom.** When the reader of standard error exited, each node died of SIGPIPE at its next line, and the others died when they logged that. A blocked reader kept sellers from going live at an ingest server, and a failed node from exiting.

**Cause.** Go exits after EPIPE on descriptors 1 and 2 unless the program handles SIGPIPE. `ingest`, `publish` and the last error message bypassed the log buffer.

**Fix.** `node.StartLogger` handles the signal and buffers, for nodes, `ingest` and `publish`. It uses `signal.Notify`, because ffmpeg would inherit `signal.Ignore`. A failed command exits after 2 s even if it cannot print its error.

**Cost.** `ingest` and `publish` drop lines beyond 4 MiB, as nodes do.

**Tests.** `TestServersOutliveTheReaderOfTheirLog`, `TestFailedNodeExitsWhileItsLogIsBlocked`.
