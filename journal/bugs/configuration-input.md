# Four small defects of the configuration and of `keys generate`

**Found by** two models that tested the operator's tools.

**Symptom.** `tokens.audience: 0123456` became `42798`. `LIVERELAY_RELAY_LISTEN_PORT` was ignored. `keys generate` did not recreate `token.pub`. After the steps for port 443, a relay advertised 7800.

**Cause.** The YAML library formats a parsed number. The pattern for the variables of Kubernetes was too wide. The two token files were one unit. The example named the port.

**Fix.** A string keeps its source text. Only the forms that Kubernetes generates are skipped. `token.pub` is derived from `token.key`. The example omits the port.

**A regression.** The first fix parsed each string's source again. A model that tested it found that the library rebuilds that source without the digits of `\u` and `\x` escapes,
which corrupted such values silently. Only the numbers and booleans of the parsed document are replaced now.

**Cost.** An unknown `*_PORT` variable of a known section now stops a start.

**Tests.** internal/node/config/misread_input_test.go, `TestGenerateKeysDerivesTheTokenPublicKey`, `TestExampleFileAdvertisesTheListeningPort`.
