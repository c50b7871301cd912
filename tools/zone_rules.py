"""Usage: zone_rules.py PREFIX RULES ABBREVIATIONS

Turns the environment's tzdata into ICU's resource zoneinfo64, and writes that as a list of bytes for C++ to include.
ICU's resource has no place for the zones' abbreviations, so they go into a second file, as the rows of a table.
"""

import calendar
import itertools
import re
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

HOUR = 3600
DAY = 24 * HOUR
NAME = r"(?:<[^>]*>|[A-Za-z]+)"
CLOCK = r"([-+]?[\d:]+)"
CHANGE = rf",M(\d+)\.(\d)\.(\d)(?:/{CLOCK})?"
YEARLY_RULE = re.compile(rf"{NAME}{CLOCK}{NAME}{CLOCK}?{CHANGE}{CHANGE}")

type Offset = tuple[int, int]  # Seconds east in winter, and what summer adds.


class Period(NamedTuple):
    since: int
    offset: Offset
    abbreviation: str


def read_periods(data: bytes) -> list[Period]:
    """All that a TZif file (RFC 8536) lists, in order. The first has no beginning."""
    utc, standard, leaps, times, types, characters = struct.unpack_from(">6i", data, 20)
    data = data[44 + times * 5 + types * 6 + characters + leaps * 8 + standard + utc :]
    times, types = struct.unpack_from(">2i", data, 32)
    names = data[44 + times * 9 + types * 6 :]
    kinds = [
        ((east - summer * HOUR, summer * HOUR), names[start:].partition(b"\0")[0].decode())
        for east, summer, start in struct.iter_unpack(">i?B", data[44 + times * 9 :][: types * 6])
    ]
    changes = zip(struct.unpack_from(f">{times}q", data, 44), data[44 + times * 8 :], strict=False)
    return [Period(since, *kinds[kind]) for since, kind in [(-(2**62), 0), *changes]]


def read_tzif(data: bytes) -> tuple[Offset, list[tuple[int, Offset]], str]:
    """The first offset, each change of it, and the POSIX rule for later years."""
    periods = read_periods(data)
    changes = [(new.since, new.offset) for old, new in itertools.pairwise(periods) if new.offset != old.offset]
    return periods[0].offset, changes, data.split(b"\n")[-2].decode()


def abbreviation_rows(zone: str, data: bytes) -> Iterable[str]:
    """One row for each time that an offset of the zone got another abbreviation."""
    latest: dict[int, str] = {}
    for since, offset, abbreviation in read_periods(data):
        if latest.get(sum(offset)) != abbreviation:
            latest[sum(offset)] = abbreviation
            yield f'{{"{zone}", {sum(offset)}, {since}, "{abbreviation}"}},\n'


def seconds(clock: str) -> int:
    parts = zip(clock.lstrip("+-").split(":"), (HOUR, 60, 1), strict=False)
    return sum(int(part) * unit for part, unit in parts) * (-1 if clock.startswith("-") else 1)


def yearly_change(month: str, week: str, weekday: str, clock: str | None) -> list[int]:
    """As SimpleTimeZone takes it: the first such weekday from a day of the month on, at a time within that day."""
    at = seconds(clock or "2")
    days, at = (0, at) if at == DAY else divmod(at, DAY)
    first = calendar.monthrange(2001, int(month))[1] - 6 if week == "5" else 7 * int(week) - 6
    return [int(month) - 1, first + days, -((int(weekday) + days) % 7 + 1), at, 0]


def yearly_rule(posix: str) -> tuple[int, list[int]]:
    """The offset in winter, and the rule for summer."""
    match = YEARLY_RULE.fullmatch(posix)
    if not match:
        raise SystemExit(f"ICU has no form for the rule {posix}")
    winter = -seconds(match[1])
    summer = -seconds(match[2]) if match[2] else winter + HOUR
    start, end = yearly_change(*match.groups()[2:6]), yearly_change(*match.groups()[6:])
    if summer < winter:  # Ireland calls its summer time standard.
        winter, summer, start, end = summer, winter, end, start
    return winter, [*start, *end, summer - winter]


def vector(key: str, numbers: Iterable[int]) -> str:
    listed = ", ".join(map(str, numbers))
    return f"{key}:intvector {{ {listed} }}" if listed else ""


def halves(instants: Iterable[int]) -> list[int]:
    return [half for instant in instants for half in struct.unpack(">2i", struct.pack(">q", instant))]


def zone_fields(data: bytes, rules: list[str]) -> list[str]:
    first, changes, posix = read_tzif(data)
    instants = [instant for instant, _ in changes]
    offsets = list(dict.fromkeys([first, *(offset for _, offset in changes)]))
    fields = [
        vector("transPre32", halves(instant for instant in instants if instant < -(2**31))),
        vector("trans", (instant for instant in instants if -(2**31) <= instant < 2**31)),
        vector("transPost32", halves(instant for instant in instants if instant >= 2**31)),
        vector("typeOffsets", (part for offset in offsets for part in offset)),
    ]
    if changes:
        fields.append(f'typeMap:bin {{ "{bytes(offsets.index(offset) for _, offset in changes).hex()}" }}')
    if "," in posix:
        winter, rule = yearly_rule(posix)
        fields.append(f'finalRule {{ "R{len(rules)}" }} finalRaw:int {{ {winter} }}')
        fields.append(f"finalYear:int {{ {time.gmtime(instants[-1]).tm_year + 1} }}")
        rules.append(vector(f"R{len(rules)}", rule))
    return fields


def resource_text(version: str, zones: dict[str, bytes]) -> str:
    names = sorted(zones)  # ICU searches them by halves.
    rules: list[str] = []
    tables = []
    for name in names:
        links = vector("links", (i for i, other in enumerate(names) if zones[other] == zones[name]))
        tables.append(f":table {{ {' '.join(zone_fields(zones[name], rules))} {links} }}\n")
    return f"""zoneinfo64:table(nofallback) {{
        TZVersion {{ "{version}" }}
        Zones:array {{ {"".join(tables)} }}
        Names {{ {", ".join(f'"{name}"' for name in names)} }}
        Rules {{ {" ".join(rules)} }}
        Regions:array {{ {", ".join('"001"' for _ in names)} }}
    }}"""


def main(prefix: Path, output: Path, abbreviations: Path) -> None:
    source = prefix / "share/zoneinfo/tzdata.zi"
    version = source.read_text().split()[2]
    with tempfile.TemporaryDirectory() as scratch:
        compiled = Path(scratch, "zones")
        # Fat files list whole years of changes, so each yearly rule can begin on 1 January.
        subprocess.run([prefix / "bin/zic", "-b", "fat", "-d", compiled, source], check=True)
        zones = {str(path.relative_to(compiled)): path.read_bytes() for path in compiled.rglob("*") if path.is_file()}
        Path(scratch, "zoneinfo64.txt").write_text(resource_text(version, zones))
        subprocess.run([prefix / "bin/genrb", "--quiet", "zoneinfo64.txt"], cwd=scratch, check=True)
        output.write_text(",".join(map(str, Path(scratch, "zoneinfo64.res").read_bytes())))
        abbreviations.write_text("".join(row for zone in sorted(zones) for row in abbreviation_rows(zone, zones[zone])))


if __name__ == "__main__":
    match sys.argv[1:]:
        case [prefix_path, output_path, abbreviations_path]:
            main(Path(prefix_path).resolve(), Path(output_path), Path(abbreviations_path))
        case _:
            raise SystemExit(__doc__)
