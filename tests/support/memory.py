"""What a node's process holds, as a container's limit would count it."""

import threading
from pathlib import Path


def private_bytes(pid):
    try:
        fields = Path(f"/proc/{pid}/statm").read_text().split()
    except OSError:
        return 0
    return (int(fields[1]) - int(fields[2])) * 4096


class Peaks:
    """Samples the nodes' private memory every 2 ms while it is entered."""

    def __init__(self, nodes):
        self._nodes = nodes
        self._done = threading.Event()
        self._thread = threading.Thread(target=self._sample)
        self.by_name = {node.name: 0 for node in nodes}

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        self._thread.join()

    def _sample(self):
        while not self._done.wait(0.002):
            for node in self._nodes:
                self.by_name[node.name] = max(self.by_name[node.name], private_bytes(node.pid))
