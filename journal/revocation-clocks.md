# Revocations without a common clock

## Problem
Revoking a subject or ending a show covered the tokens with `iat <= RevokedAt`. The two sides came from different clocks, so a token dated 5 s ahead kept playing.
Tokens issued a second after the revocation must still work: users sign in again, and shows reuse their names.

## Options
Only the last was built.

| Option | Result |
|---|---|
| Add a margin of 30 s | Locks out new tokens for 30 s when all clocks are right, and fails at 31 s. |
| Refuse tokens from the future | They enter once that time has come, and a slow relay refuses everybody. |
| Revoke the token IDs of the playing sessions | Misses other regions, cut-off relays, and tokens that are not in use. |
| Estimate one issuer clock for all tokens | One token with a wrong `iat` would lengthen every revocation. |
| Estimate it for each subject and show | Chosen. |

Each check of a token gives a lower bound: the issuer's clock read at least `iat` at this instant. An entry travels with its age, so a relay that gets it ten minutes
late still knows when it happened. The relay raises `RevokedAt` to its bound for that instant, and stores the result like any entry. The log format is unchanged.

**A wrong first version** started each minute's table empty. Old tokens give ever weaker bounds, so the test with late delivery failed at every nonzero offset.
A bound now lasts while its subject or show is in use.

## What cannot be known
If no relay has recently seen the subject, a token from a fast clock before the revocation looks like one from a right clock after it. While it is dated over 3 s
in the future, and for at most 30 s, we refuse it. Later it is accepted. Conversely, one token dated an hour ahead keeps its own subject or show revoked for that hour.

## The nodes' clocks
Poll responses carry the stores' times, which costs no new call. Their median gives `liverelay_clock_offset_seconds`, and dates a revocation if the node's own clock is over 2 s off.
Entries expire by the slowest of those clocks, and not at all without two stores. Before, one clock that jumped by 31 days erased that node's entries.

Token expiry still uses the node's own clock: following the stores would let two wrong clocks stop the joins of a whole region.

## Token keys
The same kind of assumption made an unknown `kid` final after one fetch, although a cache may have served an old set. Fetches now ask for revalidation.
Caches may ignore that, so the refusal becomes final only after 30 s plus the response's `max-age`. A forged `kid` gets retries for that long, under the same limit of one fetch in 5 s.
A relay without keys is not ready, but it still resumes sessions, because tickets need no token key.
