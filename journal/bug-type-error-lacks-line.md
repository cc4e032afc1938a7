# The error for `gso: off` named no key, and line 1

**Found by** a model that tested the operator's tools. 0.3.0 shows the right line.

**Cause.** The decoders that keep a scalar's text get only that text, without its position. An integer's error had no line either.

**Fix.** After such an error, the library decodes the file again, and its error is appended.

**Cost.** None. The error for a number that only the library accepts, such as `6.000`, gives the value without its line.

**Tests.** `TestErrorForAWrongTypeShowsItsLine`.
