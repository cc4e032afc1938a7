# Cues with `&`, `<` or `>` were refused as too large

**Found by** a model that tested the backend API: 242 bytes of markup got "data has 622 bytes".

**Cause.** `encoding/json` writes each of these characters as six bytes, at every hop between nodes, and the limits counted that form.

**Fix.** The limits count the text without those escapes, and frames carry it so. Logs and calls keep their form, so digests still agree with a440b97.

**Cost.** None. **Test.** `TestHTMLCharactersCountAsOneByte`.
