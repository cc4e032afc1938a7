# Erased stores did not recover the entries that relays held

- **Found by** a model that tested the operator's tools.
- **Symptom.** Without `regions[].peers`, erasing the three store directories and later replacing the relays made a revoked token play.
- **Cause.** Stores copied only configured peers, and members never wrote what the stores lacked.
- **Fix.** Each member pushes its entries once to a store that has started without a complete log, until their digests are equal.
- **Cost.** After the loss of a disk, a store may get the log from every member.
- **Test.** `TestErasedStoresRecoverEntriesFromAMemberThatIsNoPeer` in `internal/cluster/replicated`.
