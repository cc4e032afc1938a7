# Two runs of the test across hosts could collide on a port

**Found by** a model that ran the tests side by side.

**Cause.** The run's ports are fixed, and it drew one of 128 loopback subnets at random.

**Fix.** A listener locks the subnet for the length of the test.

**Test.** `TestReservedLoopbackSubnetsDiffer`. Forty random draws would collide with a probability above 99%.
