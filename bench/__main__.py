"""Runs one workload: python -m bench WORKLOAD [--help]. Each checks its answers before it prints a figure."""

import runpy
import sys

WORKLOADS = {
    "record": ("record", "the benchmark of record: reporting portals on defaults and eight workers, beside writes"),
    "apart": ("record.apart", "its retail portal on a running cluster of other hosts, at billions of lines"),
    "retail": ("retail", "one of those portals with set-up SQL, resizes, kills, or DuckDB as a peer"),
    "dashboards": ("dashboards", "eight shapes on a sorted table, beside DuckDB and ClickHouse"),
    "tiers": ("retail.tiers", "the retail portal with more hot data than memory"),
    "analysts": ("analysts", "heavy queries and exports, also beside dashboards and larger than memory"),
    "tpc": ("tpc", "TPC-H, TPC-DS and a wide table of long texts, beside DuckDB and ClickHouse"),
    "loading": ("loading", "bulk loads, and many writers"),
    "repairs": ("loading.repairs", "changes to rows, under dashboards"),
    "surges": ("overload.surges", "traffic past capacity, and autoscaling"),
    "crowds": ("overload.crowds", "cheap tiles past capacity, over thousands of connections"),
    "runaways": ("overload.runaways", "dashboards beside runaways, floods and a sick worker"),
    "hard-limit": ("overload.hard_limit", "the same, with any node killed above 1.25 times its memory flag"),
    "elasticity": ("elasticity", "resizes, hot files and cold caches"),
    "faults": ("faults", "what single faults cost"),
    "scale": ("scale", "millions of files, hundreds of workers and thousands of users, on one host"),
    "hosts": ("hosts", "dashboards on separate hosts, or shaped links"),
}

if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in WORKLOADS:
        sys.exit("\n".join([__doc__, *(f"  {name:12} {what}" for name, (_, what) in WORKLOADS.items())]))
    module, _ = WORKLOADS[sys.argv.pop(1)]
    runpy.run_module(f"bench.{module}", run_name="__main__", alter_sys=True)
