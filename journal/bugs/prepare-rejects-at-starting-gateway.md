# The player's `prepare()` rejected while a gateway was starting

- **Found by** a model, as a lead. Another reproduced it in Chromium.
- **Symptom.** A gateway restarted without its copy of the revocations while the other nodes were paused. `prepare()` rejected with status 503, so a page that awaits it never called `start()`. With 0.3.0 it resolved. With both, the player had a pass only after 12 to 15 s.
- **Cause.** Such a gateway now [issues no pass](unready-gateway-issues-passes.md), and the player passed that temporary refusal to the app, although a pass is optional.
- **Fix.** After a 503, `prepare()` resolves without a pass. The player asks again after one to two times the `Retry-After`, and doubles that delay up to the earlier 10 to 20 s. In the same case it had a pass 1.6 s after the pause.
- **Cost.** Up to four more requests per player in an outage. `prepare()` no longer reports any 503; `start()` still does. A bundled `player.js` of 0.3.0 still rejects.
- **Test.** `TestPrepareResolvesAndRetriesAfterStatus503`.
