# BT.709, HDR and square pixels with any ffmpeg

**Problem.** The filters that pad slow video dropped the color description. Chromium shows an untagged picture as BT.709, so a red of (200, 30, 40) became (214, 47, 39) from BT.601,
and (204, 86, 63) from HLG. It also ignores the pixel aspect ratio in WebRTC. Keeping the tags would leave the result to each phone's decoder, so the server converts everything to one format.

**Who knows the format.** A filter graph cannot branch on tags, and a deinterlacer holds a frame, so the server must know the format before ffmpeg starts. A probe by ffmpeg would add a second
start of about 0.25 s to each change of format. The server therefore parses the headers. mediacommon refuses H.265 with sub-layer profiles or long-term references, and AV1 with a display delay, so mp4ff parses them.

**Conversion.** CPU seconds for 60 frames from 1080p to 720p, beyond decoding and scaling, with ffmpeg 5.1 on a busy Xeon. One run each.

| Option | CPU | Verdict |
|---|---|---|
| BT.601 with `scale` | 0.67 | It goes through 8-bit RGB, and darkened all colors by 2 to 5 of 255. |
| BT.601 with `colorspace` | 0.08 | Chosen. Errors of at most 3. |
| HLG with `zscale` and `tonemap` | 2.2, and 4.8 with the exact system gamma and no tone curve | conda-forge's ffmpeg has no `zscale`. |
| HDR with a curve for each component | Not built | HLG's system gamma depends on the luminance. By calculation, the red above would lose all its green. |
| A 3D table, in packed RGB | 5.2 | Slower than real time. |
| A 3D table, in planar RGB of 16 bits | 1.4 | Chosen. Errors of at most 5. Computing the table adds 0.2 s to a start. |

`lut3d` needs a file, and the server may have no writable directory. So `geq` computes the table inside the graph.

Wrong guesses:
- The first table permuted the colors. `haldclut` does that in planar formats, in ffmpeg 5.1 and 9.0. The table passes through it twice more, which is right with and without that bug.
- PQ was off by 10 in one component. I blamed the table's interpolation, and stored linear light, which gave 18. With the curve of HLG in front of the table it was 19, but 5 from AV1: most of the error was in the
  test's H.265 encoding, to which PQ is sensitive. The curve stays, because it spends the table's points on the range up to 1,000 cd/m². Its own gain is not measured.

**Choices.** The tone curve is linear up to 75% of the reference white, so that products keep their colors and only highlights are compressed. The primaries of BT.601 are not converted, because devices state them
for pictures in sRGB. A display orientation is read from keyframes, and ffmpeg's own rotation is off.

**Not done.** No real camera or capture card has run. Interlaced MPEG-4 and the color tags of MPEG-4 are ignored, as is Enhanced RTMP's `colorInfo` if the video itself has no tags.
