# The phone's player logic, in Go

## Problem

The guide's Kotlin had 13 lines, but called a `decoder` and a `speaker` that each app had to write, once for Android and once for iOS: a frame queue between two threads,
the audio latency, format changes, decoder failures, surfaces and the background. No Android SDK is available to this project, so Kotlin is the worst language to hold that logic.

## Options

None of the rejected ones was built.

| Option | For | Against |
|---|---|---|
| The logic in Kotlin | No further calls across JNI | Untested, and written again in Swift |
| The app pulls frames from a Go queue, on its own threads | Go calls no device | The loops, the retries and the order of closing stay in the app |
| **Go drives two device interfaces** | Threads and states are tested in virtual time. A platform needs 10 methods. | About 200 JNI calls a second for audio, and up to 200 while the decoder holds a picture |

When the surface is lost, the viewer could pause, or wait for a keyframe, which takes up to a GOP with a host that ignores requests. The queue instead keeps the current GOP, and a new decoder gets it as
decode-only frames: 4 to 6 ms with a decoder that takes no time. After a decoder's error the GOP is not repeated, because it may be the cause. That took 240 to 251 ms with the demo's start rendition.

## Result

| Lines, with comments | Before | After |
|---|---|---|
| In the app, by the guide | 13, plus the two rows below | 3 |
| Android's classes: `mobile/android` | The app's | 203, to copy |
| Queue, clocks and lifecycle: five files of `mobile` | The app's | 618 |

No earlier app exists to count, so "before" means the code that now exists. [Benchmarks](../docs/benchmarks.md#the-player-view) has the times.
The fake Android classes are our own reading of the API. The names of ten of their less common members were compared with the declarations in `@nativescript/types-android`.
