"""Times as parameters, and the zones' rules against another reader of tzdata."""

import datetime
import zoneinfo

import psycopg
import pytest


@pytest.mark.parametrize(
    ("column", "text"),
    [
        ("TIMESTAMPTZ", "2025-13-45 00:00:00+00"),
        ("TIMESTAMPTZ", "2025-01-01 00:00:00 Nowhere"),
        ("TIMESTAMPTZ[]", "{2025-01-01,soon}"),
        ("TIMETZ", "25:61:00+00"),
        ("DATE", "2025-03-01 or so"),
        ("DATE", "01/02/26"),
    ],
)
def test_a_bad_time_parameter_commits_nothing(cluster, column, text):
    with cluster.connect() as db:
        db.execute(f"CREATE OR REPLACE TABLE t (x {column})")
        with pytest.raises(psycopg.DataError):
            db.execute("INSERT INTO t VALUES (%s)", [text])
        assert db.execute("FROM t").fetchall() == []


def test_every_zone_has_the_offsets_of_tzdata(cluster):
    years = [1850, 1925, 1969, 1996, 2025, 2026, 2027, 2037, 2038, 2090]
    days = [datetime.datetime(year, 1, 1, tzinfo=datetime.UTC) for year in years]
    instants = [day + datetime.timedelta(hours=hours) for day in days for hours in range(0, 8760, 149)]
    with cluster.connect() as db:
        zones = db.execute(
            "SELECT name, list(t AT TIME ZONE name ORDER BY t) FROM pg_timezone_names(), unnest(%s) v(t)"
            " WHERE name LIKE '%%/%%' GROUP BY name",
            [instants],
        ).fetchall()
    assert len(zones) > 500
    for name, local in zones:
        zone = zoneinfo.ZoneInfo(name)
        assert local == [instant.astimezone(zone).replace(tzinfo=None) for instant in instants], name
