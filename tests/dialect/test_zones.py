"""pg_timezone_names agrees with the zone files that the program was built from."""

import sys
from pathlib import Path
from zoneinfo import ZoneInfo

CLUSTER_OPTIONS = {"workers": 1}


def test_each_zone_has_its_present_abbreviation(cluster):
    zones = cluster.sql("SELECT name, abbrev, utc_offset, now() FROM pg_timezone_names")
    assert len(zones) > 500
    for name, abbreviation, offset, now in zones:
        with Path(sys.prefix, "share/zoneinfo", name).open("rb") as file:
            local = now.astimezone(ZoneInfo.from_file(file))
        assert (abbreviation, offset) == (local.tzname(), local.utcoffset()), name
