# A gateway with an old disk reopened ended shows

**Found by** a model that tested the operator's tools.

**Symptom.** A gateway returned and copied 800,000 entries. After 22 s it sent `show.host_reconnecting` above the `show.ended` of each show that had been live at its stop.

**Cause.** It inferred an absence for the open shows of its disk before it had copied their ends.

**Fix.** Until its log is synchronized, a gateway confirms an absence only for a record that has come from an origin.

**Failed attempt.** At first any record from the directory counted. The unit test passed, but real processes still showed the bug: a directory restores the record of a watched show from the stores.

**Cost.** A show that only the log knows ends after the copy.

**Test.** `TestGatewayInfersNoAbsenceFromAnUnsynchronizedLog`.
