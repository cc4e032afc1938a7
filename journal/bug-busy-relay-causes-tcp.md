# A busy relay made viewers change to TCP

- **Found by** a model that tested a region at capacity.
- **Symptom.** A survivor ran for 10 ms in every 100 ms during a herd, and up to 174 of 600 resumes came over TCP, which costs it more.
- **Cause.** A probe over TCP overtook those in the UDP socket, and the SDK took that for blocked UDP.
- **Fix.** An answer over TCP says whether UDP datagrams have lately waited for 120 ms. The SDK then stays on UDP. In three runs of the case, no viewer changed.
  Dropping such probes would help released SDKs too, but would leave viewers who have only TCP without an answer.
- **Cost.** One optional byte in the answer. A viewer whose UDP becomes blocked changes to TCP only once a relay without such a queue answers.
- **Not changed.** A join still tries TCP after 320 ms if nothing has answered over UDP.
- **Tests.** `TestBusyRelaysAnswerOverTCPCausesNoChangeOfTransport` fails without the fix. `TestProbeOverTCPReportsALateUDPSocket` covers the relay.
