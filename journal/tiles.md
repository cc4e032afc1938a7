# Small players, and viewers that do not count

**Problem.** A feed's preview was a full player. Three tiles of 130 pixels took 6.9 Mbit/s, of which 0.7 came from a show with several renditions, and each counted as a viewer.

## Choosing the rendition

| Question | Options | Choice |
|---|---|---|
| Who maps a size to a rendition? | The page, from a list of renditions, or the relay | The relay, from the keyframes' SPS. A page would need the list before its join, and again at each change. |
| How does a limit reach the relay? | A request after the join, or in the join | In the join: a parameter of the offer, or 4 bytes of a pass's nonce. A request would follow the first keyframe, and add an HTTPS exchange to every join. Changes use the playback report. |
| Which size? | The element's width and height, or one number | The picture's longer side in device pixels. The page knows `object-fit`, and the relay does not. |

An element without a style has the size of its picture, so it would keep a small rendition for good. The player takes such a size for no limit, unless the element had it before the picture did.

With the demo's two renditions, a tile of 130 pixels gets 164 to 223 kbit/s of video instead of about 860 (`TestTilesGetTheirSizeAndAreNotCounted`, samples of 2 s). A show with one rendition gains nothing, so it needs
[thumbnails](../docs/egress.md) or ingest.

## The claim `hidden`

Passes and tickets have fixed sizes, on which released SDKs and players rely. The claim takes one of the 64 bits of their `iat`.

We did not exempt hidden sessions from the session limit, because a tile's token would then play the whole show on any number of devices. They also still count as load.
