# Keys, tokens and tickets

## Problem

Nodes need mutual TLS, gossip encryption, sealed tickets and a certificate for the SDK, under keys
that rotate without downtime. Token and ticket checks run on relay shards, so they must not block.
The certificate must leave the DTLS server flight within one datagram.

## Key distribution

| Option | Result |
|---|---|
| A certificate per node | Not built. 1,500 autoscaled relays would need an online CA, which is a global component. They share the ticket key anyway. |
| Everything derived from one deployment secret | Not built. Every relay would hold the root that apps pin, and could open other regions' tickets. |
| An offline root, and one key file per region | Chosen. Adding a relay is copying one file. The cost: a leaked file can be revoked only by rotating the root. |

The leaf has no SAN and no extended key usage: 382 bytes with the longest region name, against a budget of 450.

## Rotation

A key file holds the current key, and its successor or predecessor. The phases are stage, activate
and retire, so nodes one phase apart always accept each other. Activation by timestamp would save
one distribution, but a clock step, which is in the fault model, would then split a region.

Nodes read the file every second. SIGHUP would need a step per node, and does not follow a Kubernetes Secret.

Established TLS connections first outlived the retirement of their root key, so the holder of a leaked file kept its access until a restart.
Only the last option was built.

| Option | Result |
|---|---|
| A maximum connection age | Interrupts healthy calls all the time, and leaves a window as long as that age. |
| Close all connections at each key change | Interrupts calls in each phase of every rotation, although only a root rotation invalidates a certificate. |
| Verify on each request | Protects only servers, and fails a call on every old connection. |
| Both ends repeat the handshake's verification each second | Chosen. A success is cached per certificate and key revision, so a repeat does no public-key work. |

Known gaps: a phase replaces each file atomically but not the set of files, and DTLS media links between relays outlive the retirement.

## Ticket sealing

The first plan was AES-GCM with a random nonce. If 400,000 viewers refresh every 2 minutes, one key
reaches the limit of 2^32 random nonces in 15 days (calculated), so safety would depend on an
operator's rotation schedule. XChaCha20-Poly1305 has no such limit and costs 12 more bytes.

The window's secret is derived from the nonce and not stored, which saves 32 bytes. There is no key
ID: at most two keys are accepted, and the current one is tried first. A sealed window has 153 bytes plus the show name.

| Operation | Time, 3 runs on a busy machine | Allocations |
|---|---|---|
| Seal | 1.15 to 1.17 µs | 1 |
| Open | 1.00 to 1.02 µs | 2 |
| Verify an EdDSA token | 68 to 98 µs | 57 |

Command: `go test ./internal/access/auth -run '^$' -bench . -benchmem -cpu 1 -count 3`. The token is 14% to 20% of
the 500 µs that a join may cost. Every viewer has its own token, so a cache would help only retries, and none was built.

## Revocation key

The first interface revoked a token by the SHA-256 of its text. That is unsafe: base64 decoding
skips line breaks, and an ECDSA signature has a second valid form, so a holder can change the text
without the key. Revocation uses the `jti` claim, or the hash of the signed part. `FuzzVerifyToken`
checks that every accepted variant has the same revocation key. The text's hash still binds resumes, where exactness is the purpose.

## JWKS

keyfunc v3.9.2 fetches an unknown `kid` on the caller's goroutine, which would stall every viewer
of a shard. We use its JWK parser, and a separate goroutine fetches. The caller gets
`ErrKeyPending` until a fetch that started after the first miss has succeeded, and then a permanent error.
Refusing whenever the rate limit is exhausted would be simpler, but a stream of unknown IDs would then
make valid tokens fail after a rotation. In virtual time, 1,000 unknown IDs at once cause one immediate fetch.
