"""What sys.queries says of the files that a query has read."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7366")
def test_a_file_counts_once_however_often_a_query_reads_its_table(cluster):
    cluster.sql("CREATE TABLE t AS SELECT n FROM range(300_000) r(n)")
    query = "SELECT (SELECT sum(n) FROM t WHERE n % 7 = 1), (SELECT max(n % 9) FROM t), (SELECT min(n % 5) FROM t)"
    cluster.sql(query)
    counted = cluster.sql("SELECT files_total FROM sys.queries WHERE sql = %s", [query])
    assert counted == cluster.sql("SELECT file_count FROM sys.tables WHERE table_name = 't'")
