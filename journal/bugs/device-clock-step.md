# The browser player dropped cues after a step of the device's clock

**Found by** a model that tested the browser clients. After a step of 45 s, a cue with a lifetime of 30 s never fired, and others were 45 s too old.

**Cause.** [The check of a cue's age](cue-age.md) measured the relay's clock against `Date.now()` once per connection.

**Fix.** It uses `performance.now()`. That clock can stand still in a suspension, so if the two have diverged, the next connection's first cues wait for a new measurement.

**Cost.** Those cues wait for up to 2.5 s, as at a first join.

**Test.** `TestPlayerFiresCuesAfterAStepOfTheDevicesClock`, which fails without the fix.
