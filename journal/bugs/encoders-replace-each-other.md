# Two encoders on one ingest server replaced each other without end

**Found by** a model that tested hosts.

**Symptom.** The picture alternated, and the new encoder was disconnected 5 times in 25 s.

**Cause.** The server stopped the previous connection by itself. The origin saw a host that had left, and its rule for replaced tokens never applied.

**Fix.** The server keeps both connections, and the origin decides. A full server accepts two connections of a show, and a third takes the slot of a silent one or of the second.
Disconnecting the waiting encoder was rejected: after a minute of retries it would count as a new host.

**Cost.** A waiting encoder is transcoded, so a full server can exceed `--max-shows` by one connection per show. An encoder whose token was replaced in the last minute now waits here too, as at any other server.

**Tests.** `TestReplacedEncoderWaitsAtTheSameIngestServer` and `TestFullServerKeepsTwoConnectionsOfAFeed`.
