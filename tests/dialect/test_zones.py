"""Zones agree with the zone files that the program was built from."""

import sys
from datetime import datetime
from pathlib import Path
from zoneinfo import ZoneInfo

import pytest

CLUSTER_OPTIONS = {"workers": 1}


def test_each_zone_has_its_present_abbreviation(cluster):
    zones = cluster.sql("SELECT name, abbrev, utc_offset, now() FROM pg_timezone_names")
    assert len(zones) > 500
    for name, abbreviation, offset, now in zones:
        with Path(sys.prefix, "share/zoneinfo", name).open("rb") as file:
            local = now.astimezone(ZoneInfo.from_file(file))
        assert (abbreviation, offset) == (local.tzname(), local.utcoffset()), name


@pytest.mark.parametrize(
    ("zone", "instant"),
    [
        ("Pacific/Chatham", "2026-09-26 14:05:00+00"),
        ("Pacific/Chatham", "2026-04-04 14:05:00+00"),
        ("Australia/Lord_Howe", "2026-10-03 15:40:00+00"),
        ("Africa/Monrovia", "1972-01-07 00:44:45+00"),
    ],
)
def test_to_char_shows_the_clock_that_has_just_changed(cluster, zone, instant):
    with Path(sys.prefix, "share/zoneinfo", zone).open("rb") as file:
        local = datetime.fromisoformat(instant).astimezone(ZoneInfo.from_file(file))
    with cluster.connect() as db:
        db.execute(f"CREATE OR REPLACE TABLE sales AS SELECT timestamptz '{instant}' AS sold; SET TimeZone = '{zone}'")
        shown = db.execute("SELECT to_char(sold, 'HH24'), to_char(sold, 'HH24:MI'), count(*) FROM sales GROUP BY 1, 2")
        assert shown.fetchall() == [(f"{local:%H}", f"{local:%H:%M}", 1)]
