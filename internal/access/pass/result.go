package pass

// Result is the outcome of presenting a pass to a relay, and a metric's label.
type Result string

// The values of Result.
const (
	ResultAccepted Result = "accepted"
	// ResultInvalid means damaged, for another show or region, or presented without its secret.
	ResultInvalid Result = "invalid"
	ResultExpired Result = "expired"
	// ResultRevoked also covers a show that has ended.
	ResultRevoked Result = "revoked"
	// ResultNoCapacity means that the pass is valid, but the relay may have no slot left after the handshake.
	ResultNoCapacity Result = "no_room"
	// ResultLimited means that the pass is valid, but it or its subject has had its share of early media.
	ResultLimited Result = "limited"
	// ResultReplayed means that a browser's join repeats the ufrag of another session.
	ResultReplayed Result = "replayed"
)
