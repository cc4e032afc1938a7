# A viewer on TCP left without notice

**Found by** two models, which tested the viewer SDK and network faults. 26 of 32 viewers still counted after `Run` had returned, and their
records ended with `timeout` and almost no watch time.

**Cause.** `Flush` only queues a datagram for TCP, and `Close` closed the connection before the writer ran. With unread input, that close is
also a reset, which can discard written data. A stopping relay's last notices had the same fate.

**Fix.** `Close` writes the queue, closes the sending side, and reads until the peer closes its own, for at most 500 ms.

**Cost.** On TCP, `Run` returns one round trip later.

**Test.** `TestCloseDeliversTheLastTCPDatagram`.
