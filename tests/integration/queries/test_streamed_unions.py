"""The branches of a UNION ALL whose rows go straight to the client."""

import pytest

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize("branches", [2, 3])
def test_a_large_later_branch_may_wait_for_the_first(cluster, branches):
    # Each side has enough rows for every thread.
    branch = "SELECT i FROM range(3000000) r(i) JOIN range(3000000) s(j) ON i = j WHERE i // 100 * 100 = i"
    rows = cluster.sql(" UNION ALL ".join([branch] * branches))
    assert sorted(rows) == sorted([(i,) for i in range(0, 3_000_000, 100)] * branches)
