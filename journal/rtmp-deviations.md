# Other codecs over RTMP, and what real encoders get wrong

**Problem.** AAC with ADTS headers was silent without a warning, and H.264 with start codes was dropped. MP3, which is ffmpeg's default for FLV, ended the show, as did G.711, H.265 and AV1.

**Deviations.** [The manual](../docs/ingest.md#codecs) lists those that are accepted. They come from reading the chunk and command code of SRS, the chunk reader of ffmpeg, and gortmplib, which MediaMTX uses, and from what
ffmpeg's decoders are known to accept. Each is tested with a scripted encoder, not with the device that has it.

- The specifications of 2009 and 2012 disagree on whether a continuation chunk repeats the extended timestamp. The reader looks at the next 4 bytes, as SRS does. Otherwise such a show ends after 4.66 hours.
- A NAL unit's length of 256 to 511 looks like a start code of 3 bytes. The first attempt preferred whichever reading fitted the frame, and lost 12 of 60 frames that had trailing bytes. Such a frame now follows the previous one.
- gortmplib's server refuses a whole command for one value of a rare type, needs `tcUrl`, and does not answer `releaseStream` or `FCPublish`. A filter in front of it already re-encoded the commands. The server now
  answers them itself, and uses the library for the handshake and for writing.

**Carrying the codecs to ffmpeg.**

| Option | Verdict |
|---|---|
| MPEG-TS for all | ffmpeg reads no AV1, VP9, FLAC or G.711 from it. |
| FLV for all | Debian 12's ffmpeg 5.1, which the image has, knows no Enhanced RTMP. |
| Matroska for all | It has no Nellymoser, and the flushing of slow video is built on MPEG-TS. |
| MPEG-TS for H.264, H.265 and AAC, FLV for its original codecs, and Matroska for the rest | Chosen. The two new writers have 100 lines together. |

MPEG-4 as codec 9 was tried and removed: the FLV that ffmpeg wrote for it did not decode. VP6 and Speex have no test: conda-forge's ffmpeg cannot encode them.

**Audio never ends a show with video.** A failed audio process starts again after a second. An unknown codec, a failure, or 5 s without output give a warning.
