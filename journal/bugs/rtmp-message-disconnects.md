# One RTMP message that the library could not parse disconnected the encoder

**Found by** a model that read public bug reports on RTMP servers.

**Symptom.** An AMF0 date in `onMetaData`, a message on chunk stream 70 or one unknown FourCC ended the show.

**Cause.** gortmplib returns one kind of error for a broken connection and for a message that it cannot parse, and has no chunk streams above 63. Ingest tolerated two error texts.

**Fix.** Ingest reads the chunks and the audio and video tags itself, and skips what it cannot use. The library does the handshake and answers the commands that it can parse. Aggregate messages
and all layouts of several tracks now work too. Tolerating more error texts was rejected: it cannot add chunk streams, and each new text would be a new bug.

**Cost.** About 350 lines of parsers, which `FuzzRTMPChunks` covers. The library's RTMPE, which no document offered, no longer works. A codec without a configuration, such as MP3, is refused after 50 frames instead of one.

**Tests.** `TestRTMPParsesOrSkipsEveryMessage` and `TestRTMPRefusesATrackOfAnotherCodec`.
