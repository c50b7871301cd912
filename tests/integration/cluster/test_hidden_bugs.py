"""Every test's cluster fails at its end if a node has crashed, but not if it was killed or stopped."""

import signal

import pytest

from tests.support.cluster import Cluster, find_hidden_bugs, has_ended, wait_until


def test_only_a_crash_fails_the_cluster():
    with pytest.raises(AssertionError, match=r'coordinator-0/crashes\.log.*"signal":11'), Cluster(workers=1) as cluster:
        cluster.kill("worker-main-0")
        cluster.stop_node("meta-0")
        assert find_hidden_bugs(cluster.dir) == []
        pid = cluster.send_signal("coordinator-0", signal.SIGSEGV)
        wait_until(lambda: has_ended(pid), "the crash")
