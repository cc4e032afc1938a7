// Package control encodes the control protocol between the SDK and a relay, which docs/protocol.md specifies.
//
// The viewer drives every exchange. It sends a Request as a STUN Binding request and retransmits it
// until the Response with the same transaction ID arrives. The relay answers every copy and never
// retransmits. DTLS travels inside these messages, and carries the Hello, Update and Grant records.
package control
