# The host's absence counted against the network

**Found by** a model that tested the pages in Chromium.

**Symptom.** After a host's Stop, the status page showed up to 68% of stalled watch time for 90 s. A wait for the host's picture counted as first-frame time
if the state query failed, or if the sound came first.

**Cause.** The player stopped counting only at the state `ended`, and learned of a wait only from the gateway.

**Fix.** Time without a video packet on a working connection is held back. It counts if video returns or the connection fails within 2 s, and is otherwise dropped.
A relay that withholds video from a slow link now sends its empty packets also beside audio, so that case still counts.

**Cost.** A fault between the origin and the viewer's relay that lasts over 2 s looks the same to a browser, and no longer counts as a stall.

**Tests.** `TestPlayerReportsNoTimeBeforeOrAfterTheShow`, `TestWaitForThePictureHasAMessageAndIsNoFirstFrameTime` and `TestViewerWhoseVideoIsWithheldGetsVideoPacketsBesideTheAudio`.
