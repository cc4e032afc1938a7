# Configuration and deployment

## One file for three roles

A small deployment runs all roles on each host. Separate listeners in each role's section would
repeat five keys three times. Instead an address may omit its port, and default ports differ by role. Three
keys then differ between hosts. `node.ip` has no default: both loopback and a guessed interface
start without an error and fail later.

## Silent misreads that strict decoding did not catch

| Input | Was read as | Now |
|---|---|---|
| `capacity: 6.000` | 6 | An error. Integers are decimal digits only. |
| An empty file, with the settings in the environment | Every default became zero, including `relay.gso` | Defaults stay. |

93 re-encoded or edited variants of the configuration and the four key files found the second, and a
key file with a null revision. The others gave the same result or an error. PEM with bare CR line ends is rejected.

Unknown `LIVERELAY_<SECTION>_*` variables are errors, except those that Kubernetes defines for a Service named, for example, `liverelay-relay`.

## Relay addresses

Child relays first used their parent's public address, from a socket bound to the private `node.ip`. That is
invisible on loopback. On hosts with two networks it sends a private source address to the public one, and behind cloud NAT
it is billed as egress. `relay.internal_advertise` now defaults to `node.ip`.

## Switches that are off by default

| Key | Gain | Why it is off |
|---|---|---|
| `gateway.plain_http`, `egress.plain_http` | No certificate. `dev` uses it, so that curl, ffmpeg and Chromium need no flags. | Requests carry bearer tokens. |
| `admin.pprof` | Profiles of a live node. | Unauthenticated, and a profile costs CPU time. |
| `relay.origin_only` | Viewer load cannot delay ingest. | The relay adds no viewer capacity. |
| `relay.max_sessions_per_subject` | A shared token gets [a bounded number of streams](session-limit.md). | A backend may give many users one subject, such as all anonymous viewers. |
| `egress.retention` | The storage stops growing. | A deleted recording cannot be restored. |
| `testing` | Clock steps, slow disks, lost writes and store histories in the shipped binary. | It loses data by design. A build tag would have meant auditing another binary. |

## Loopback clusters

Binding port 0, closing it and passing the number to a child is a race, and a killed node's port can go
to one of the load generator's thousands of sockets before its restart. Inherited sockets would
keep a dead node's port open, and would change every listener's API. Distinct loopback IPs do not work by default on macOS.
So each node gets five ports below the ephemeral range, and a listener on the first is a lock between processes.

Children exit when their standard input closes. A paused child cannot notice that, so Linux also sets `Pdeathsig`.

## Three hosts

Three network namespaces, each with a public and a private interface, ran `deploy/liverelay.yaml` as an
unprivileged user. ffmpeg published over TLS from a fourth. Chromium, on the first host, played from a relay
that was not the origin. After SIGKILL of that relay, the longest gap between rendered frames was
550 ms (one run, on a busy machine, without emulated delay).
