# A move without a store quorum ended a viewer that was still being served

**Found by** a model that tested the clients. During a drain with two stores down, a viewer with an expired token and no `RefreshToken` got
`no_quorum`, joined, and stopped with `ErrTokenExpired` while its connection still delivered media.

**Cause.** A join's final refusal stopped the engine, whether or not the join only replaced a working connection.

**Fix.** While the connection works, `token_expired` and `unauthorized` end only the join. The viewer tries the move again 2 s later.

**Cost.** One full handshake every 2 s for such a viewer, as long as the move is requested.

**Test.** `TestMoveWithAnExpiredTokenAndNoQuorumKeepsTheConnection`.
