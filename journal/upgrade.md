# Upgrading from 0.1.0 under load

`TestRollingUpgradeFromTheRelease` starts at 0.2.0 and has three viewers. These runs followed the changelog from 0.1.0, through 0.2.0, to the commit below.

Three stores, four relays, two origins and a gateway were replaced in that order, 4 s apart, with unchanged configuration files. One host of each
version published a show. Each of the three SDKs had 90 viewers who stayed, and 3 joins a second. The links were plain loopback, on a busy 8-core machine.
Another 27 viewers were suspended from before the first upgrade until the end, so that they still held tickets of 0.1.0.

| Run | Failed joins | Lost viewers | Resumes | Full handshakes | Longest gap with SDK 0.1.0; 0.2.0; new, ms | Tickets of 0.1.0 that resumed |
|---|---|---|---|---|---|---|
| 89a4d2d | 0 of 2,081 | 0 | 1,028 | 0 | 301; under 200; 234 | Not tested: the shell's exit sent the suspended processes SIGHUP |
| 89a4d2d | 0 of 2,130 | 0 | 1,123 | 0 | 366; 533; 374 | 27 of 27 |
| 86e33d5, and back to 0.2.0 | 0 of 3,051 | 0 | 1,570 | 0 | 212; 278; 707 | 27 of 27 |
| 2bba845 | 0 of 2,068 | 0 | 988 | 0 | under 200; 287; under 200 | 27 of 27 |
| 97f287a | 0 of 2,058 | 0 | 959 | 0 | under 200; 263; under 200 | 27 of 27 |

A token, a subject and a show that 0.1.0 had revoked were refused after each stage.

The gap of 707 ms hit 4 of the new SDK's 30 viewers of the show with audio, when its host changed origins. They used `OnFrame`. We did not trace it.
