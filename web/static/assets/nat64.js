/** Reaches IPv4 relays from an IPv6-only network, where a browser has no route to an IPv4 candidate. */
import { sleep } from "./connection.js";
/** A DNS64 resolver answers this name with PROBE_ADDRESSES embedded in its prefix (RFC 7050). */
const PROBE_NAME = "ipv4only.arpa";
const PROBE_ADDRESSES = ["192.0.0.170", "192.0.0.171"];
/** Those of RFC 6052 2.2, in bytes. */
const PREFIX_SIZES = [12, 8, 7, 6, 5, 4];
/** 64:ff9b::/96 (RFC 6052 2.1), for a browser that does not reveal the address of PROBE_NAME. */
const WELL_KNOWN_PREFIX = [0, 0x64, 0xff, 0x9b, 0, 0, 0, 0, 0, 0, 0, 0];
/** Most relays answer a check sooner, so that few other networks see any extra packet. */
const DISCOVERY_DELAY_MS = 200;
const POLL_INTERVAL_MS = 60;
/** The groups are the text before the address, the address, and the rest. */
const IPV4_CANDIDATE = /^a=candidate:(\S+ \d+ \w+ \d+) ((?!127\.)\d+\.\d+\.\d+\.\d+) (.*)/gm;
/** The latest prefix that the page has discovered. */
let knownPrefix;
/** Returns the IPv6 address at which a NAT64 with `prefix` reaches `address`, as URLs write it. */
export function embedIpv4(prefix, address) {
    const bytes = [...prefix, ...address.split(".").map(Number)];
    if (prefix.length <= 8)
        bytes.splice(8, 0, 0); // Bits 64 to 71 stay zero.
    const groups = Array.from({ length: 8 }, (_, index) => { var _a, _b; return (256 * ((_a = bytes[2 * index]) !== null && _a !== void 0 ? _a : 0) + ((_b = bytes[2 * index + 1]) !== null && _b !== void 0 ? _b : 0)).toString(16); });
    return normalizeIpv6(groups.join(":"));
}
const normalizeIpv6 = (address) => new URL(`http://[${address}]`).hostname.slice(1, -1);
/** Returns the prefix in `address`, if that is an IPv6 address of PROBE_NAME. */
export function findPrefix(address) {
    if (!address.includes(":"))
        return undefined;
    const normalized = normalizeIpv6(address.replace(/[[\]]/g, ""));
    const [head, tail = []] = normalized.split("::").map((part) => part.split(":").filter(Boolean));
    const groups = [...head, ...Array(8 - head.length - tail.length).fill("0"), ...tail];
    const bytes = groups.flatMap((group) => [parseInt(group, 16) >> 8, parseInt(group, 16) & 0xff]);
    return PREFIX_SIZES.map((size) => bytes.slice(0, size)).find((prefix) => PROBE_ADDRESSES.some((probe) => embedIpv4(prefix, probe) === normalized));
}
/**
 * Adds the NAT64 form of the relay's IPv4 candidates while `isWaiting` returns true. A page has no DNS API, so the
 * browser resolves PROBE_NAME as a candidate, whose address then appears in the statistics.
 */
export async function addNat64Candidates(peer, isWaiting) {
    var _a;
    const addCandidate = (text) => peer.addIceCandidate({ candidate: `candidate:${text}`, sdpMLineIndex: 0 });
    const listCandidates = () => { var _a; var _b; return [...((_b = (_a = peer.remoteDescription) === null || _a === void 0 ? void 0 : _a.sdp) !== null && _b !== void 0 ? _b : "").matchAll(IPV4_CANDIDATE)]; };
    if (listCandidates().length === 0)
        return;
    const addedTexts = new Set();
    const addCandidates = async (prefix) => {
        for (const [, head, address, tail] of listCandidates()) {
            const text = `nat64${head} ${embedIpv4(prefix, address)} ${tail}`;
            if (addedTexts.has(text))
                continue;
            addedTexts.add(text);
            await addCandidate(text);
        }
    };
    if (knownPrefix)
        await addCandidates(knownPrefix);
    await sleep(DISCOVERY_DELAY_MS);
    if (!isWaiting())
        return;
    // Firefox and Safari may refuse a name. The port is above those that browsers block.
    addCandidate(`probe 1 udp 1 ${PROBE_NAME} 3478 typ host`).catch(() => { });
    // A join with a pass gets its TCP candidates later.
    for (; isWaiting(); await sleep(POLL_INTERVAL_MS)) {
        for (const { type, address } of (await peer.getStats()).values()) {
            if (type === "remote-candidate" && address)
                knownPrefix = (_a = findPrefix(address)) !== null && _a !== void 0 ? _a : knownPrefix;
        }
        await addCandidates(knownPrefix !== null && knownPrefix !== void 0 ? knownPrefix : WELL_KNOWN_PREFIX);
    }
}
