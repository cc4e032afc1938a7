# A route that became longer during random loss suspended video for 30 s

**Found by** a model that tested upgrades and links. A backbone lost 25% at random, and then its one-way delay rose from 30 to 41 ms.

**Cause.** For the 10 s in which the base transit time lagged, the 11 ms looked like a full buffer, and the loss like its overflow. The threshold rose to its maximum. The continuing loss then held it for 15 s,
and its fall took 5 s more.

**Fix.** A link remembers the loss that it had without a queue, and only 15% beyond that is an overload. It also keeps repeating its repairs. Without that nothing was suspended, but up to 55% of the seconds were late.
And when the base rises to the transit time of the latest overload, that overload is void. This happens in none of the tests with a real bottleneck.

**Cost.** A full link on a path with random loss is detected at a higher loss. With 8% and 20% random loss and three capacities, two seeds each, the impaired seconds were 7% to 43%, against 8% to 49% before.

**Still open.** If the delay and the loss begin together, they are exactly what a full buffer of 11 ms shows. Video is then suspended until the base has followed, and is back within 13 s.
`TestRouteThatBecomesLongerAndLossyAtOnce` checks that limit, and has the suspension as an expected failure.

**Failed attempts.** Three earlier changes of the base were simulated. None prevents the suspension, which impairs 9 to 10 s.

| The base follows | Impaired on the longer route | Impaired behind a real bottleneck, with large audiences |
|---|---|---|
| When the threshold reaches its maximum | 9 to 10 s | Unchanged |
| After 2 s of a steady delay, despite loss | 1 to 2 s | 59% to 76%, against 49% to 54% |
| The same, once all of the link's video is suspended | 3 to 4 s | 50% to 59%, against 45% to 47%, with 30 links |

**Tests.** That one and `TestLongerRouteDuringRandomLossSuspendsNothing` fail without the fix.

## Why no fix is possible

Take a bottleneck with a buffer of 11 ms that many links overload by a third. Each link sees 11 ms more delay and 25% loss, and neither changes when that link alone sends less.
That is also all that it sees on a longer, lossy route. The first case requires it to suspend video, so that audio and larger shows get through, and the second forbids that.

The cases differ only once all links have suspended enough. A link does not know the others' audiences, and the common threshold needs 8 s to pass the largest possible one. So most of the 13 s are needed too.
