# The ingest fault test allowed 15% of each second to be missing, and fails without enough CPU

**Found by** a model that reviewed the tests' history. Two ingest tests had changed after failures, before their first commit, so their first limits are lost. Only `TestIngestSurvivesEncoderFaults` had the 15%.

**The limit.** We counted what is missing in each second, in seven runs at load averages of 1 to 21 on 8 vCPUs, one of them with eight seeds. No picture was missing, except one in some seconds near a change of format.
Audio lacked up to 2 packets of 50, and up to 4 in seeds with many changes of format. The single ones recur with each cycle of the test's tones, so they are errors of the measurement.
The test now allows no missing picture and 2 audio packets, or 1 and 4 at a change of that track's format. Seeds 0 to 8 pass with no change of the product.
The timeline's fault tests of the same commit allow no missing packet, and no sync error while the tracks share a clock.

**The failures on a busy machine.** The test passed three times of three at load averages of 12 to 30, and failed three times of three on one shared core. The run with eight seeds at once failed at a load of 21.
The milder failures were a picture that was 0.2 to 0.3 s late, and audio that was missing from the first checked second. ffmpeg cannot reconfigure an encoder, so each show's start and each change of format or bitrate loads a new one.
The viewer's buffer hides one load of 0.1 s, but not many at once. A delay of only ffmpeg's start gives the late picture too.

**One cause is fixed.** A trace on one core showed a late track 1.07 s out of sync, and the video at twice its speed while it caught up. The origin dated a track's first frame by its arrival,
which includes the time that ffmpeg took to load. A host now sends sender reports from its start, and the origin dates that frame by them
(`TestTrackThatStartsWithABurstIsInSyncFromItsFirstFrame`). On one shared core, the fault test passed 0 of 3 runs before, and 2 of 3 after. The core's other load varied.

**Still open.** The seven shows start 14 processes at once, and each takes 70 to 110 ms of CPU time to load. On a shared core, a first frame came after 2.1 s, and the checks start at 2 s.
We tried a spare process for each show's video, with the command line of its first. That holds the bitrates, so it fits a rotation, but no show's start and few other sizes. The expected failure passed with it.
But it adds a third load to each start: on one core at a load average near 59, 0 of the fault test's 21 shows passed in three runs, against 5 without it. It was not kept.
A change of bitrate could wait for the successor's first keyframe, but a change of format cannot.
The test still needs more than one core. `TestPictureStaysInSyncWhileFFmpegStartsSlowly` is the expected failure, and shows no error without its delay.

**Cost.** None.
