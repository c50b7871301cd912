"""What a node's process holds, as a container's limit would count it."""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Self

from tools.local_cluster import Node

PAGE_BYTES = 4096


def private_bytes(pid: int | None) -> int:
    try:
        fields = Path(f"/proc/{pid}/statm").read_text().split()
    except OSError:
        return 0
    return (int(fields[1]) - int(fields[2])) * PAGE_BYTES


class Peaks:
    """Samples the private memory of `nodes`, which may be replaced, every 2 ms while it is entered."""

    def __init__(self, nodes: Iterable[Node], on_sample: Callable[[Node, int], None] = lambda *_: None) -> None:
        self.nodes = list(nodes)
        self.by_name: dict[str, int] = defaultdict(int)
        self._on_sample = on_sample
        self._done = threading.Event()
        self._thread = threading.Thread(target=self._sample)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._done.set()
        self._thread.join()

    def _sample(self) -> None:
        while not self._done.wait(0.002):
            for node in self.nodes:
                held = private_bytes(node.pid)
                self.by_name[node.name] = max(self.by_name[node.name], held)
                self._on_sample(node, held)
