# The backlog of a long GOP blocked a restart

- **Found by** a model that tested the SDK, in the [fix for repeated media](session-limit-restarts.md). No release had it.
- **Symptom.** Under a session limit, a viewer who joined late in a GOP of over 8 s and then changed its network was refused the restart.
- **Cause.** The backlog of the join counted as repeated media.
- **Fix.** The excess starts after the first backlog. A resume still reports its backlog to the session limit.
- **Cost.** None.
- **Test.** `TestBacklogOfALongGOPDoesNotBlockARestart` fails without the fix.
