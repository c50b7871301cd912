"""A store refuses requests that were signed at another time than its own."""

import contextlib
import email.utils
from datetime import UTC, datetime, timedelta

from tests.support.intercepted_lake import InterceptedLake, failure

CLUSTER_OPTIONS = {"workers": 1}


def test_writes_go_on_when_the_clocks_part_and_meet_again(cluster, make_cluster):
    """The stand-in behind the mock allows 15 minutes, so the mock allows fewer."""
    lead = timedelta()

    def refuse_other_times(request):
        now = datetime.now(UTC) + lead
        if abs(datetime.fromisoformat(request.headers["X-Amz-Date"]) - now) < timedelta(minutes=5):
            return None
        status, _, body = failure(403, "RequestTimeTooSkewed")
        return status, [("Date", email.utils.format_datetime(now, usegmt=True))], body

    with contextlib.closing(InterceptedLake(cluster)) as lake:
        lake.intercept = refuse_other_times
        own = make_cluster(workers=1, **lake.cluster_options() | {"store": "s3://lake/database"})
        own.sql("CREATE TABLE t (minutes INT)")
        for minutes in (10, -10, 0):
            lead = timedelta(minutes=minutes)
            own.sql(f"INSERT INTO t VALUES ({minutes})")
        assert own.sql("FROM t ORDER BY 1") == [(-10,), (0,), (10,)]
        own.down()
