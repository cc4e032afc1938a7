# A switch of camera froze the show, and nothing reported it

**Found by** a model that built a shop on the modules.

**Symptom.** A track that the app swapped in the stream was not sent. One that it swapped on the sender was lost at the next reconnection.

**Cause.** The publisher read the stream only when it connected.

**Fix.** The stream is the one source of tracks. Each poll puts a track that the app has set on a sender into the stream, and gives the senders the stream's tracks.
`replaceTrack` does both at once. The publisher reports a track that has ended, and video whose encoder has had no frame for 2 s. A viewer learns of it through `onVideoMissing`.

**Tests.** `e2e/browser_tracks_test.go`.
