"""Ordinary and edge arguments for PostgreSQL's functions. A pool is a type and the texts of some of its values."""

import re
from dataclasses import dataclass


@dataclass(frozen=True)
class Pool:
    type: str
    values: tuple[str, ...]


def pool(type, *lines):
    return Pool(type, tuple("|".join(lines).split("|")))


# They lie around changes of clocks in New York and Berlin, and around the ends of months, ISO years and eras.
DAYS = (
    "2024-03-10|2024-11-03|2024-03-31|2024-02-29|2021-01-03|2024-12-30|2000-01-01|1969-12-31|2023-01-31|0044-03-15 BC"
)
TIMES = (
    "2024-03-10 02:30:00|2024-03-09 12:00:00|2024-03-11 12:00:00|2024-11-03 01:30:00|2024-10-27 02:30:00",
    "2024-02-29 23:59:59.999999|2021-01-03 00:00:00|2024-07-04 15:04:05.678|1969-12-31 23:59:58.5|2000-12-31 12:00:00",
    "2023-01-31 08:00:00|1850-06-01 10:00:00|0044-03-15 10:00:00 BC|infinity|-infinity",
)
NEARBY = "2024-01-31 08:00:00|2024-03-09 02:30:00|2024-03-12 00:00:00|2024-04-01 02:30:00|2024-11-04 01:30:00"
EXTREMES = "-2147483648|2147483647"
DOCUMENTS = (
    '{"b": 1, "a": {"b": [1, 2.50, null], "": "x"}, "ab": "\\u00e9\\n"}|[1, "a", null, {"a": null}, [2,3]]|{}|[]|null',
    '"a"|1.10|1e3|true|{"a":1,"a":2}|{"a": null, "0": false, "$.a": 1, "/a": 2}|["a", "b"]|{"b":1}|[ 1 ]',
)
POOLS = {
    "bool": pool("bool", "true|false"),
    "int2": pool("int2", "0|1|-1|2|7|-32768|32767"),
    "int4": pool("int4", "0|1|-1|2|3|7|-7|12|33|100|2024|-2147483648|2147483647"),
    "int8": pool("int8", "0|1|-1|2|7|-7|65|5000000000|9223372036854775807"),
    "numeric": pool("numeric(12,3)", "0|1|-1|2.5|-2.5|0.125|10|1234.567"),
    "bare": pool("numeric", "0|0.00|1|-1.0|2.50|-2.5|0.125|10|0.000000125|1234.567|98765432109876.54321"),
    "float4": pool("float4", "0|-0|1|-1.5|2.5|0.1|100|1e-40|3e38|NaN|Infinity"),
    "float8": pool(
        "float8", "0|-0|1|-1|2.5|-0.5|0.1|3|7|59.9999999|1710052200.123456|1e100|5e-324|1.7e308|NaN|-Infinity"
    ),
    "varchar": pool("varchar(6)", "|a|ab |abc|a,b| a b  |Éß 日"),
    "bpchar": pool("char(6)", "|a|ab|abc|a,b| a b|Éß 日|a%_"),
    "text": pool(
        "text",
        "|a|b|ab|abc|Hello wORLD|  a b  |a,b,,c|,|ÉéßİΣ x|日本語|it's|a\\b|a%_|1a 2B-c_d|aaa|a\nb\t|12|\u00a0a\u0301",
    ),
    "bytea": pool("bytea", "|a|abc|\\x00ff10|\\xc3a9|\\x5c27"),
    "uuid": pool("uuid", "00000000-0000-0000-0000-000000000000|f47ac10b-58cc-4372-a567-0e02b2c3d479"),
    "date": pool("date", DAYS, "infinity|-infinity"),
    "timestamp": pool("timestamp", *TIMES),
    "timestamptz": pool("timestamptz", *TIMES, "2024-11-03 05:30:00+00|2024-10-27 00:30:00+00"),
    "time": pool("time", "00:00:00|12:00:00|09:05:07.25|23:59:59.999999|24:00:00"),
    "timetz": pool("timetz", "00:00:00+00|12:00:00-05|09:05:07.25+05:30|17:00:00+00"),
    "interval": pool(
        "interval",
        "0 seconds|1 day|24 hours|1 month|30 days|15 minutes|-5 hours|1 year 2 months 3 days 04:05:06.789|7 days",
        "-14 months 40 days -30 hours|1 month -1 second|100 hours 0.000001 seconds|1234 years 5 months|-10 days",
    ),
    "json": pool("json", *DOCUMENTS),
    "jsonb": pool("jsonb", *DOCUMENTS),
    "_int4": pool("int4[]", "{}|{1}|{3,1,2}|{1,NULL,1,7}|{NULL}|{1,2}"),
    "_text": pool("text[]", '{}|{a}|{a,b}|{a,b,1}|{a,b,-1}|{3,a}|{b,NULL,""}|{"a b",ab}|{0}'),
    "count": pool("int4", "0|1|1|2|2|3|5|12|-1|-2|-9|65|-2147483648"),
    "few": pool("int4", "0|1|1|2|2|3|5|12|-1|-2|-9|65"),
    "fraction_of_few": pool("numeric(3,1)", "0|1|2.5|-0.5|12"),
    "negatable": pool("int4", "0|1|2|5|-1|-2|65|-2147483647|2147483647"),
    "place": pool("int4", "0|1|1|2|2|3|5|12|-1|-2|-9|65", EXTREMES),
    "year": pool("int4", "2024|2023|1|1969|-44|0", EXTREMES),
    "part": pool("int4", *["1|2|3|10|11|12|0|30"] * 3, EXTREMES),
    "moment": pool("timestamp", NEARBY),
    "instant": pool("timestamptz", NEARBY),
    "step": pool("interval", "1 day|25 hours|1 month|-1 day|-5 hours|1 month -1 day|1 year"),
    "fraction": pool("float8", "0|0.25|0.5|0.9|1"),
    "duration": pool("interval", "0 seconds|1 day|25 hours|1 month|-5 hours|29 days"),
    "sorted": pool("int4[]", "{}|{1}|{0,2,7}"),
    "number_template": pool(
        "text",
        "999|FM9,999.00|0000D9|S99.9|9999MI|990.99PR|FM999.999|FM0.0|9G999D99|999S|SG999|PL999|MI999|.99|FM.99",
        'L999.99|$9,999|999.9%|999th|FMRN|9.99EEEE|99V9|B999|"x"999|',
    ),
    "key": pool("text", "a|a|b|ab||0|$.a|/a|*|a.b"),
    "regex": pool("text", r"a|a*|(a)(x)?|^.|\s+|\w+|[[:upper:]]|[[:alpha:]]+|\d|,|.$|\mw|(?i)h|b*?|a{2}|\W|\ya|[^a]|"),
    "flags": pool("text", "|g|i|gi|n|c"),
    "encoding": pool("text", "hex|base64|escape|HEX"),
    "charset": pool("text", "UTF8|utf-8|LATIN1"),
    "unit": pool(
        "text",
        "microseconds|milliseconds|second|minute|hour|day|week|month|quarter|year|decade|century|millennium|DAY|mon",
        "dow|isodow|doy|isoyear|epoch|julian|timezone|timezone_hour|timezone_minute|m|days|y",
    ),
    "zone": pool(
        "text", "UTC|America/New_York|europe/berlin|Asia/Kolkata|EST|PDT|CET|+02|-05:30|UTC+3|GMT-2|+05:30|Z|3"
    ),
    "template": pool(
        "text",
        "YYYY-MM-DD|YYYY-MM-DD HH24:MI:SS.US|FMMonth FMDDth, YYYY|Day Dy DAY dy|MON mon Month|IYYY-IW-ID IDDD",
        '"Q"Q W WW',
        "D DDD J CC|HH12:MI AM a.m.|Y,YYY YYY YY Y IYY IY I|SSSS MS FF1 FF3 FF6|TZ tz OF TZH:TZM|RM rm BC a.d.|",
        'FMHH:FMMI FMYYYY FMMM FMRM|DDTH "of" TMMonth|yyyymmdd|HH24:MI:SS|x\\"y % "a\\"b"',
    ),
    "written": pool(
        "text",
        "2024-03-07|2024-3-7 10:05:06|20240307|03/07/24|7 March 2024|Mar 07, 2024 02:30 PM|2024-11-03 01:30:00.25",
        "2024-02-30|2024-03|2024-03-07T10:05:06+05:30| 2024 - 03 - 07||2024-067|12:05",
    ),
    "reading": pool(
        "text",
        "YYYY-MM-DD|YYYY-MM-DD HH24:MI:SS|YYYYMMDD|MM/DD/YY|DD Month YYYY|Mon DD, YYYY HH12:MI AM|YYYY-MM|YYYY-DDD",
        'YYYY-MM-DD HH24:MI:SS.MS|YYYY-MM-DD"T"HH24:MI:SSTZH:TZM|YYYY/MM/DD HH24:MI:SS.US|IYYY-IW|HH24:MI|YYYY',
    ),
}
# Each signature is also tried with these pools in place of the first.
VARIANTS = (("numeric", "bare"), ("text", "varchar"), ("text", "bpchar"))
# The pools that stand for a type in the functions whose names match, one for each argument of that type, the last
# for all that follow. The first entry that has the type decides.
SPECIAL = (
    ("date_trunc|date_part|extract", "text", ("unit", "zone")),
    ("timezone|make_timestamptz|date_add|date_subtract", "text", ("zone",)),
    ("to_char", "text", ("template",)),
    ("to_char of a number", "text", ("number_template",)),
    ("to_date|to_timestamp", "text", ("written", "reading")),
    ("regexp_replace", "text", ("text", "regex", "text", "flags")),
    (r"regexp_.*|!?~\*?|substring", "text", ("text", "regex", "flags")),
    ("encode", "text", ("encoding",)),
    ("decode", "text", ("text", "encoding")),
    ("convert_.*", "name", ("charset",)),
    (r"->>?|\?|-|jsonb?_e.*", "text", ("key",)),
    ("make_(date|timestamp.*)", "int4", ("year", "part")),
    ("make_time", "int4", ("part",)),
    # With more, these would give gigabytes.
    ("repeat|[lr]pad", "int4", ("count",)),
    *(("factorial|generate_series", type, ("few",)) for type in ("int4", "int8")),
    ("generate_series", "numeric", ("fraction_of_few",)),
    ("generate_series", "timestamp", ("moment",)),
    ("generate_series", "timestamptz", ("instant",)),
    ("generate_series", "interval", ("step",)),
    ("generate_series", "text", ("zone",)),
    # PostgreSQL's own negation overflows for the least integer, and it then gives the whole text.
    ("right", "int4", ("negatable",)),
    ("make_interval|round|trunc|regexp_.*|.*array.*|generate_subscripts", "int4", ("place",)),
    ("percentile_.*", "float8", ("fraction", "float8")),
    # Any of several equal values may be the answer, and unsorted bounds have none.
    ("min|max|mode|percentile_.*", "interval", ("duration",)),
    ("width_bucket", "_int4", ("sorted",)),
    ("width_bucket", "_text", ("none",)),
)


def pools_for(name, types):
    """The names of the pools for a function's arguments."""
    if name == "to_char" and not re.match("time|interval", types[0]):
        name = "to_char of a number"
    for place, type in enumerate(types):
        special = (pools for names, of, pools in SPECIAL if of == type and re.fullmatch(names, name))
        pools = next(special, (type,))
        yield pools[min(types[:place].count(type), len(pools) - 1)]
