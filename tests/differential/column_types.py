"""The column types that tables draw from, each with its awkward values."""

from dataclasses import dataclass

LONG = "shared prefix, longer than any bound that statistics keep " * 6


@dataclass(frozen=True)
class Type:
    name: str
    family: str  # Types of one family compare with each other and share functions.
    edges: tuple[str, ...]
    rising: str  # A value that mostly grows with {n}, a BIGINT from 0 to a few million.
    wild: str = ""  # A value from anywhere in the type's range, for the 64 random bits {h}.


def quote(text):
    return "'" + text.replace("'", "''") + "'"


def integer(name, bits, signed):
    low, high = (-(2 ** (bits - 1)), 2 ** (bits - 1) - 1) if signed else (0, 2**bits - 1)
    edges = (low, low + 1, high - 1, high, 0, 1, 7, -1 if signed else high // 2 + 1)
    rising = f"{{n}} % {min(high, 10**9)} - {20 if signed else 0}"
    wild = f"{{h}}::HUGEINT % {2 ** min(bits, 64)} + {max(low, -(2**63))}"
    return Type(name, "integer", tuple(map(str, edges)), rising, wild)


def decimal(width, scale):
    top = "9" * (width - scale) + "." + "9" * scale
    edges = (top, "-" + top, "0", "0.1", "-0.1", "1", "7.5")
    return Type(f"DECIMAL({width},{scale})", "decimal", edges, f"({{n}} % {10 ** min(width - scale, 9)} - 20) * 0.5")


def floating(name, top, least):
    edges = ("nan", "inf", "-inf", "0.0", "-0.0", top, "-" + top, least, "0.1", "1", "-1", "16777217")
    return Type(name, "float", edges, "({n} - 20) / 4", "({h}::DOUBLE - 9e18) / 1e13")


def timestamp(name, *edges):
    common = (
        "1970-01-01 00:00:00",
        "1969-12-31 23:59:59",
        "2024-03-10 07:00:00",
        "2024-11-03 05:30:00",
        "2024-02-29 23:59:59",
    )
    rising = "TIMESTAMP '2024-03-08' + to_minutes({n} * 7)"
    wild = "make_timestamp(({h} >> 12)::BIGINT - 2000000000000000)"
    if name == "TIMESTAMPTZ":  # The arbiter computes these values again, in each query's zone.
        common = tuple(f"{text}+00" for text in common)
        rising, wild = f"timezone('UTC', {rising})", f"timezone('UTC', {wild})"
    return Type(name, "instant", common + edges, rising, wild)


INFINITE = ("infinity", "-infinity")
TEXTS = (
    *(
        "",
        " ",
        "a",
        "A",
        "á",
        "ab",
        "aB",
        "abc",
        "b",
        "Z",
        "ß",
        "日本語",
        "🙂",
        "\U0010ffff",
        "it's",
        "%",
        "_",
        "12",
        "-0",
    ),
    *(
        "twelve bytes",
        "twelve bytes+",
        "prefix00-a",
        "prefix00-b",
        LONG,
        LONG + "a",
        LONG + "é",
        "é" * 200,
        "\x7f" * 300,
    ),
)
WORD = "'w' || lpad({n}::VARCHAR, 7, '0')"

BOOLEAN = Type("BOOLEAN", "boolean", ("true", "false"), "{n} % 5 > 2")
BIGINT = integer("BIGINT", 64, True)
HUGEINT = integer("HUGEINT", 128, True)
DOUBLE = floating("DOUBLE", "1.7976931348623157e308", "5e-324")
VARCHAR = Type("VARCHAR", "text", TEXTS, WORD, "md5({h}::VARCHAR)[1:({h} % 33)::INT]")
DATE = Type(
    "DATE",
    "instant",
    (*INFINITE, "1970-01-01", "1969-12-31", "0001-01-01", "0044-03-15 (BC)", "9999-12-31", "2024-03-10", "2024-02-29"),
    "DATE '2024-03-01' + ({n} // 3)::INT",
)
TIMESTAMP = timestamp("TIMESTAMP", *INFINITE, "0001-01-01", "1969-12-31 23:59:59.999999", "9999-12-31 23:59:59.999999")
TIMESTAMPTZ = timestamp("TIMESTAMPTZ", *INFINITE, "2024-03-09 23:59:59.999999+00", "1883-11-18 17:00:00+00")
INTEGER = integer("INTEGER", 32, True)

COMMON = (
    *(BOOLEAN, INTEGER, BIGINT, DOUBLE, VARCHAR, DATE, TIMESTAMP, TIMESTAMPTZ, decimal(9, 2)),
    Type("VARCHAR", "text", TEXTS, f"{quote(LONG)} || {{n}}"),
    Type("VARCHAR", "text", TEXTS, "['é', 'E', 'e', '日本'][{n} % 4 + 1] || {n} // 4"),
)
RARE = (
    *(integer(name, bits, True) for name, bits in (("TINYINT", 8), ("SMALLINT", 16))),
    *(integer(f"U{name}INT", bits, False) for name, bits in (("TINY", 8), ("SMALL", 16), ("BIG", 64), ("HUGE", 128))),
    *(integer("UINTEGER", 32, False), HUGEINT, decimal(4, 1), decimal(18, 3), decimal(38, 10)),
    floating("REAL", "3.4028235e38", "1e-45"),
    timestamp("TIMESTAMP_S"),
    timestamp("TIMESTAMP_MS", "1969-12-31 23:59:59.999"),
    timestamp("TIMESTAMP_NS", *INFINITE, "1969-12-31 23:59:59.999999999", "2024-03-10 07:00:00.000000001"),
    Type("TIME", "time", ("00:00:00", "24:00:00", "23:59:59.999999", "12:00:00"), "TIME '00:00' + to_seconds({n})"),
    Type(
        "TIMETZ",
        "timetz",
        ("00:00:00+15:59", "24:00:00-15:59", "12:00:01+05:30"),
        "TIMETZ '00:00:00+00' + to_seconds({n})",
    ),
    Type("TIME_NS", "time_ns", ("00:00:00", "23:59:59.999999999"), "(TIME '00:00' + to_seconds({n}))::VARCHAR"),
    Type("INTERVAL", "interval", ("0 days", "-1 month", "1 year 1 us", "-3 days 2 hours"), "to_seconds({n})"),
    Type("BLOB", "blob", ("", r"\x00", r"\xFF", r"\xFF" * 300, r"a\x00b", r"\x80", "a" * 300), f"encode({WORD})"),
    Type(
        "UUID",
        "uuid",
        tuple(first + fill * 31 for first, fill in ("00", "7f", "80", "ff")),
        "printf('%032x', {n})",
        "md5({h}::VARCHAR)",
    ),
    Type("BIT", "bit", ("0", "1", "00", "101010101"), "{n}::INT"),
    Type("BIGNUM", "bignum", ("0", "-1", "9" * 60, "-" + "9" * 60, "10"), "{n} - 20"),
    Type("JSON", "json", ("null", "{}", '{"k": [1, 2]}', '"é"'), "json_object('k', {n})"),
    Type("ENUM('low', 'mid', 'high', '')", "enum", ("low", "mid", "high", ""), "['low', 'mid', 'high'][{n} % 3 + 1]"),
    Type("INTEGER[]", "list", ("[]", "[NULL]", "[1, NULL, 3]", "[2147483647]"), "range({n}, {n} + {n} % 4)"),
    Type("VARCHAR[]", "texts", ("[]", "[NULL, é]", "[a, a]"), f"[{WORD}, NULL, 'x'][1:{{n}} % 4]"),
    Type("INTEGER[2]", "array", ("[NULL, NULL]", "[1, 2]"), "[{n}, {n} % 3]"),
    Type("BIGINT[][]", "lists", ("[]", "[[]]", "[NULL, [NULL]]"), "[[{n}], range({n} % 3)]"),
    Type(
        "STRUCT(a INTEGER, b VARCHAR)",
        "struct",
        ("{'a': NULL, 'b': NULL}", "{'a': 1, 'b': é}"),
        "struct_pack(a := {n}, b := 'w' || {n} % 9)",
    ),
    Type(
        "STRUCT(h HUGEINT, l DATE[], s STRUCT(x INTEGER))[]",
        "deep",
        ("[]", "[NULL]", "[{'h': NULL, 'l': [NULL], 's': NULL}]"),
        "[struct_pack(h := {n}, l := [DATE '2024-01-01'], s := struct_pack(x := nullif({n} % 3, 0)))]",
    ),
    Type("MAP(VARCHAR, INTEGER)", "map", ("{}", "{k=NULL}", "{a=1, k=2}"), "map(['k', 'w' || {n}], [{n} % 7, NULL])"),
)
