"""What each node used during a run, from its metrics."""

import argparse
import json
import ssl
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from http.client import HTTPException
from pathlib import Path
from threading import Event
from urllib.error import HTTPError

type Sample = dict[str, float]

TIMEOUT_S = 2
PERIOD_S = 10
THREADS = 32


@dataclass
class Usage:
    """`growth` has each counter's growth over `seconds`, which is as long as the node was seen."""

    role: str
    seconds: float = 0
    growth: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    last: Sample = field(default_factory=dict)

    @property
    def cores(self) -> float:
        return self.growth["cpu_seconds_total"] / self.seconds

    def bytes_by_purpose(self, direction: str) -> dict[str, float]:
        """`direction` is sent or received."""
        start = f'link_{direction}_bytes_total{{service="'
        links = {name[len(start) : -2]: value for name, value in self.growth.items() if name.startswith(start)}
        return links | {"store": self.growth[f"store_{direction}_bytes_total"]}


def role_of(sample: Sample) -> str:
    marks = {"cache_bytes": "worker", "connections": "coordinator", "log_slot": "meta"}
    return next((role for metric, role in marks.items() if metric in sample), "store")


class Meters:
    """`addresses` are the nodes' --metrics-listen. That of a `varve host` stands for its workers."""

    def __init__(self, addresses: Sequence[str], token: str) -> None:
        self._addresses = addresses
        self._headers = {"Authorization": f"Bearer {token}"}
        # The nodes' certificates are self-signed.
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        )

    def read(self) -> dict[str, Sample]:
        """By address, which changes when a worker restarts. Nodes that do not answer are left out."""
        with ThreadPoolExecutor(THREADS) as pool:
            return {
                name: sample for host in pool.map(self._read_host, self._addresses) for name, sample in host.items()
            }

    @contextmanager
    def watch(self) -> Iterator[dict[str, Usage]]:
        """Complete once the block has ended."""
        usages: dict[str, Usage] = defaultdict(lambda: Usage(""))
        stop = Event()

        def add_samples() -> None:
            for name, sample in self.read().items():
                usage = usages[name]
                if usage.last and sample["cpu_seconds_total"] >= usage.last["cpu_seconds_total"]:
                    usage.seconds += sample["time"] - usage.last["time"]
                    for metric, value in sample.items():
                        usage.growth[metric] += value - usage.last.get(metric, 0)
                usage.role, usage.last = role_of(sample), sample

        def keep_sampling() -> None:
            while not stop.wait(PERIOD_S):
                add_samples()

        add_samples()
        with ThreadPoolExecutor(1) as pool:
            sampling = pool.submit(keep_sampling)
            try:
                yield usages
            finally:
                stop.set()
            sampling.result()
        add_samples()
        for name in [name for name, usage in usages.items() if not usage.seconds]:
            del usages[name]

    def _get(self, address: str, path: str) -> str:
        request = urllib.request.Request(f"https://{address}{path}", headers=self._headers)
        with self._opener.open(request, timeout=TIMEOUT_S) as response:
            return str(response.read().decode())

    def _read_host(self, address: str) -> dict[str, Sample]:
        host, samples = address.rpartition(":")[0], {}
        with suppress(OSError, HTTPException):
            try:
                targets = json.loads(self._get(address, "/targets"))
                nodes = [f"{host}:{target['targets'][0].rpartition(':')[2]}" for target in targets]
            except HTTPError:
                nodes = [address]
            for node in nodes:
                lines = (line.rpartition(" ") for line in self._get(node, "/metrics").splitlines() if line[0] != "#")
                samples[node] = {name.removeprefix("varve_"): float(value) for name, _, value in lines}
                samples[node]["time"] = time.monotonic()
        return samples


def add_metrics_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--metrics", nargs="+", default=[], metavar="HOST:PORT", help="the nodes' --metrics-listen")
    parser.add_argument("--metrics-token-file", type=Path)


def meters_of(options: argparse.Namespace) -> Meters:
    return Meters(options.metrics, options.metrics_token_file.read_text().strip() if options.metrics else "")
