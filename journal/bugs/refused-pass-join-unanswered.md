# A refused browser join with a pass got no reply

**Found by** reading the documents, which made it an exception to P7.

**Symptom.** A full or draining relay ignored the browser's ICE checks. The player waited 300 ms before it posted an offer, and 1.5 s before it tried another relay without a gateway.

**Cause.** Scripts cannot read a STUN error, so the relay sent none. But they can see the connection fail.

**Fix.** A relay answers the check of a valid pass with the error 403, on which Chromium fails the connection at once. While its handshake queue is full it answers 500, after which a browser may repeat the check.

**Cost.** 60 bytes for each refused check, which has over 200. The delay of the retry-after still comes only with the POST.

**Tests.** `TestRefusedPassJoinGetsAReply` and `TestJoinerWithAPassLearnsOfARefusalFromTheRelay`.
