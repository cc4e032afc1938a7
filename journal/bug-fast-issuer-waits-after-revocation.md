# A fast issuer's new tokens are refused for 30 s after an end

**Found by** a model that tested the fixes of revocations. Not fixed.

**Symptom.** The issuer's clock is 8 s ahead, and its tokens are first used 10 s after their issue. After an end, every new token is refused for 30 s. a440b97 refused only the first.

**Cause.** An estimate of the issuer's clock is low by its token's age at the first use. A refused token [no longer corrects it](bug-revocation-loses-its-instant.md), so each new one seems to be from before the end.

**Why it stays.** Two tokens arrive 2 s and 4 s after the end, each dated 8 s ahead. They are either new tokens of this issuer, or unused ones from before the end of an issuer that is 30 s ahead.
The nodes see the same in both cases. a440b97 admitted the second, and so let revoked tokens play for good. That is worse than a wait of 30 s, which needs a clock that is over 3 s ahead.

**Test.** `TestFastIssuersNewTokenWorksSoonAfterARevocationDuringPlayback` shows it as an expected failure.
