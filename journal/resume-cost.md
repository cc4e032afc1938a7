# The cost of a resume

## Problem
In a herd, a resume cost a relay of 0.2.0 about 1.0 ms without its media: 66 µs of X25519, 358 for the rest of the handshake, 286 of gossip, 216 of garbage
collection and 80 in the store client. It allocated over 100 kB. The goal was 0.3 ms.

The handshake explained only 46 kB. memberlist allocates 64 kB for each datagram that it receives, and a resume caused up to four at once, and more with each repeated report.

## Changes
| `BenchmarkResume`, inside the shard, each row added to the one before | kB allocated |
|---|---|
| Before | 46 |
| HMAC and HKDF without allocation | 22 |
| DTLS keys stay expanded during an exchange, and responses share a buffer | 18 |

- **Bundles.** Messages about sessions to one member share a datagram for up to 50 ms. The first after a quiet interval leaves at once, so a lone resume stops its
  earlier epoch as soon as before. Repeated reports fall on whole seconds. Members of 0.2.0 still get single messages.
- **Copies.** The SDK sends 3 to 8 copies of a resume. Only the first now opens the ticket and derives keys.

We left the store client alone: it already batches under load, and any further wait would delay the resume.

## Not measured
The CPU time per resume in a herd is unknown, and so is the gain of the last two changes. In our one profiled run at `cores32`, the pinned relay lost its viewers before
the profile began. Six runs at `cores8` on a busy machine were all invalid.
