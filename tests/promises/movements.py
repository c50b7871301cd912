"""Notes the data that workers move among themselves, which no client can see."""

import contextlib
import http.client
import re
from types import SimpleNamespace

import psutil

from tests.promises.hosts import named
from tests.support.metrics import metrics

COUNTERS = {
    "standbys": "varve_standby_bytes_total",
    "shuffle spares": "varve_shuffle_spares_total",
    "warming by notes": "varve_warmed_files_total",
}
# Only a joiner's can be seen, since a leaver's log goes with it.
HANDOVER = re.compile(r'"time":"([^"]+)".*"warmed with [1-9]')
MOVEMENTS = [*COUNTERS, "handovers"]


def counted(hosts, host, pid, folder):
    """Those of COUNTERS that a worker has raised, if it answers."""
    with contextlib.suppress(OSError, http.client.HTTPException, psutil.Error), hosts.network.entered(host):
        address = (folder / "metrics-address").read_text(errors="replace").strip()
        # A damaged disk names no address, and an old one a port that may have gone to a stranger.
        own = ("{}:{}".format(*socket.laddr) for socket in psutil.Process(pid).net_connections())
        if re.fullmatch(r"127\.0\.0\.1:\d+", address) and (hosts.is_isolated or address in own):
            values = metrics(SimpleNamespace(metrics=address))
            return [path for path, name in COUNTERS.items() if values.get(name)]
    return []


def watch_movements(hosts, recorder):
    recorder.add(kind="movements", needed=MOVEMENTS)
    while not recorder.stopping.wait(1):
        paths = {path: [] for path in MOVEMENTS}
        for host in named("host"):
            for pid, folder in hosts.workers(host).items():
                for path in counted(hosts, host, pid, folder):
                    paths[path].append(pid)
        with contextlib.suppress(OSError):
            logs = "".join(log.read_text(errors="replace") for log in hosts.folder.glob("host-*/*/node.log"))
            paths["handovers"] = HANDOVER.findall(logs)
        recorder.add(kind="movements", paths=paths)
