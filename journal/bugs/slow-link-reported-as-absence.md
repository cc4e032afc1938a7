# In a show without audio, the browser player blamed the host for the viewer's slow link

**Found by** a model that tested the browser clients.

**Symptom.** On a link below the video's bitrate, the show's state alternated between `host_reconnecting` and `live`.

**Cause.** The player counted decoded frames. The relay withholds the rest of a GOP from a slow viewer, and its keepalives are the same as for an absent host.

**Fix.** The player counts video packets. While the relay withholds new frames and sends no other RTP packet, it sends an empty RTX packet every 500 ms.
The gateway's answer would not do, because it cannot tell what the viewer's relay gets.

**Cost.** Two small packets a second for such a viewer. With an older relay, the wrong state remains.

**Test.** `TestViewerWithoutAudioGetsPacketsExactlyWhileTheHostSends`.
