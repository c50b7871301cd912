"""Clusters for tests: small enough that several share a loaded 2-core host."""

from tools import local_cluster
from tools.local_cluster import CommandError, Node, default_binary, has_ended, to_flags, wait_until

__all__ = ["Cluster", "CommandError", "Node", "default_binary", "has_ended", "to_flags", "wait_until"]

TEST_DEFAULTS = {"workers": 2, "worker_threads": 2, "worker_memory": "1GB", "cache_size": "1GB"}
LOG_TAIL_LINES = 15


class Cluster(local_cluster.Cluster):
    """Pass None for an option to get the product's own default."""

    def __init__(self, dir=None, **options):
        super().__init__(dir, **(TEST_DEFAULTS | options))

    def log_tails(self):
        tails = {
            log: log.read_text(errors="replace").splitlines()[-LOG_TAIL_LINES:] for log in self.dir.glob("*/*.log")
        }
        return "\n".join(f"--- {log}\n" + "\n".join(lines) for log, lines in sorted(tails.items()) if lines)
