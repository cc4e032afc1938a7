# A configuration error printed a URL's credentials

- **Found by** a model that reviewed the configuration's errors.
- **Symptom.** A mistyped key within three lines of `gateway.webhook_url` put that URL's password and query into the node's log. So did an invalid `tokens.jwks_url`. a440b97 does both.
- **Cause.** The YAML library quotes the source around each error.
- **Fix.** Such an error keeps only the scheme of each URL, and that of `tokens.jwks_url` omits the value.
- **Cost.** An error in a URL shows only its position.
- **Test.** All five cases of `TestErrorsOmitConfiguredURLs` failed without the fix.
