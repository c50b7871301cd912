"""What a cluster's processes use."""

import contextlib
from collections import Counter
from pathlib import Path

import psutil

from tools.local_cluster import Cluster


def memory_mb(pid: int | None, field: str = "VmRSS") -> int:
    """VmHWM is the peak since the process began."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field + ":")) * 1024 // 10**6


def cpu_seconds(cluster: Cluster) -> Counter[str]:
    """By role."""
    seconds: Counter[str] = Counter()
    for process in cluster.processes():
        with contextlib.suppress(psutil.Error):
            seconds[process.info["cmdline"][1]] += sum(process.cpu_times()[:2])
    return seconds


def cores_text(seconds: Counter[str], elapsed: float) -> str:
    roles = ", ".join(f"{role} {used / elapsed:.2f}" for role, used in seconds.most_common())
    return f"{seconds.total() / elapsed:.2f} cores ({roles})"
