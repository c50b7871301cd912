"""Keeps all of a small coordinator's statement threads busy, with little CPU."""

import contextlib
import selectors
import threading

from tools.local_cluster import wait_until

SMALL_COORDINATOR = {"workers": 1, "worker_threads": 2, "coordinator_memory": "256MB"}
THREADS = 256
QUERY = "SELECT sum(hash(n + i)) FROM crowd, range(1000000000000000) r(i)"
ENDLESS = f"{QUERY}; SELECT 1"  # A lone query could be held back without a thread.


@contextlib.contextmanager
def busy_threads(cluster, waiting):
    """One query runs for ever, and equal ones wait for its result on a thread each. Those on the last 32 threads are
    refused after 2 s, and sent again. So an administrator's statement waits for about `waiting` / 16 seconds, and
    another user's for up to 2 s."""
    cluster.sql("CREATE TABLE crowd AS SELECT 1 AS n")
    refused, stop = threading.Event(), threading.Event()

    def send_again(selector):
        while not stop.is_set():
            for key, _ in selector.select(0.1):
                key.data.consume_input()
                while not key.data.is_busy():
                    if key.data.get_result() is None:
                        refused.set()
                        key.data.send_query(ENDLESS.encode())

    with contextlib.ExitStack() as stack:
        selector = stack.enter_context(selectors.DefaultSelector())
        first = stack.enter_context(contextlib.closing(cluster.connect()))
        others = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(THREADS + waiting)]
        first.pgconn.send_query(ENDLESS.encode())
        wait_until(lambda: cluster.sql("FROM sys.queries WHERE state = 'running' AND sql = %s", [QUERY]), "a query")
        for db in others:
            db.pgconn.send_query(ENDLESS.encode())
            selector.register(db.pgconn.socket, selectors.EVENT_READ, db.pgconn)
        sender = threading.Thread(target=send_again, args=(selector,))
        sender.start()
        stack.callback(sender.join)
        stack.callback(stop.set)
        wait_until(refused.is_set, "all threads to be busy")
        yield
