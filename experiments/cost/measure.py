#!/usr/bin/env python3
"""Runs one scenario and prints the relays' CPU time and counters between two instants of the scored window.

compare.sh runs it in a network namespace. Arguments after -- go to liverelay-load.
"""
import argparse, collections, glob, json, os, re, subprocess, sys, time, urllib.request

parser = argparse.ArgumentParser()
parser.add_argument("name")
parser.add_argument("scenario")
parser.add_argument("--scale", default="pinned")
parser.add_argument("--load", default="bin/liverelay-load")
parser.add_argument("--relay", default="bin/liverelay")
parser.add_argument("--start", type=float, default=0.3, help="seconds after time 0")
parser.add_argument("--seconds", type=float, default=12)
parser.add_argument("--unit", choices=["viewer", "join", "resume"], default="viewer")
parser.add_argument("--perf", action="store_true")
arguments, load_arguments = parser.parse_known_args()
output_directory = f"out/{arguments.name}"
load = subprocess.Popen(
    [arguments.load, "run", arguments.scenario, "--scale", arguments.scale, "--max-runs", "1", "--output-dir", output_directory,
     "--liverelay", os.path.abspath(arguments.relay)] + [value for value in load_arguments if value != "--"],
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
log_lines = []
for line in load.stdout:
    log_lines.append(line)
    if re.match(r"\s+-?0\.\d s ", line):
        break


def find_nodes():
    nodes = {}
    for path in glob.glob(f"/proc/{load.pid}/task/*/children"):
        for pid in open(path).read().split():
            command = open(f"/proc/{pid}/cmdline").read().split("\0")
            if command[1] == "relay":
                directory = os.path.dirname(command[3])
                address = re.search(r"admin:\n  listen: (\S+)", open(command[3]).read()).group(1)
                nodes["-".join(os.path.basename(directory).split("-")[-2:] + [pid])] = (pid, address, open(directory + "/../admin.token").read().strip())
    return nodes


def read_totals(nodes):
    node_totals = {}
    for name, (pid, address, token) in nodes.items():
        role = name.split("-")[0]
        if "State:\tT" in open(f"/proc/{pid}/status").read():
            continue
        totals = node_totals[name] = collections.Counter()
        for path in glob.glob(f"/proc/{pid}/task/*/schedstat"):
            fields = open(path).read().split()
            totals[role + "_ns"] += int(fields[0])
            totals[role + "_wakeups"] += int(fields[2])
        if role == "relay":
            request = urllib.request.Request(f"http://{address}/metrics", headers={"Authorization": "Bearer " + token})
            for line in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=3).read().decode().splitlines():
                if line[0] != "#":
                    totals[re.split("[{ ]", line)[0].removeprefix("liverelay_")] += float(line.rsplit(" ", 1)[1])
    return node_totals, time.monotonic()


def sum_totals(node_totals, sample_time, names):
    return sum((node_totals[name] for name in names), collections.Counter(time=sample_time))


nodes = find_nodes()
time.sleep(arguments.start)
before = read_totals(nodes)
if arguments.perf:
    perf = subprocess.Popen(["perf", "record", "-q", "-N", "--no-bpf-event", "-e", "cpu-clock", "-F", "1999", "-g", "-o", f"out/{arguments.name}.perf", "-C",
                             ",".join(map(str, sorted(set().union(*(os.sched_getaffinity(int(node[0])) for name, node in nodes.items() if name.startswith("relay")))))),
                             "--", "sleep", str(arguments.seconds)])
time.sleep(arguments.seconds / 2)
middle = read_totals(nodes)
time.sleep(arguments.seconds / 2)
after = read_totals(nodes)
nodes = {name: nodes[name] for name in after[0]}  # A killed relay does not count.
before, middle, after = (sum_totals(*totals, nodes) for totals in (before, middle, after))
log_lines += load.stdout.readlines()
load.wait()
if arguments.perf:
    perf.wait()
open(f"out/{arguments.name}.log", "w").writelines(log_lines)
delta = {key: after[key] - before[key] for key in after}
json.dump({"delta": delta, "before": before, "after": after, "unit": arguments.unit, "pids": {name: node[0] for name, node in nodes.items()}},
          open(f"out/{arguments.name}.json", "w"))
viewer_seconds = (before["viewers"] + after["viewers"]) / 2 * delta["time"]
metrics = json.load(open(output_directory + "/report.json"))["metrics"]
validity = re.search(r"valid generator (\w+), steal time ([\d.]+)", "".join(log_lines))
half_times = [middle["relay_ns"] - before["relay_ns"], after["relay_ns"] - middle["relay_ns"]]
if arguments.unit == "resume":
    result = f"us/resume {(half_times[0] - half_times[1]) / delta['resumes_total'] / 1e3:.0f} cpu_s {half_times[0] / 1e9:.2f} {half_times[1] / 1e9:.2f}"
elif arguments.unit == "join":
    result = f"joins/s {delta['joins_total'] / delta['time']:.0f} cores {delta['relay_ns'] / delta['time'] / 1e9:.2f}"
else:
    result = (f"us/viewer_s {delta['relay_ns'] / viewer_seconds / 1e3:.0f} sends/s {delta['sends_total'] / viewer_seconds:.1f} "
              f"egress {metrics['egress_ratio']['value']:.3f} delay {metrics['live_delay_ms']['p50']:.0f}")
print(arguments.name, result, f"impaired {metrics['impaired_seconds_pct'].get('value', 0):.2f} valid {validity[1]} steal {validity[2]}", flush=True)
subprocess.run(["rm", "-rf", output_directory + "/run-1"])
