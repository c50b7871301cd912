"""Drives a Varve cluster on this host through its command line, for tests, benchmarks and the demo.

with Cluster(workers=4, coordinators=2, store_latency_ms=27) as cluster:
    cluster.load("sales", "sales.parquet")
    print(cluster.sql("SELECT count(*) FROM sales"))
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import psutil
import psycopg

COMMAND_TIMEOUT_S = 600
WAIT_TIMEOUT_S = 120
STORED_NAME_WITHIN_BYTES = 128

type Connection = psycopg.Connection[tuple[Any, ...]]
type StrPath = str | Path


def default_binary() -> Path:
    return Path(os.environ.get("VARVE_BINARY") or Path(__file__).resolve().parents[1] / "build/bin/varve")


def to_flags(options: Mapping[str, object]) -> list[str]:
    """{"cache_size": "1GB", "take_over": True} becomes ["--cache-size=1GB", "--take-over"]. None is left out."""
    flags = {"--" + name.replace("_", "-"): value for name, value in options.items() if value is not None}
    return [flag if value is True else f"{flag}={value}" for flag, value in flags.items()]


def wait_until[T](probe: Callable[[], T | None], what: str, timeout_s: float = WAIT_TIMEOUT_S) -> T:
    """The first true value that `probe` gives."""
    deadline = time.monotonic() + timeout_s
    while not (value := probe()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {what}")
        time.sleep(0.05)
    return value


def has_ended(pid: int) -> bool:
    """True once every thread is gone, and with them the process's locks and ports."""
    try:
        process = psutil.Process(pid)
        return bool(process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1)
    except psutil.NoSuchProcess:
        return True


def is_stopped(pid: int) -> bool:
    states = []
    for thread in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            states.append(thread.read_text().rpartition(") ")[2][0])
    return all(state in "TZX" for state in states)


class CommandError(Exception):
    def __init__(self, result: subprocess.CompletedProcess[str]) -> None:
        super().__init__(f"{' '.join(result.args)} exited with {result.returncode}: {result.stderr}")
        self.stderr = result.stderr


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    pid: int | None
    dir: Path
    address: str | None
    state: str  # running, paused or stopped
    metrics: str | None

    def log(self) -> str:
        return "".join(file.read_text(errors="replace") for file in sorted(self.dir.glob("*.log")))


