"""The store's clock steps, by a proxy that dates its answers."""

import contextlib
import email.utils
import itertools
import time

import psycopg
import pytest

from tests.support.intercepted_lake import InterceptedLake


class SteppingLake(InterceptedLake):
    """Replicas read the store's clock when they renew their leases, which they do every second."""

    lead_s = 0
    renewals = 0

    def forward(self, request):
        status, headers, body = super().forward(request)
        date = email.utils.formatdate(time.time() + self.lead_s, usegmt=True)
        self.renewals += request.method == "GET" and "meta/take-overs/" in request.path
        return status, [(name, date if name.lower() == "date" else value) for name, value in headers], body


@pytest.mark.xfail(strict=True, raises=psycopg.errors.InvalidParameterValue, reason="bug 7363")
def test_steps_of_only_the_stores_clock_refuse_no_read_of_the_present(cluster, make_cluster):
    """A step ahead must meet a commit, which most do."""
    with contextlib.closing(SteppingLake(cluster)) as lake:
        own = make_cluster(workers=1, **lake.cluster_options())
        numbers = itertools.count()
        with own.connect() as db:
            for lead_s in [0, 600] * 40:
                lake.lead_s, lake.renewals = lead_s, 0
                while True:
                    number = next(numbers)
                    db.execute(f"CREATE OR REPLACE VIEW v AS SELECT {number}")
                    if lake.renewals >= 6:
                        break
                assert db.execute("FROM v AT (TIMESTAMP => now())").fetchall() == [(number,)]
