"""Forbidding and forcing the short cuts that src/sql/short_cuts.h names."""

import re
from collections import Counter

from tests.support.metrics import metrics
from tools.local_cluster import Cluster

SHORT_CUTS = "varve_test.short_cuts"
USUAL = "all"
FORBIDDEN = "-all"
FORCED = "+all"
BOTH_WAYS = (FORBIDDEN, FORCED)


def count_taken(cluster: Cluster) -> Counter[str]:
    """Once any has been taken, it has every name."""
    taken: Counter[str] = Counter()
    for node in cluster.nodes("coordinator") + cluster.nodes("worker"):
        for sample, value in metrics(node).items():
            if name := re.fullmatch(r'varve_short_cuts_total\{name="(\w+)"\}', sample):
                taken[name[1]] += int(value)
    return taken
