"""Calls each function, aggregate, operator and cast of PostgreSQL's catalog there and in Varve.

python -m tests.differential.as_written.every_function VARVE_DSN [--seed N] [--calls N] [--only REGEX] [--refused]
"""

import argparse
import random
import re
from dataclasses import dataclass, field

import psycopg

from tests.differential.as_written.arguments import POOLS, VARIANTS, pools_for
from tests.differential.as_written.check import judge
from tests.differential.postgres import postgres_server
from tests.differential.verdicts import Outcome, Verdict

ZONES = ("America/New_York", "UTC", "Asia/Kolkata", "Europe/Berlin")
ROWS = 400
MOST_ARGUMENTS = 7
SUBQUERY_SHARE = 0.2
# Those that only implement an operator, a cast, an aggregate or an index are left out, and so is all that is volatile.
CATALOG = """
SELECT proname, coalesce((SELECT 'w' FROM pg_aggregate WHERE aggfnoid = p.oid AND aggkind = 'o'), prokind::text),
  array(SELECT typname::text FROM unnest(proargtypes) WITH ORDINALITY a(oid, n)
    JOIN pg_type USING (oid) ORDER BY n), provariadic <> 0
FROM pg_proc p WHERE prokind IN ('f', 'a') AND provolatile <> 'v' AND pronargs > 0
  AND pronamespace = 'pg_catalog'::regnamespace AND prorettype NOT IN ('cstring'::regtype, 'internal'::regtype)
  AND obj_description(oid) NOT LIKE ALL ('{implementation of%,aggregate %,I/O%,hash%,less-equal-greater}')
  AND oid NOT IN (SELECT aggfnoid FROM pg_aggregate WHERE aggkind = 'h')
UNION SELECT oprname, 'o', array_remove(ARRAY[l.typname::text, r.typname::text], NULL), false
FROM pg_operator LEFT JOIN pg_type l ON l.oid = oprleft JOIN pg_type r ON r.oid = oprright
UNION SELECT t.typname, 'c', ARRAY[s.typname::text], false
FROM pg_cast JOIN pg_type s ON s.oid = castsource JOIN pg_type t ON t.oid = casttarget
ORDER BY 1, 2, 3
"""
# They have no one right answer.
LEFT_OUT = re.compile("pg_column_size|any_value")
STATISTICS = re.compile("corr|covar_.*|regr_.*")
ELEMENTS = ("anyelement", "anycompatible", "anynonarray", "any")
ARRAYS = ("anyarray", "anycompatiblearray")
ANY_VALUE = ("int4", "text", "numeric", "float8", "bool", "date", "timestamp", "timestamptz", "interval", "jsonb")
SPELLINGS = {
    "timezone": "{1} AT TIME ZONE {0}",
    "overlaps": "({}, {}) OVERLAPS ({}, {})",
    "position": "position({1} IN {0})",
}


@dataclass(frozen=True)
class Signature:
    name: str
    kind: str  # f, a, w, o or c, for a function, an aggregate, one WITHIN GROUP, an operator or a cast.
    pools: tuple[str, ...]

    def __str__(self):
        return f"{self.name}({', '.join(self.pools)})"

    def takes_column(self, place, rng):
        """Or else a constant."""
        if self.kind == "w":
            return place == len(self.pools) - 1
        return rng.random() < 0.4 or (self.kind == "a" and (place == 0 or self.name != "string_agg"))

    def call(self, arguments):
        if self.kind == "o":
            return " ".join([*arguments[:-1], self.name, arguments[-1]])
        if self.kind == "c":
            return f"CAST({arguments[0]} AS {self.name})"
        if self.kind == "w":
            return f"{self.name}({', '.join(arguments[:-1])}) WITHIN GROUP (ORDER BY {arguments[-1]})"
        if SPELLINGS.get(self.name, "").count("{") == len(arguments):
            return SPELLINGS[self.name].format(*arguments)
        if self.name == "extract" and (unit := re.search("'.*'", arguments[0])):
            return f"extract({unit[0]} FROM {arguments[1]})"
        return f"{self.name}({', '.join(arguments)}{' ORDER BY id' * self.name.endswith('agg')})"


@dataclass
class Findings:
    accepted: int = 0
    wrong: list[str] = field(default_factory=list)
    refused: list[str] = field(default_factory=list)


def signatures(postgres):
    for name, kind, declared, is_variadic in postgres.execute(CATALOG).fetchall():
        if LEFT_OUT.fullmatch(name) or (kind == "c" and name not in POOLS):
            continue
        parameters = declared[:-1] + 2 * [declared[-1].lstrip("_")] if is_variadic else declared
        found = {}
        for element in ANY_VALUE:
            types = [element if each in ELEMENTS else f"_{element}" if each in ARRAYS else each for each in parameters]
            pools = tuple(pools_for(name, types))
            for usual, variant in ((None, None), *VARIANTS):
                found[Signature(name, kind, tuple(variant if pool == usual else pool for pool in pools))] = None
        yield from (each for each in found if set(each.pools) <= set(POOLS) and len(each.pools) <= MOST_ARGUMENTS)


