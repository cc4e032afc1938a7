# Configuration errors and `doctor` printed secrets

- **Found by** a model that reviewed the configuration's errors, and one that tested the operator's tools.
- **Symptom.** A mistyped key near `gateway.webhook_url` put that URL's password into the node's log. A key file that was given as `--config`, or whose content was given as a path, appeared there too.
  `doctor` printed the password of `tokens.jwks_url`. a440b97 does the same.
- **Cause.** The YAML library quotes the source around each error, and other messages named their values.
- **Fix.** Quoted lines keep only their keys. The messages on the JWKS omit its URL, and a path with a line break is refused.
- **Cost.** An error shows the position of a wrong value, but seldom its text.
- **Unchanged.** `validate --print` prints the configuration that it is asked for. A secret of one line that is given as a path looks like a file's name, which its error names.
- **Tests.** `TestErrorsOmitConfiguredURLs`, `TestErrorsOmitTheContentOfASecretFile`, `TestKeyFileContentAsAPathIsRefusedWithoutItsText`, `TestJWKSCheckOmitsItsURL` and `TestJWKSErrorOmitsItsURL` failed without the fix.