class Cluster:
    """Options are the flags of `varve up`, with underscores. Without `dir`, it lives in a temporary folder.

    `prefix` goes before each command, as in ["taskset", "-c", "0-11"]; nodes inherit what it sets.
    """

    def __init__(
        self,
        dir: StrPath | None = None,
        *,
        binary: StrPath | None = None,
        env: Mapping[str, str] | None = None,
        prefix: Sequence[str] = (),
        **options: object,
    ) -> None:
        self._owns_dir = dir is None
        self.dir = Path(dir or tempfile.mkdtemp(prefix="varve-")).resolve()
        self.binary = Path(binary or default_binary())
        self.dsns: list[str] = []
        self._env = {**os.environ, **(env or {})}
        self._prefix = list(prefix)
        self._first_options = options

    def __enter__(self) -> Self:
        try:
            return self.up()
        except BaseException:
            self.close()
            raise

    def __exit__(self, *_: object) -> None:
        self.close()

    def varve(self, *arguments: StrPath, check: bool = True, input: str = "") -> subprocess.CompletedProcess[str]:
        """Runs a command with this cluster's --dir."""
        command = [*self._prefix, str(self.binary), *map(str, arguments), "--dir", str(self.dir)]
        result = subprocess.run(
            command, input=input, capture_output=True, text=True, env=self._env, timeout=COMMAND_TIMEOUT_S
        )
        if check and result.returncode != 0:
            raise CommandError(result)
        return result

    def up(self, **options: object) -> Self:
        """Starts or restarts the cluster, and returns once queries can use every worker."""
        self.dsns = self.varve("up", "--detach", *to_flags(self._first_options | options)).stdout.split()
        self._first_options = {}
        return self

    def down(self) -> None:
        self.varve("down")

    def empty_caches(self, *, forget: bool = True) -> None:
        """Restarts the cluster, so that the next reads go to the store even for files that were just written.

        With `forget`, a stand-in store also loses the workers' notes of what was hot.
        """
        folders = [node.dir for node in self.nodes("worker")]
        self.down()
        for folder in folders:
            shutil.rmtree(folder)
        for stored in list(self.dir.glob("store/**/objects/*")) if forget else ():
            with stored.open("rb") as content:
                if b"/meta/hot/" in content.read(STORED_NAME_WITHIN_BYTES):
                    stored.unlink()
        self.up()

    def close(self) -> None:
        """Leaves no process behind, and no temporary folder."""
        try:
            self.varve("down", check=False)
        finally:
            for process in self.processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            if self._owns_dir:
                shutil.rmtree(self.dir, ignore_errors=True)

    def processes(self) -> list[psutil.Process]:
        """The nodes and the supervisor, found by their lock files' names without the help of `varve status`."""
        locks = str(self.dir / "run") + "/"
        # The cache may hold an ended process under a node's number, and then no signal would reach that node.
        psutil.process_iter.cache_clear()
        return [
            process
            for process in psutil.process_iter(["cmdline"])
            if any(word.startswith(locks) and word.endswith(".lock") for word in process.info["cmdline"] or [])
        ]

    @property
    def dsn(self) -> str:
        return self.dsns[0]

    def connect(self, coordinator: int = 0, *, autocommit: bool = True, **options: Any) -> Connection:  # noqa: ANN401
        return psycopg.connect(self.dsns[coordinator], autocommit=autocommit, **options)

    def sql(self, query: str, params: Sequence[object] | None = None, *, coordinator: int = 0) -> list[tuple[Any, ...]]:
        """Runs one statement in a session of its own, and gives its rows, if any."""
        with self.connect(coordinator) as connection:
            cursor = connection.execute(query.encode(), params)
            return cursor.fetchall() if cursor.description else []

    def load(self, table: str, *files: StrPath, request_id: str | None = None) -> int:
        """Gives the new version."""
        return int(self.varve("load", *to_flags({"request_id": request_id}), table, *files).stdout.splitlines()[-1])

    def status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.varve("status", "--json").stdout)
        return status

    def nodes(self, role: str | None = None) -> list[Node]:
        """The supervisor is listed only when asked for, as role "host"."""
        status = self.status()
        entries = [status["supervisor"]] if role == "host" else status["nodes"]
        return [Node(**{**entry, "dir": Path(entry["dir"])}) for entry in entries if role in (None, entry["role"])]

    def node(self, name: str) -> Node:
        """Names are store, meta-0, coordinator-0, worker-main-0 and so on, and host for the supervisor."""
        return {node.name: node for node in self.nodes("host" if name == "host" else None)}[name]

    def send_signal(self, name: str, number: signal.Signals) -> int:
        """Gives the pid."""
        pid = self.node(name).pid
        if pid is None:
            raise ProcessLookupError(f"{name} does not run")
        os.kill(pid, number)
        return pid

    def kill(self, name: str) -> int:
        """Returns once the process is gone. The supervisor replaces a worker; other nodes need start_node."""
        pid = self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: has_ended(pid), f"{name} to end")
        return pid

    def kill_all(self) -> None:
        """As in a power cut: the supervisor goes too, and first, so that it replaces nobody."""
        while processes := sorted(self.processes(), key=lambda process: process.info["cmdline"][1] != "host"):
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            wait_until(lambda: all(has_ended(process.pid) for process in processes), "every process to end")

    def pause(self, name: str) -> int:
        """Returns once every thread has stopped, which on a busy host is well after the signal was sent."""
        pid = self.send_signal(name, signal.SIGSTOP)
        wait_until(lambda: has_ended(pid) or is_stopped(pid), f"{name} to stop")
        if has_ended(pid):
            raise ProcessLookupError(f"{name} has ended")
        return pid

    def resume(self, name: str) -> int:
        return self.send_signal(name, signal.SIGCONT)

    def start_node(self, name: str) -> None:
        self.varve("node", "start", name)

    def stop_node(self, name: str) -> None:
        self.varve("node", "stop", name)

    def resize(self, workers: int, warehouse: str = "main") -> None:
        self.sql(f'ALTER WAREHOUSE "{warehouse}" SET SIZE = {workers}')
        self.wait_for_workers(workers, warehouse)

    def wait_for_workers(self, count: int, warehouse: str = "main", timeout_s: float = WAIT_TIMEOUT_S) -> None:
        """Until every running coordinator sees exactly `count` workers in the warehouse, all of them ready."""

        def ready() -> bool:
            query = "SELECT state FROM sys.workers WHERE warehouse = %s"
            running = [index for index, node in enumerate(self.nodes("coordinator")) if node.state == "running"]
            try:
                seen = [self.sql(query, [warehouse], coordinator=index) for index in running]
            except psycopg.OperationalError:
                return False
            return bool(seen) and all(states == [("ready",)] * count for states in seen)

        wait_until(ready, f"{count} ready workers in {warehouse}", timeout_s)
