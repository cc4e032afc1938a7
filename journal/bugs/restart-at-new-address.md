# A relay that restarted at a new address was unreachable

**Found by** a model that tested the relay network.

**Symptom.** It was ready, but for 5 to 7.5 s no node reached it, and its viewers got `not_started`.

**Cause.** memberlist accepts a new address for a name only after it has declared the old process dead.

**Fix.** A node that sees a member at a second address pings both, and uses the new one if only that answers. The restarted node greets all members, because memberlist does not pass its description on.

**Cost.** One state exchange with each member after such a restart.

**Tests.** `TestRestartAtANewAddressNeedsNoFailureDetection` and `TestRelocatedMemberOutlivesTheDeathOfItsOldProcess`.
