#!/usr/bin/env python3
"""Splits the samples of a measure.py --perf run into categories, in microseconds per unit. Usage: classify.py NAME."""
import json, re, subprocess, sys

# The first rule with a match anywhere in the call stack applies.
RULES = [(name, re.compile(pattern, re.M)) for name, pattern in [
    ("collapse", r"madvise_collapse|collapse_single_pmd|CollapseMemory"),
    ("delivery", r"net_rps_action|udp_rcv_segment|__udp_gso_segment|net_rx_action|loopback_xmit|do_softirq\n(.*\n)*.*__dev_queue_xmit"),
    ("wakeups", r"^asm_sysvec|^asm_common_interrupt"),
    ("bytes", r"ip_generic_getfrag|page_frag_refill"),
    ("send", r"___sys_sendmsg|__sys_sendmmsg|\(\*socket\)\.sendBatch"),
    ("receive", r"receiveBatch"),
    ("allocation", r"gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge|gcStart|runtime\.mallocgc"),
    ("public_key", r"ecdh\.|x25519|ecdsa\.|p256|ed25519\."),
    ("gcm", r"aesgcm\."),
    ("pacing", r"prefetch|orkingSet|reedsolomon|chunk\.splitFrame|chunk\.GetParity"),
    ("feedback", r"handleFeedback"),
    ("handshake", r"handleCheck"),
    ("pacing", r"\(\*Sender\)\.Poll|pollMedia"),
    ("handshake", r"RunHandshakes|dtls13|handleRequest|native\.\(\*Handler\)\.HandleDatagram"),
    ("links", r"relay/webrtc\.|rtpmedia|internal/ingest|relaylink|cascade|relay/children"),
    ("gossip", r"memberlist|membership|internal/store|cluster/|net/http|crypto/tls"),
    ("wakeups", r"runtime\.(schedule|sysmon|mcall|futex|netpoll|mstart|exitsyscall|wakep)|ReadBatch|ret_from_fork"),
    ("timers", r"relay/shard\."),
    ("other", r""),
]]


def read_samples(name, pids):
    """Yields the time and the call stack of each sample of pids."""
    command = ["perf", "script", "-i", f"out/{name}.perf", "-F", "pid,time,ip,sym", "--no-inline"]
    for sample in subprocess.run(command, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        header, *frames = sample.strip().split("\n")
        if frames and header.split()[0] in pids:
            yield float(header.split()[1].rstrip(":")), "\n".join(frame.split(None, 1)[-1] for frame in frames)


name = sys.argv[1]
run = json.load(open(f"out/{name}.json"))
delta = run["delta"]
# Only a marketplace's cost includes its origins.
roles = ("relay", "origin") if "marketplace" in name else ("relay",)
samples = list(read_samples(name, {pid for node, pid in run["pids"].items() if node.startswith(roles)}))
unit_count = {
    "viewer": (run["before"]["viewers"] + run["after"]["viewers"]) / 2 * delta["time"],
    "join": delta.get("joins_total"),
    "resume": delta.get("resumes_total"),
}[run["unit"]]
sample_cost = sum(delta[role + "_ns"] for role in roles) / unit_count / 1e3 / len(samples)
costs = {category: 0 for category, _ in RULES}
middle_time = (samples[0][0] + samples[-1][0]) / 2
for time, stack in samples:
    # A herd costs the first half of the window, less the second, which carries as much media.
    sign = -1 if run["unit"] == "resume" and time > middle_time else 1
    costs[next(category for category, pattern in RULES if pattern.search(stack))] += sign * sample_cost
print(name, f"{sum(costs.values()):.0f}:", *(f"{category} {cost:.0f}" for category, cost in costs.items()))
