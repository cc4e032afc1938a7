#!/usr/bin/env python3
"""Prints each run of DIRECTORY/CASE-SERVER-SEED as CSV with --csv, and otherwise the medians and ranges as a Markdown table."""
import argparse
import collections
import csv
import json
import math
import pathlib
import statistics
import sys

SERVERS = ["whep", "sdk", "srs", "mediamtx", "livekit"]


def read_figures(path):
    report = json.loads(path.read_text())
    run, metrics = report["runs"][0], report["metrics"]
    servers = [process for process in run["processes"] if process["role"] != "generator"]
    relays = [process for process in servers if process["role"] == "relay"]
    cores, relay_cores = (sum(process["mean_cores"] for process in group) for group in (servers, relays))
    figures = {
        "viewers_per_core": report["viewers_per_core"] * relay_cores / cores,
        "viewers_per_relay_core": report["viewers_per_core"],
        "cores": cores,
        "relay_cores": relay_cores,
        "peak_mib": sum(process["peak_resident_mib"] for process in servers),
        "relay_peak_mib": sum(process["peak_resident_mib"] for process in relays),
        "first_frame_p50_ms": metrics["first_frame_ms"].get("p50"),
        "first_frame_p99_ms": metrics["first_frame_ms"].get("p99"),
        "join_count": metrics["first_frame_ms"]["count"],
        "never_served_count": report["never_served_count"],
        "freeze_pct": metrics["freeze_pct"].get("mean"),
        "impaired_pct": metrics["impaired_seconds_pct"].get("value"),
        "egress_ratio": metrics["egress_ratio"].get("value"),
        "video_kbps": metrics["video_kbps"].get("value"),
        "live_delay_p50_ms": metrics["live_delay_ms"].get("p50"),
        "is_valid": int(run["generator"]["valid"]),
        "steal_pct": run["generator"]["steal_pct"],
    }
    # A report states infinity as the largest float.
    return {name: math.inf if value == sys.float_info.max else value for name, value in figures.items()}


def format_number(value):
    return "" if value is None else f"{value:.0f}" if value >= 100 else f"{value:.4g}"


def format_range(values):
    if not values:
        return ""
    median, low, high = map(format_number, (statistics.median(values), min(values), max(values)))
    return f"{median} ({low}–{high})"


def print_csv(runs):
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["case", "server", "seed", *next(iter(runs.values()))])
    writer.writerows([*key, *map(format_number, figures.values())] for key, figures in runs.items())


def print_table(runs):
    rows = collections.defaultdict(lambda: collections.defaultdict(list))
    for (case, server, _), figures in runs.items():
        for name, value in figures.items():
            if value is not None:
                rows[case, name][server].append(value)
    print("| Case | Figure |", " | ".join(SERVERS), "|\n" + "|---" * (2 + len(SERVERS)) + "|")
    for (case, name), values in rows.items():
        print(f"| {case} | {name} |", " | ".join(format_range(values[server]) for server in SERVERS), "|")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path)
    parser.add_argument("--csv", action="store_true")
    arguments = parser.parse_args()
    paths = sorted(arguments.directory.glob("*/result/report.json"))
    if not paths:
        parser.error(f"{arguments.directory} has no */result/report.json")
    runs = {tuple(path.parents[1].name.rsplit("-", 2)): read_figures(path) for path in paths}
    (print_csv if arguments.csv else print_table)(runs)


if __name__ == "__main__":
    main()
