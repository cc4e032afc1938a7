# An unneeded resume delayed the next recovery

- **Found by** a model that checked the promises under faults.
- **Symptom.** A crash within 3 s of a recovery that a restart had ended was handled 250 to 380 ms late.
- **Cause.** The new recovery waited for the earlier one's pending resume as for its own.
- **Fix.** A recovery waits only for the resumes that it has started.
- **Cost.** Such a recovery can spend one more ticket.
- **Test.** `TestUnneededResumeDoesNotDelayTheNextRecovery`. Without the fix, the resume starts 370 ms later.
