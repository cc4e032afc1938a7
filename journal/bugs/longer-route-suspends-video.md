# Random loss on a route that had become longer suspended all video

**Found by** a model that tested network faults. A backbone's one-way delay rose from 30 to 41 ms. When it lost 25% at random 20 s later, the region's video
was suspended for as long as the loss lasted.

**Cause.** The lowest transit time was renewed while the delay above it was under 15 ms, so it never expired. But 8 ms already counted as a full buffer, which
lowers the limit on loss from 55% to 15%. A drift between the two relays' clocks did the same.

**Fix.** The base is the minimum of the last 10 s. That alone still suspends video if the loss starts within those 10 s, so a transit time that is steady within
4 ms for 2 s, on a link without loss or congestion, becomes the base at once.

**Other clock readings on a link.** An acknowledgement's arrival time and age are compared with the packet's send time and the kernel's receive time, so a late
decode changes neither. A node token holds a record's remaining lifetime, and is merged by the same rules as any delayed announcement.

**Cost.** A queue that another sender keeps constant within 4 ms, without loss, counts as the route after 2 s instead of 10 s.

**Test.** `TestRandomLossOnALongerRouteSuspendsNothing`. Without the fix, all four cases suspend the video.
