# Recording, clips, HLS and thumbnails

## The problem

A trial of the product from a shop's side found no replay, no clip of a sold item, no HLS and no thumbnail. `watch --output` into ffmpeg did work, but took two processes per show
(90 MB and 10% of a core), counted as a viewer, and had no scheduler, failover, upload, access control or index of cues. Its HLS was silent in hls.js with the Opus copied, and 6.7 s behind with AAC.
IVS, LiveKit and Mux offer all four. None of those that we read clips by cue.

The goals: no lost frame when a server and the storage fail, 25 recorded shows of 2 Mbit/s per core with both recorders counted, a playlist of 12 hours in 200 ms, live HLS within 5 s, and thumbnails within 2 s.

All figures are from three cores of a 2.8 GHz Xeon whose 32 cores had a load average of 30 to 60. [docs/egress.md](../docs/egress.md#capacity) has the current ones.

## When to encode AAC

AAC is the only real computation. CPU time for 100 s of audio, with ffmpeg 5.1:

| | The demo's tones | Noise |
|---|---|---|
| Decoding Opus alone | 0.4 s | 0.4 s |
| AAC at 128 kbit/s, default coder | 9.5 s | 2.7 s |
| The same, `-aac_coder fast` | 3.3 s | 2.0 s |

An ffmpeg process also has 57 MB resident, and takes 90 ms to start.

| Option | Shows per core | |
|---|---|---|
| Both recorders encode | 15 to 25, computed | Their segments differ, and a crash of ffmpeg loses sound. |
| Only the uploader encodes | 30 to 50, computed | The standby has to encode its backlog just when a server has died. |
| **Store Opus, and encode on playback** | 140 and 148 in two runs | Recording needs no ffmpeg, and keeps the original. Each replayed second costs 4% of a core-second. |

Most recordings of a marketplace are never watched, so the third wins. Its price is that a stored segment is not itself an HLS segment, so replays pass through a server.

Encoding on playback means encoding each segment alone. A process per segment would spend 90 ms on starting for each live second. So a few long-lived processes take PCM from the Go decoder that the SDK already has,
and encode one job after another, with silence between them. Frames lie on a grid from the Unix epoch, and each job has two extra frames on each side. `TestBrowserPlaysLiveHLSAReplayAndAClip` finds no click in a pure tone across the joints.

The first version used 128 kbit/s, and took 76 ms for a live second and 252 ms for 4 s. We suspected the Go decoder, and were wrong: it was 7% of that. The encoder's rate control is slow on a signal that does not need the bits.
For 40 s of the tones it took 2.5 s at 128 kbit/s and 0.8 s at 96, and 0.6 s for noise at either. At 96 kbit/s the segments take 43 and 146 ms. `-q:a 1` was faster still on the tones (0.4 s), but has no bitrate to declare.

A process's state carries over between jobs, so its bytes are not reproducible. That is harmless for segments. But a browser fetches a clip in ranges, possibly from different servers, so each clip has processes of its own and a fixed order.

The first version placed each Opus packet at its capture time, and dropped or concealed whenever the two were 5 ms apart. But an origin corrects capture times by up to 2%, for 25 s after the burst with which `ffmpeg -re` starts.
A tone through the ingest server then had four dropouts a second: 67 of 1,079 blocks of 10 ms deviated. Each packet is now resampled to its interval, which left 1 block, and changes the pitch by 2% during a correction.
The SDK's time stretcher would keep the pitch, but its result depends on where it has begun, so segments would not join.

## Two recorders without coordination

A relay's cache holds 4 s, and gossip needs about 8 s to declare a server dead, so a successor cannot fill the gap. Two servers must record all the time. We considered, without building them:

- **Both upload.** Twice the traffic and requests.
- **The standby uploads once the primary is declared dead.** That misses a primary that lives but cannot reach the storage, or has lost frames on its own link.
- **One index per recording, with conditional writes.** It needs an agreed ID before the first write, which is impossible while the storage or the registry is down.

Instead, a segment's name is a hash of which frames it has, and the standby uploads whatever name the index lacks after 5 s. Each writer has its own index pages, and a reader merges by frame positions.
Exactly once is then a property of reading, and holds for any overlap (`TestTwoIncompleteRecordersGiveEachFrameOnce`). Recordings are derived from generations when they are read, so no ID has to be agreed.

Segments are cut by capture time, and not at keyframes. Keyframes differ between renditions, and may be 30 s apart or absent. One object for all tracks is also one PUT in place of up to five.

## The index

Listing the 10,800 segments of 12 hours would take 11 requests in sequence, and give neither keyframes nor cues. Pages of 10 minutes are 72 concurrent requests. With three renditions and empty caches:

| Change | Its effect |
|---|---|
| JSON pages | 236 ms for the playlist. Decoding took 250 ms of CPU time. |
| CBOR pages | Decoding takes 68 ms of CPU time. |
| Slices of the final size, and no sort of all runs | 146 ms for the playlist, together with CBOR. The machine's load varied too much to time the two apart. |

Each request groups all generations of its show's name, from their first and last pages. With 400 earlier recordings those pages exceeded the cache, so each playlist or segment read most of the 800 again,
and took 360 to 540 ms from a storage in memory. A cache of only each page's first and last time brings a repeated request to 4 to 5 ms. The listing still grows by one request for each 1,000 pages.

## Live HLS

Players stay three segments behind the end. Segments of one GOP (2 s) therefore cannot reach 5 s, and a publisher with ffmpeg's default GOP would be 25 s behind. Low-latency HLS needs blocking requests at the CDN.
Segments of exactly 1 s that need not start with a keyframe are plain HLS, and measured 3.3 s in hls.js. Their numbers are Unix seconds, so a successor continues the same sequence.

Discontinuities would break that, because their count depends on when a server started. So the live timeline has none, and a second without video repeats the GOP so far in a few ticks. The same lead-in starts another rendition
in the middle of a GOP, and repairs the decoder's state after frames that came too late.

Chromium's built-in player starts three segments before the end, and reports `DEMUXER_ERROR_COULD_NOT_PARSE` if the next keyframe is too far from there: at 16 of 16 joins with a GOP of 10 s, and at some with one of 2 s. A lead-in in every segment would about double the video's bitrate at a GOP of 2 s.
So a media element's playlist URL has `join`, and the segments up to that number are copies with a lead-in, of which a player fetches one or two. Other players do not get them, because ffmpeg would copy the repeated frames.

A test of wrong clocks found that an origin 2 s behind its predecessor put its frames into seconds that were already published, which stalled the playlist for 2 s. A new generation is now moved past the last published second.

For a CDN, we rejected media playlists at a shared signed URL: a revoked viewer would keep watching. Playlists need the token, and segments, which are nearly all of the bytes, are shared.

## Thumbnails

The cached keyframe alone is as old as a GOP, and so misses 2 s. The server decodes up to the newest frame, which takes 0.15 s for 60 frames of 720p with ffmpeg's start. The show's primary does that once for all servers and widths.
A server that gets requests for thousands of different shows still needs a decode for each, about 5 per second and core, and refuses the rest.

At first ffmpeg made a JPEG, and Go decoded it and scaled it with `x/image/draw`. Under the race detector that was so slow that `TestThumbnailsShareDecodes` got pictures of 2.2 s: a request had joined the scaling
of a frame that was about to expire. Selecting a new frame in that case was not enough, and gave 3.2 s, because it repeated the slow step. ffmpeg now returns raw planes, and a box filter shrinks them.
The test passes, and a first thumbnail takes 148 ms instead of 286 ms, although the second figure is from a busier machine.

## Libraries

mediacommon writes the MP4 files, gohlslib the playlists, and minio-go speaks S3. gohlslib has no `EXT-X-DATERANGE` and only one `EXT-X-MAP`, so the packager inserts those two tags.
