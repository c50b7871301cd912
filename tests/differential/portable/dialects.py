"""One text for Varve and PostgreSQL, with two spellings where they differ."""

import re
from collections import Counter
from decimal import Decimal

from tests.differential.queries import Query, partitioned

CHOICE = re.compile("\x03([^\x03\x04]*)\x04([^\x03\x05]*)\x05")
NUMBER = re.compile(r"-?[\d.]+(e[-+]?\d+)?")

# PostgreSQL gets a zone's rule rather than its name, so that it needs no zone files. The rules hold since 2008.
ZONE_RULES = {
    "UTC": "UTC0",
    "America/New_York": "EST5EDT,M3.2.0,M11.1.0",
    "Asia/Kathmandu": "<+0545>-5:45",
    "Australia/Sydney": "AEST-10AEDT,M10.1.0,M4.1.0/3",
}


def either(varve, postgres):
    return f"\x03{varve}\x04{postgres}\x05"


def spelled(text, choice):
    replaced = True
    while replaced:
        text, replaced = CHOICE.subn(lambda match: match[choice], text)
    return text


def portable(text, world, **options):
    return Query(spelled(text, 1), (), world.time_zone, False, 0, spelled(text, 2), **options)


def filtered(select, condition, world):
    kept, *others = partitioned(select, condition)
    return portable(kept, world, partition=tuple(portable(text, world) for text in others))


def value_of(text):
    """The two may give a result different types: 1.50 is 1.5, and a date is its midnight."""
    return text and (Decimal(text) if NUMBER.fullmatch(text) else text.removesuffix(" 00:00:00"))


def same_values(*answers):
    if Counter(answers[0]) == Counter(answers[1]):
        return True
    first, second = (Counter(tuple(map(value_of, row)) for row in rows) for rows in answers)
    return first == second
