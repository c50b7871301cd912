"""The record: one JSON object a line, for everything that a client sent and received.

Every entry has `kind`, `start` and `end`. Times are Unix times that advance with the client host's monotonic clock.
An operation also has `client`, `coordinator`, `sent` (its SQL), `outcome`, and if it failed `sqlstate` and `message`.

| `outcome`     | Means                                                   |
|---------------|---------------------------------------------------------|
| `ok`          | It succeeded; `version` is what the server reported     |
| `error`       | The server sent an error                                |
| `lost`        | The connection broke                                    |
| `unreachable` | No connection could be made, so nothing was sent        |
| `hung`        | It had not returned when the workload gave up on it     |
"""

import json
import threading
import time
from dataclasses import dataclass
from pathlib import Path

CLOCK_OFFSET = time.time() - time.monotonic()


def now():
    return CLOCK_OFFSET + time.monotonic()


@dataclass(frozen=True)
class Timing:
    """The cluster's flags, and what the checker allows on top of them, in seconds."""

    retention: float = 3
    gc_interval: float = 1
    lease_timeout: float = 5
    slack: float = 1  # For a collection round's write to the store, and for a busy machine.
    clock_error: float = 0.01  # How far the replicas' clocks may be behind the clients'.
    recovery: float = 15  # After this long without a disruptive fault, nothing may fail.
    longest_statement: float = 150  # The longest documented wait is 60 s, and a statement may meet several faults.

    @property
    def expiry(self):
        """A version that was replaced this long ago must be refused."""
        return self.retention + 2 * self.gc_interval + self.slack


class Recorder:
    def __init__(self, path):
        self._file = Path(path).open("a", buffering=1)  # noqa: SIM115
        self._lock = threading.Lock()

    def add(self, entry):
        line = json.dumps(entry, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def read_record(*paths):
    """A last line that is still being written is left out."""
    return [json.loads(line) for path in paths for line in Path(path).read_text().split("\n")[:-1]]
