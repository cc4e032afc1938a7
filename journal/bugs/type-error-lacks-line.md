# The error for `gso: off` named no key, and line 1

**Found by** a model that tested the operator's tools. 0.3.0 shows the right line.

**Cause.** The decoders that keep a scalar's text get only that text, without its position. An integer's error had no line either.

**Fix.** After such an error, the library decodes the file again, and its error is appended.
A model that tested this fix found no line for `6.000`, which the library accepts, and a panic of the library for `addresses: !!str a`. Both now give an error that lists the matching keys.

**Cost.** None.

**Tests.** `TestErrorForAWrongTypeShowsItsLine`, `TestErrorForAnAmbiguousIntegerShowsItsLine` and `TestTaggedScalarForAListIsAnError`.
