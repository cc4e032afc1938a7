# No other region was tried while the home region's name did not resolve

**Found by** a model that tested the viewer SDK. The viewer reported `lookup_failure` every 2 s and nothing else, although another region
had the show.

**Cause.** The engine started only with a home address, and a join took its region from its first target.

**Fix.** A join may have no target, and then tries the other regions at once. The engine starts when the home region's lookups have failed,
or after 800 ms. As before, the home region has 400 ms more after another region answers.

**Cost.** A viewer whose home lookup takes over 1.2 s may play from another region. It also reports `stall` while no name resolves.

**Test.** `TestJoinTriesAnotherRegionWithoutAHomeAddress` and `TestJoinWithoutAHomeAddress`.
