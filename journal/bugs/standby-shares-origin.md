# After a crash, a host and its standby shared one relay

**Found by** a model that tested hosts.

**Symptom.** In 6 of 6 shows, the host moved to its standby's relay and stayed there.

**Cause.** The second relay of the ranking is both the standby's and the host's first fallback.

**Fix.** The gateway first asks each working relay for an exclusive session, which a relay refuses while it has the show's other kind of host. Only then does it ask without that condition.
Evicting the standby was rejected, because ffmpeg takes 30 s to notice. Announcing its relay would leave a new gateway uninformed.

**Cost.** One more call within the region for such a reconnection. An earlier relay ignores the condition.

**Test.** `TestHostAndStandbyShareARelayOnlyIfThereIsNoOther`.
