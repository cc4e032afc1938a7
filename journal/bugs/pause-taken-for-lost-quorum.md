# A relay took its own pause for a lost quorum

- **Found by** a model that tested a region at capacity.
- **Symptom.** A survivor that was stopped for 300 ms at a time answered `no_quorum` for tickets that all three stores had redeemed. 4 to 7% of the herd made a full handshake.
- **Cause.** A call's 250 ms included the pause, and the timer fired before the links had read the results.
- **Fix.** While calls are pending, the client wakes every 50 ms. A wake-up that is 20 ms late or more extends their deadlines by that lateness.
  Checking only the deadline's own timer does not suffice: a pause can end just at the deadline.
- **Cost.** A relay that is paused or starved needs longer than 250 ms to report a quorum that is really lost.
- **Test.** `TestPauseOfTheCallerDoesNotFailACall` fails without the extension. `TestUnansweredCallFailsAtItsTimeout` keeps the 250 ms.