def quoted(text):
    return "NULL" if text is None else "'" + text.replace("'", "''") + "'"


def constant(pool, text):
    """As people write it."""
    type = POOLS[pool].type
    if text is not None and type == "int4" and abs(int(text)) < 2**31:
        return f"({text})"
    return f"({quoted(text)}::{type})"


class Samples:
    """A table in both servers, with a column for each pool and each place among the arguments."""

    def __init__(self, varve, postgres, seed):
        self.varve, self.postgres, self.seed = varve, postgres, seed
        self.signatures = list(signatures(postgres))
        rng = random.Random(seed)
        used = sorted({(pool, place) for each in self.signatures for place, pool in enumerate(each.pools)})
        self.values = {key: rng.choices([*POOLS[key[0]].values * 2, None], k=ROWS) for key in used}
        columns = ", ".join(f"{pool}_{place} {POOLS[pool].type}" for pool, place in used)
        rows = (f"({row}, {', '.join(quoted(self.values[key][row]) for key in used)})" for row in range(ROWS))
        insert = f"INSERT INTO samples{seed} VALUES {', '.join(rows)}"
        for session in (varve, postgres):
            session.execute(f"SET TIME ZONE '{ZONES[seed % len(ZONES)]}'")
            session.execute(f"DROP TABLE IF EXISTS samples{seed}")
            session.execute(f"CREATE TABLE samples{seed} (id int, {columns})")
            session.execute(insert)

    def statement(self, signature, row, rng):
        arguments = [
            f"{pool}_{place}" if signature.takes_column(place, rng) else constant(pool, self.values[pool, place][row])
            for place, pool in enumerate(signature.pools)
        ]
        if signature.kind in "foc" and rng.random() < SUBQUERY_SHARE:
            place = rng.randrange(len(arguments))
            arguments[place] = f"(SELECT {arguments[place]})"
        last = row + (rng.randrange(-1, 5) if signature.kind in "aw" else rng.choice((0, 0, 3)))
        shown = [self.values[pool, place][row : last + 1] for place, pool in enumerate(signature.pools)]
        call = signature.call(arguments)
        # Beside such a float, all others drown in the order of rounding. Only whether there is a number must agree.
        if STATISTICS.fullmatch(signature.name) and re.search(r"e\d\d|\d{10}\.", str(shown)):
            call += " * 0"
        return f"SELECT {call} FROM samples{self.seed} WHERE id BETWEEN {row} AND {last}", shown

    def compare(self, signature, calls):
        rng = random.Random(f"{self.seed} {signature}")
        findings = Findings()
        for row in rng.sample(range(ROWS), calls):
            statement, values = self.statement(signature, row, rng)
            verdict, detail = judge(self.postgres, self.varve, statement)
            # parse_ident reads all of its text as SQL, and not even NaN can be divided by zero.
            if (signature.name, detail[:5]) == ("parse_ident", "42601") or (
                detail.startswith("22012") and "NaN" in values[0]
            ):
                verdict = Verdict.UNSUPPORTED
            findings.accepted += verdict != Verdict.SKIPPED
            if verdict == Verdict.UNSUPPORTED:
                findings.refused.append(f"{statement} -- {values}: {detail}")
                if detail.startswith("42883") and "does not exist" in detail:
                    break
            elif Outcome(verdict).is_finding:
                findings.wrong.append(f"{statement} -- {values}: {detail}")
        return findings


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsn")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--calls", type=int, default=20, help=f"for each signature, up to {ROWS}")
    parser.add_argument("--only", default="", help="a pattern for signatures")
    parser.add_argument("--refused", action="store_true", help="also show calls that only Varve refuses")
    options = parser.parse_args()
    with (
        postgres_server() as postgres_dsn,
        psycopg.connect(postgres_dsn, autocommit=True) as postgres,
        psycopg.connect(options.dsn, autocommit=True) as varve,
    ):
        samples = Samples(varve, postgres, options.seed)
        for signature in samples.signatures:
            if not re.search(options.only, str(signature)):
                continue
            found = samples.compare(signature, options.calls)
            for verdict, calls in (("WRONG", found.wrong), ("REFUSED", found.refused * options.refused)):
                for call in calls[:3]:
                    print(f"{verdict} {signature} {len(calls)}/{found.accepted}: {call!r}", flush=True)


if __name__ == "__main__":
    main()
