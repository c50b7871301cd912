"""A node's HTTP port."""

import http.client

from tools.local_cluster import Cluster, Node

# What the column `savings` of sys.queries can list for small tables too.
SAVINGS = ("kept result", "kept plan", "key set", "dropped join")


def get(address: str, path: str) -> tuple[int, str]:
    connection = http.client.HTTPConnection(address, timeout=10)
    connection.request("GET", path)
    response = connection.getresponse()
    return response.status, response.read().decode()


def metrics(node: Node) -> dict[str, float]:
    if node.metrics is None:
        raise ConnectionRefusedError(f"{node.name} does not run")
    status, text = get(node.metrics, "/metrics")
    assert status == 200
    samples = [line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")]
    assert len(dict(samples)) == len(samples)
    return {name: float(value) for name, value in samples}


def count(cluster: Cluster, name: str) -> float:
    return sum(metrics(node).get(f"varve_{name}_total", 0) for node in cluster.nodes("coordinator"))
