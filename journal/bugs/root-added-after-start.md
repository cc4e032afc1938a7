# A certificate under a newly trusted root was never loaded

**Found by** a model that tested upgrades. It was a regression of [the fix for truncated chains](truncated-chain.md).

**Symptom.** The operator added a root to the host's trust store and installed a complete chain under it. The gateway kept the old certificate until its restart, and logged that the new one was untrusted.

**Cause.** `crypto/x509` reads the host's roots once per process.

**Fix.** A changed chain whose authority is unknown is verified again, with the roots that `SSL_CERT_FILE` and the directories of `SSL_CERT_DIR` or its default have now.
Refusing only chains that the previous intermediates complete was rejected: it would accept a lone leaf of another intermediate.

**Cost.** While a chain is refused, each reload reads the trust store: every second at a gateway, and at each RTMPS connection of an ingest server.

**Test.** `TestChainUnderARootThatWasAddedAfterTheStartIsLoaded` fails without the fix.
