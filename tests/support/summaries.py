"""Whether a summary serves a query, and rightly."""

import re
from collections import Counter
from contextlib import contextmanager

# These go into a cluster's environment. See docs/inside/summaries.md.
CHECK_EACH_STEP = {"VARVE_TEST_CHECK_STATES": "each_step"}
SHORT_HASHES = {"VARVE_TEST_HASH_BITS": "4"}


def explain(db, query):
    return "\n".join(line for (line,) in db.execute("EXPLAIN " + query))


def checked(db, query):
    """Compares the answer with that from rows, and gives the summaries that served it."""

    def answer():
        cursor = db.execute(query)
        return [(column.type_code, column.scale) for column in cursor.description], Counter(map(repr, cursor))

    db.execute("SET derived_files = off")
    expected = answer()
    db.execute("RESET derived_files")
    assert answer() == expected, explain(db, query)
    return set(re.findall(r"Served by (\w+)", explain(db, query)))


@contextmanager
def without_upkeep(cluster):
    """Upkeep runs on `main`, so it stands still while that has no worker. Statements need another warehouse."""
    names = [node.name for node in cluster.nodes("worker") if node.name.startswith("worker-main-")]
    for name in names:
        cluster.stop_node(name)
    cluster.wait_for_workers(0)
    yield
    for name in names:
        cluster.start_node(name)
    cluster.wait_for_workers(len(names))
