// Package wire defines the control protocol between the SDK and a relay.
//
// The viewer drives every exchange. It sends a Request as a STUN Binding request and retransmits it
// until the Response with the same transaction ID arrives. The relay answers every copy and never
// retransmits. Until an address has echoed its challenge, the relay sends it at most 3 times the bytes
// that it sent, so viewers pad joins, resumes and restarts, and send a few copies.
//
// # Join
//
//  1. KindJoin names the show and carries the ClientHello, under the viewer's random ReplyKey. One
//     attempt is one transaction ID and one ClientHello at one relay.
//  2. StatusOK carries Connection, Challenge, Relay and the server flight. StatusChallenge asks for the
//     same request with Challenge. StatusRedirect and StatusRetryAfter name Alternates. A relay
//     with room admits any request whose RedirectCount is not 0.
//  3. KindCheck echoes Challenge, and carries the client's Finished and a Hello record. A Hello that
//     does not fit is sent as several parts, each in its own check behind its own copy of Finished.
//  4. StatusOK carries Alternates, the DTLS ACK and a Grant record, and SRTP follows. SRTP of the
//     connection also proves admission. StatusPending means that a part or a token key is missing: keep
//     retransmitting. StatusRetryAfter is possible here too.
//
// # Check
//
// KindCheck is signed with DeriveConnectionKey for the latest restart counter (0 at first), and may
// carry an Update record. Each retransmission encrypts its records again, because the relay skips
// records that it has seen. A viewer sends Finished in every check until one gets StatusOK, then a
// check at least every 10 s. Each StatusOK has fresh Alternates and a Grant. If the Update requested
// tickets, the Grant has them once the store has confirmed them, which may take up to 300 ms. A
// Grant without tickets then means no quorum: ask again in a second. A viewer requests tickets after
// its first frame (or 1 s after admission), in the first check of a resume, and at half their lifetime.
// StatusChallenge asks for the same check with the new Challenge; StatusPathChanged asks for a restart.
// An Update with Leave gets no answer. A relay forgets a connection after 30 s of silence.
//
// # Resume
//
// KindResume carries the sealed ticket window, the epoch to redeem, the target relay, the
// continuation and a PSK ClientHello with identity PSKIdentity. DeriveResumeKeys gives the STUN key and
// the PSK. Copies of one attempt keep the transaction ID and ClientHello, and may change the
// continuation and source address. StatusOK carries Connection, Challenge and the server flight, and
// SRTP follows at once. The viewer then sends a check with Challenge, Finished and an Update that lists
// PreviousRelays. StatusRetryAfter and StatusUnauthorized spend no ticket; StatusSpent and StatusNoQuorum
// call for a join. A request that fails its integrity check gets no answer. A relay keeps an unfinished
// resume for 30 s after its first copy. KindProbe asks, without a ticket, whether a relay would admit
// a resume, and learns its RelayID and Alternates.
//
// # Restart
//
// KindRestart is signed with DeriveConnectionKey for a counter above all earlier ones. It moves the
// connection to its source address and rewinds it to the continuation. A copy from the same address adds
// to the byte budget; a copy from another address is dropped, so a viewer increments the counter for
// each round of copies. StatusOK carries the Challenge, which the viewer echoes in a check. A relay that
// does not know the connection answers StatusUnknownConnection without integrity: a hint to resume.
//
// # Notice
//
// A Response with Notice set is a STUN Binding indication under the current connection key.
// StatusRedirect asks the viewer to resume at one of Alternates while media continues, and repeats
// until the viewer has gone. StatusPathChanged goes to a new source address of valid feedback. Any
// other status reports why the relay closed the connection.
package wire
