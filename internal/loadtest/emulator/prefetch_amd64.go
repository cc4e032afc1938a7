package emulator

// prefetchPacket starts loading the fields of p and a full-sized datagram into the CPU cache.
//
//go:noescape
func prefetchPacket(p *packet)
