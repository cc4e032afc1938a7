# Each refused resume cost the SDK a ticket

- **Found by** a model that tested a region at capacity.
- **Symptom.** A relay crashed while the survivor was full. 1 to 2% of its viewers made a full handshake although all stores were up.
- **Cause.** A probe reserves nothing, so many viewers resume for one free slot. The SDK took a new ticket for each attempt, and joined after the eighth.
- **Fix.** After `retry_after`, the window's last ticket stays usable. Earlier ones are still not reused: the relay can admit a later copy of a refused
  request, and the reuse would then get `spent`. With the last ticket, that outcome is the join that would have followed anyway.
- **Cost.** None. The store still approves an epoch once.
- **Test.** `TestRefusedResumesLeaveATicket`. Without the fix, the viewer stops resuming after 8 refusals.
