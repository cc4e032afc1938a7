# The web clients assumed a recent browser, the root path and IPv4

**Found by** models that tried the player in other environments.

| Symptom | Cause | Fix |
|---|---|---|
| Below Chrome 103 the player never started. | `AbortSignal.timeout`, and eight more recent functions | The compiler's target and library are ES2019, so it refuses newer built-ins. `compatibility.ts` has the DOM functions. |
| Below Chrome 141 no cue fired. | Only `RTCRtpScriptTransform` was used. | `createEncodedStreams` on the page's thread, and otherwise `onCuesUnsupported`. |
| Without H.264 the viewer read an SDP error. | The gateway refused the offer. | The client checks its own offer. It does not ask `getCapabilities`, because only the offer decides. |
| Behind a path prefix, the page failed and DELETE left the prefix. | `location.origin`, absolute redirects, and `Location` | Relative URLs and redirects. The clients keep their own prefix, and the gateway honours `X-Forwarded-Prefix`. |
| On NAT64 there was no frame. | A browser has no route to an IPv4 candidate. | The page adds the NAT64 form of each candidate. |

**A relative `Location`** would need no header, and was the first idea. OBS sets it as the URL's whole path, so it would send its DELETE to the root.

**A page has no DNS API,** but Chromium resolves a candidate whose address is a name, and its statistics show the result. With `ipv4only.arpa`, that
is the discovery of RFC 7050, for any prefix. Until it has an answer, the page tries `64:ff9b::/96`. It starts only after 200 ms without an answer from the relay.
In a network namespace without any IPv4 address, Chromium gathered no candidate at all while it hid its addresses by mDNS. The test's page has a camera permission, which turns that off.

**Tests.** `e2e/browser_compatibility_test.go`, `TestClientsStayBelowAProxysPathPrefix` and `TestBrowsersReachAnIPv4RelayThroughNAT64`.
