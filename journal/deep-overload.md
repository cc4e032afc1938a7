# A deep overload

## Problem
With 30% of their CPU time, the relays of `brownout.toml` at `cores8` collapsed: 6.5% of the seconds were unimpaired, 76% of the sound was
undamaged, and 73% of the attempts had no answer. At 45%, those figures were 69.5, 98.9 and 0%.
