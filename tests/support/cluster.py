"""Clusters for tests: small enough that several share a loaded 2-core host."""

import contextlib

from tools import local_cluster
from tools.local_cluster import CommandError, Node, default_binary, has_ended, to_flags, wait_until

__all__ = [
    "Cluster",
    "CommandError",
    "Node",
    "default_binary",
    "find_hidden_bugs",
    "has_ended",
    "to_flags",
    "wait_until",
]

TEST_DEFAULTS = {"workers": 2, "worker_threads": 2, "worker_memory": "1GB", "cache_size": "1GB"}
LOG_TAIL_LINES = 15
FALLBACK_MARK = '"message":"unexpected fallback: '


def find_hidden_bugs(folder):
    """What the nodes under that folder say of their crashes and unexpected fallbacks. A kill leaves no such line."""
    found = []
    for parent, folders, names in folder.walk():
        if "node.log" in names:
            folders[:] = [name for name in folders if name != "data"]
        for log in (
            parent / name for name in names if name.startswith(("node.", "crashes.")) and name.endswith(".log")
        ):
            # A test may have put something else in a log's place, or taken the folder away.
            with contextlib.suppress(OSError):
                lines = log.read_text(errors="replace").splitlines() if log.is_file() else []
                found += [f"{log}: {line}" for line in lines if log.name == "crashes.log" or FALLBACK_MARK in line]
    return found


class Cluster(local_cluster.Cluster):
    """Pass None for an option to get the product's own default. `dialect` becomes the database's."""

    def __init__(self, dir=None, dialect=None, env=None, has_test_settings=True, **options):
        for_tests = {"VARVE_TEST_SHORT_CUTS": "on"} if has_test_settings else {}
        super().__init__(dir, env=for_tests | dict(env or {}), **(TEST_DEFAULTS | options))
        self._dialect_to_set = dialect

    def up(self, **options):
        super().up(**options)
        if self._dialect_to_set:
            self.sql(f"ALTER DATABASE varve SET dialect = {self._dialect_to_set}")
            self._dialect_to_set = None
        return self

    def close(self):
        """Fails if a node has crashed or met an unexpected error, even though every answer was right."""
        try:
            bugs = find_hidden_bugs(self.dir)
            assert not bugs, "\n".join([*bugs[:LOG_TAIL_LINES], self.log_tails()])
        finally:
            super().close()

    def log_tails(self):
        tails = {
            log: log.read_text(errors="replace").splitlines()[-LOG_TAIL_LINES:] for log in self.dir.glob("*/*.log")
        }
        return "\n".join(f"--- {log}\n" + "\n".join(lines) for log, lines in sorted(tails.items()) if lines)
