# A busy relay made viewers change to TCP

- **Found by** a model that tested a region at capacity.
- **Symptom.** A survivor ran for 10 ms in every 100 ms during a herd, and up to 174 of 600 resumes came over TCP, which costs it more.
- **Cause.** A probe over TCP overtook those in the UDP socket, and the SDK took that for blocked UDP.
- **Fix.** An answer over TCP says whether UDP datagrams have lately waited for 120 ms. The SDK then gives UDP 5 s more, or 1 s on a link where it has never answered.
  Dropping such probes would help released SDKs too, but would leave viewers who have only TCP without an answer.
- **Failed attempt.** At first the SDK ignored such answers. A model that tested the SDK showed that a viewer whose UDP was blocked was then stranded while all relays were busy.
- **Cost.** One optional byte in the answer. While all relays are busy, a viewer whose UDP becomes blocked changes to TCP up to 5 s later.
- **Not changed.** A join still tries TCP after 320 ms if nothing has answered over UDP.
- **Tests.** `TestBusyRelaysAnswerOverTCPCausesNoChangeOfTransport` fails without the fix, and `TestViewerChangesToTCPAlthoughTheRelaysUDPIsLate` with the first attempt. `TestProbeOverTCPReportsALateUDPSocket` covers the relay.
