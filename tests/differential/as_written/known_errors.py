"""The errors that only one of the two servers may give. Any other is a finding."""

import re

from tests.differential.verdicts import summary

# Each pattern is matched against the start of an error's code and message.
ONLY_IN_VARVE = (
    "0A000|42883|42704|42846",  # A feature, function, type or cast is missing.
    "42702 .* another letter case",
    # Forms of a call that are missing.
    r"42000 (array_to_json\(\) takes|json_object\(\) requires|Macro \S+ does not support)",
    r"42000 (Function \S+ is a table function|subqueries in lambda expressions)",
    "42000 (QUANTILE argument must not be NULL|Separator argument to StringAgg|ORDER BY non-integer literal)",
    r'42601 syntax error at or near "([(,]|int\d_1)"',  # The operator #, and overlay with commas.
    "22000 (pg_encoding_to_char knows|Unknown TimeZone '[-+\\d])",
    "22000 (convert_to and convert_from|Interval with mix|Insufficient padding|Given UUID is with version)",
    '22(007|P02) .* does not fit the template|22P02 Could not convert string ""',
    "22023 an interval that stands for a zone",
    # Exact numbers have 38 digits.
    "22003 .*NUMERIC|22003 Value out of range",
    # PostgreSQL has an infinity or NaN here, or lets bits fall off.
    "22000 (Cannot subtract infinite|Type INT64 with value -?infinity)|22008 an (interval cannot be )?infinite",
    r"22003 (value out of range: overflow|(STDDEV|VAR)\S* .*out of range|.* cotangent|.*[Ll]eft.shift)",
    "22003 (Overflow in multiplication of INTERVAL|Interval value .* out of range|Epoch seconds out of range)",
    "22003 Type DOUBLE with value -?(inf|nan)",
    # A name that is a constant is looked up even if another argument is NULL.
    "(42P01 relation|3F000 schema) .* does not exist|22023 unknown privilege",
)
# Where PostgreSQL finds fault with a value, DuckDB's answer holds.
ONLY_IN_POSTGRES = (
    "22003 (value out of range: (under|over)flow|input is out of range)|2201[FG]",  # Of floats.
    "22008 (date|timestamp|date field value|date/time field value) out of range",
    "22004|22011|2202E",  # A NULL position or key, a negative length, and a ragged array.
    # A quoted number keeps its value beside an integer.
    r'22P02 invalid input syntax for type \w*int\w*: "[-\d.e]+"',
    "22023",  # An argument that a function does not take.
)


def is_among(patterns, error):
    return any(re.match(pattern, summary(error), re.DOTALL) for pattern in patterns)
