"""Clusters for tests: small enough that several share a loaded 2-core host."""

from tools import local_cluster
from tools.local_cluster import CommandError, Node, default_binary, has_ended, to_flags, wait_until

__all__ = ["Cluster", "CommandError", "Node", "default_binary", "has_ended", "to_flags", "wait_until"]

TEST_DEFAULTS = {"workers": 2, "worker_threads": 2, "worker_memory": "1GB", "cache_size": "1GB"}
LOG_TAIL_LINES = 15


class Cluster(local_cluster.Cluster):
    """Pass None for an option to get the product's own default. `dialect` becomes the database's."""

    def __init__(self, dir=None, dialect=None, **options):
        super().__init__(dir, **(TEST_DEFAULTS | options))
        self._dialect_to_set = dialect

    def up(self, **options):
        super().up(**options)
        if self._dialect_to_set:
            self.sql(f"ALTER DATABASE varve SET dialect = {self._dialect_to_set}")
            self._dialect_to_set = None
        return self

    def log_tails(self):
        tails = {
            log: log.read_text(errors="replace").splitlines()[-LOG_TAIL_LINES:] for log in self.dir.glob("*/*.log")
        }
        return "\n".join(f"--- {log}\n" + "\n".join(lines) for log, lines in sorted(tails.items()) if lines)
