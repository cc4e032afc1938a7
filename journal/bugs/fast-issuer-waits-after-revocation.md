# A fast issuer's new tokens are refused for 30 s after an end

**Found by** a model that tested the fixes of revocations. Not fixed.

**Symptom.** The issuer's clock is 8 s ahead, and its tokens are first used 10 s after their issue. After an end, every new token is refused for 30 s. a440b97 refused only the first.

**Cause.** An estimate of the issuer's clock is low by its token's age at the first use. A refused token [no longer corrects it](revocation-loses-its-instant.md), so each new one seems to be from before the end.

**Test.** `TestFastIssuersNewTokenWorksSoonAfterARevocationDuringPlayback` shows it as an expected failure.

## Why no fix is possible
A show plays with a token with `iat` R - 2 s, and ends at time R. Two more tokens arrive:

| Arrival | `iat` | An issuer 8 s ahead signed it at | An issuer 30 s ahead signed it at |
|---|---|---|---|
| R + 2 s | R + 10 s | R + 2 s: admit | R - 20 s: refuse |
| R + 4 s | R + 12 s | R + 4 s: admit | R - 18 s: refuse |

The nodes get the same bytes at the same times in both histories. That the `iat` claims advance like a clock proves nothing: the second history is an app that fetches each token 22 s before it plays.
The [documented rule](../../docs/operations-reference.md#admin-api) promises the refusal. a440b97 admitted the second token, and so let a revoked token play for good.

For the same reason, `TestPostdatedTokenOfAnUnknownSubjectStaysOut` cannot sign its new token after 10 s, as it did in a440b97. That token, with `iat` R + 15 s, is also the one that an issuer 15 s ahead signs at R.
