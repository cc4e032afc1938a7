/** Reaches IPv4 relays from an IPv6-only network, where a browser has no route to an IPv4 candidate. */
/** Returns the IPv6 address at which a NAT64 with `prefix` reaches `address`, as URLs write it. */
export declare function embedIpv4(prefix: number[], address: string): string;
/** Returns the prefix in `address`, if that is an IPv6 address of PROBE_NAME. */
export declare function findPrefix(address: string): number[] | undefined;
/**
 * Adds the NAT64 form of the relay's IPv4 candidates while `isWaiting` returns true. A page has no DNS API, so the
 * browser resolves PROBE_NAME as a candidate, whose address then appears in the statistics.
 */
export declare function addNat64Candidates(peer: RTCPeerConnection, isWaiting: () => boolean): Promise<void>;
