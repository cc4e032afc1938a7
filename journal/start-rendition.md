# What a start rendition costs in picture quality

**Problem.** In simulation, a small rendition with a keyframe every 0.5 s and a top GOP of 1 s lets a joiner settle in 140 / 420 ms (p50 / p95), against 250 / 1,449 ms with one rendition and a GOP of 2 s, and
300 / 490 ms with simulcast at 1 s. Those runs had no real encoder, so the cost in picture quality was unknown.

**Method.** Three clips of 8 s at 720p and 30 fps, from the sample files of imageio: *handheld* is a video of a bird, *pan* moves and turns over a mosaic of photographs with sensor noise, and *tripod* is that
mosaic at rest behind the bird. x264 of ffmpeg 5.1 had the ingest server's settings. Cells are the luma PSNR in dB against the source at the rendition's size, then kbit/s, and the mean keyframe in kB.

| Rendition | Rate control | GOP | Handheld | Pan | Tripod |
|---|---|---|---|---|---|
| 1,280 | Mean of 2,000 kbit/s | 2 s | 45.0, 1,953, 29 | 36.4, 1,916, 54 | 37.1, 1,890, 57 |
| 1,280 | The same | 1 s | 45.0, 1,990, 29 | 36.1, 1,940, 53 | 36.8, 1,919, 57 |
| 1,280 | CRF 23 | 2 s | 45.5, 2,056, 24 | 36.7, 1,980, 54 | 37.0, 1,329, 58 |
| 1,280 | **CRF 23** | **1 s** | 45.3, 2,057, 25 | 36.0, 2,025, 38 | 36.9, 1,610, 61 |
| 426 | Mean of 250 kbit/s | 1 s | 36.9, 247, 4.0 | 30.3, 249, 6.5 | 32.8, 243, 7.1 |
| 426 | The same | 0.5 s | 36.7, 251, 3.6 | 28.9, 251, 5.6 | 30.9, 251, 5.8 |
| 426 | CRF 23, as before | 1 s | 37.1, 259, 2.4 | 29.1, 259, 3.5 | 31.6, 258, 3.9 |
| 426 | CRF 23 | 0.5 s | 36.7, 259, 2.2 | 26.5, 260, 2.7 | 28.7, 260, 2.8 |
| 426 | CRF 23, half the buffer | 0.5 s | 35.9, 254, 1.4 | 26.0, 254, 2.6 | 27.6, 254, 2.5 |
| 426 | CRF 26 | 0.5 s | 36.9, 257, 3.1 | 27.0, 258, 2.8 | 28.9, 258, 3.1 |
| 426 | CRF 26, twice the buffer | 0.5 s | 37.0, 265, 3.9 | 29.2, 266, 6.1 | 32.1, 265, 7.5 |
| 426 | **CRF 29** | **0.5 s** | 36.8, 244, 3.6 | 28.5, 256, 5.0 | 31.8, 221, 7.7 |

**Decision.** At the same bitrate, a top GOP of 1 s costs 0 to 0.3 dB, and the ingest server already had it. A GOP of 0.5 s costs the small rendition 0.2 to 2.0 dB.

I expected to have to make its keyframes smaller. They were too small: at CRF 23 the other frames keep the buffer empty, so each keyframe starves, and the shorter GOP lost up to 2.9 dB. CRF 29 leaves
room for them. It is within 0.6 dB of the earlier rendition at no more bits, and its keyframes stay below 8 kB, so it is the default. Twice the buffer is slightly better, but has keyframes of up to 11 kB and exceeds the bitrate by more.
CRF 29 was chosen on these three clips. On a scene so simple that CRF 23 stayed below the bitrate, it gives a coarser picture for fewer bits.

A separate fourth rendition would spare weak links that cost, but adds an encoder to every show and a layer to every relay link. It was not built.

The demo of `liverelay dev` has the same two GOPs. `liverelay publish` sends only its 720p rendition, and so stays a test of a host without simulcast.

## Still scenes

The limit of 80% of the source's bitrate starved a still picture, whose source has one keyframe in 8 s and almost no other bits. At 200 kbit/s, x264 exceeded QP 51 and made a detailed 720p still mostly gray: 22 dB, against 51 dB at the full limit, of which it used 860 kbit/s.

| Option | Result |
|---|---|
| `qpmax=51` | 34 dB, but heavy noise at a limit of 2 Mbit/s took 31 Mbit/s. |
| A limit of at least the source's keyframe each second | Still gray in the start rendition, and blurred in the others. |
| **Eight times what the keyframe has beyond 0.4 s of the source's bits** | All three renditions keep their picture. A moving scene's keyframe is smaller than that, so its limit is unchanged. |
