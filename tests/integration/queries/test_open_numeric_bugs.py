"""Places where NUMERIC without a precision still gets a scale that rounds later values."""

from decimal import Decimal

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 424: the column has its source's scale")
def test_a_new_table_s_column_that_was_cast_to_numeric_keeps_later_digits_or_is_refused(cluster):
    try:
        cluster.sql("CREATE TABLE t AS SELECT n::numeric AS total FROM range(1) r(n)")
    except psycopg.NotSupportedError:
        return
    cluster.sql("UPDATE t SET total = 12.49")
    assert cluster.sql("FROM t") == [(Decimal("12.49"),)]
