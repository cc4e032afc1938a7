# The browser's `Publisher` sent other renditions than documented

**Found by** a model that tested the browser clients.

**Symptom.** A 940x528 track was sent twice at full size. Of four ascending encodings, the largest was missing.

**Cause.** The answer activates each offered layer, and the publisher's periodic check compared only the scale. Chromium keeps only the first three encodings of a sender, and encodes fewer for a small track.

**Fix.** After each answer, the publisher deactivates the encodings that were inactive before it, also the app's own. Encodings beyond the limit for the track's size at the connection's start go to further senders of that track.
The gateway gets their SDP sections as one, and the browser gets the answer's section once for each. Relays of every release identify a rendition by its RID alone.

**Failed attempt.** Keeping the smallest and the two largest encodings restored the full size, but still dropped one without an error.

**Cost.** `peerConnection` can have several video senders, which share a slow uplink evenly. Five or more encodings now get the gateway's 422.

**Test.** `TestPublisherKeepsItsRenditionsAfterTheAnswer`.

## Encodings without a `rid` sent no video

**Found by** a model that tested the clients. On a small track, the publisher reported an error, and then `connected` with only audio.

**Cause.** Chromium refuses an encoding without a `rid` beside the padding's. The retry then reused the connection, which had only its audio transceiver.

**Fix.** Split encodings get a `rid` if they have none, and a connection that lacks a transceiver is closed. `TestPublisherSendsEncodingsWithoutRIDs` is the test.

## A camera that was switched during a reconnection sent no video

**Found by** the same model. The retry reused the connection of a failed offer, which held the stopped track.

**Fix.** That connection is reused only while it has the stream's tracks. A switch during the one attempt that succeeds still needs `replaceTrack` after `connected`.
`TestPublisherSendsATrackThatWasReplacedBetweenItsAttempts` is the test.
