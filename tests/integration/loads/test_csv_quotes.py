"""CSV follows RFC 4180, and is refused only where a value of several lines could also be rows."""

import random
import re
from collections import Counter

import psycopg
import pytest

from tests.support.s3 import put_object

CLUSTER_OPTIONS = {"workers": 1, "copy_from": "s3://lake"}


def named_line(message):
    assert all(way in message for way in ["--multiline", "--single-line", "MULTILINE true", "MULTILINE false"]), message
    return int(re.search(r"a quote on line (\d+)", message)[1])


@pytest.mark.parametrize("delimiter", ",\t")
@pytest.mark.parametrize(
    ("lines", "line"),
    [
        ('id,unit / 1,kg / 2," / 3," / 4,g', 3),
        ('who,title / Al,"Weird / Bo,LP 12"', 2),
        ('who,what,size / Al,"Weird,s / Bo,LP 12",m', 2),
        ('unit / kg / " / "', 3),
        ('id,note,unit / 1,x," / 2,say ""hi"",kg / 3,y,"', 2),
        ('id,title,qty / 1,"Weird,5 / 2,b,5 / 3,c,12"', 2),
        ('a,b,c,d / "a,b,c,d / e,f",g,"h / i,j,k",l', 2),
        ('id,"size / 1,5" / 2,6', 1),
    ],
)
def test_stray_quotes_join_no_rows(loads, lines, line, delimiter):
    file = loads.csv(lines.replace(",", delimiter))
    assert named_line(loads.refusal(file)) == line
    loads.load("--single-line", file)
    assert loads.texts() == sorted(lines.replace(",", "|").split(" / ")[1:])


@pytest.mark.parametrize(
    "lines",
    [
        'item,unit / "fig, dried",kg / nut," / pea,"',
        '"id","title" / 1,"Weird / 2 / 3,LP 12"',
        'id,title,qty / 1,"Weird / 2,b,5 / 3,c / 4,d,5,5 / 6,LP 12",5',
        'id, title / 1, "Weird / 2, Hits / 3, LP 12"',
        'id,title, / 1,"Weird, / 2,LP 12",',
    ],
)
def test_neither_flaws_nor_quoted_fields_hide_stray_quotes(loads, lines):
    assert named_line(loads.refusal(loads.csv(lines))) in (2, 3)


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        ('id,name,address / 1,Al,"5 Oak St / Reno, NV"', "1|Al|5 Oak St\nReno, NV"),
        ('id,address,zip / 1,"Acme / 5 Oak St, Reno / NV",8', "1|Acme\n5 Oak St, Reno\nNV|8"),
        ('id,note / 1,"Hi, Bo /  / say ""no"" / "', '1|Hi, Bo\n\nsay "no"\n'),
    ],
)
def test_any_other_value_of_several_lines_needs_no_flag(loads, lines, expected):
    loads.load(loads.csv(lines))
    assert loads.texts() == [expected]


def test_a_stray_quote_in_a_title_swallows_no_rows(loads):
    loads.create("(who TEXT, what TEXT)")
    assert named_line(loads.refusal(loads.csv('Sales / "March / who,what / Al,x / Bo,12" / who,what / Cy,z'))) == 2
    loads.load(loads.csv('"Sales" / "March, 2026 / by buyer" / who,what / Cy,z'))
    assert loads.texts() == ["Cy|z"]


def test_a_flag_loads_a_value_whose_lines_look_like_rows(loads):
    loads.create("(id INT, trace TEXT)")
    trace = "Error: x\n" + "\tat a.B\n" * 20 + "Caused by: y"
    file = loads.file("in.tsv", f'id\ttrace\n1\t"{trace}"\n')
    assert named_line(loads.refusal(file)) == 2
    loads.load("--multiline", file)
    assert loads.texts() == [f"1|{trace}"]


def test_single_lines_keep_their_quoted_fields(loads):
    file = loads.csv('a,b,c / "x, y","say ""z""' + '"," / ",",5" / ",x,"y,z" / "Heroes" LP,"b" , / ,,"')
    assert "--single-line" in loads.refusal(file)
    loads.load("--single-line", file)
    assert loads.texts() == sorted(['x, y|say "z"|"', '"|"|5"', '"|x|y,z', '"Heroes" LP|b|NULL', 'NULL|NULL|"'])


def test_workers_follow_the_rule_and_its_options(cluster):
    put_object(cluster, "lake/large.csv", b"n,s\n" + (b"1," + b"x" * 999 + b"\n") * 34_000 + b'2,"\n3,"\n')
    with cluster.connect() as db:
        db.execute("CREATE TABLE large (n INT, s TEXT)")
        for options in ["", "(FORMAT csv, HEADER, MULTILINE auto)"]:
            with pytest.raises(psycopg.errors.BadCopyFileFormat, match="a quote on line 34002 "):
                db.execute(f"COPY large FROM 's3://lake/large.csv' {options}")
        for options, rows in [("MULTILINE", 34_001), ("FORMAT csv, HEADER", 34_001), ("MULTILINE false", 34_002)]:
            assert db.execute(f"COPY large FROM 's3://lake/large.csv' ({options})").rowcount == rows


def widths_if_text(row, unquoted):
    """The number of fields on each of a record's lines, if the quotes of the values at those places were text."""
    text = ",".join(value if place in unquoted else "x" for place, value in enumerate(row))
    return [len(line.split(",")) for line in text.split("\n")]


def first_doubtful_line(rows):
    """The model of the rule."""
    line = 2
    for row in rows:
        start, spanning = line, [place for place, value in enumerate(row) if "\n" in value]
        for place in spanning:
            first, *inside, last = widths_if_text(row, [place])
            if len(row) in inside or first == last == len(row):
                return line
            line += row[place].count("\n")
        if spanning and set(widths_if_text(row, spanning)) == {len(row)}:
            return start
        line += 1
    return None


def quoted(value):
    return '"' + value.replace('"', '""') + '"'


class RandomFiles:
    """Loads files that a test writes with commas and LF, in one delimiter and line ending of their own."""

    def __init__(self, loads, seed):
        self.loads, self.draw, self.width = loads, random.Random(seed), 1 + seed % 5
        self.marks = str.maketrans(
            {",": ",;\t|"[seed % 4] if self.width > 1 else ",", "\n": ["\n", "\r\n", "\r"][seed % 3]}
        )
        self.names = [f"c{place}" for place in range(self.width)]

    def rows(self, value):
        return [[value() for _ in self.names] for _ in range(self.draw.randint(1, 4))]

    def expected(self, rows):
        return sorted(tuple(value.translate(self.marks) for value in row) for row in rows)

    def load(self, rows, multiline=None):
        """The table's rows or the error, from `varve load` or from COPY."""
        loads = self.loads
        text = "".join(",".join(row) + "\n" for row in [self.names, *rows]).translate(self.marks)
        loads.create(f"({' TEXT, '.join(self.names)} TEXT)")
        if self.draw.random() < 0.5:
            flags = {None: [], True: ["--multiline"], False: ["--single-line"]}[multiline]
            if (result := loads.run(*flags, loads.file("in.csv", text))).returncode != 0:
                return result.stderr
        else:
            put_object(loads.cluster, "lake/random.csv", text.encode())
            options = "" if multiline is None else f"(MULTILINE {multiline})"
            try:
                loads.cluster.sql(f"COPY {loads.table} FROM 's3://lake/random.csv' {options}")
            except psycopg.errors.BadCopyFileFormat as error:
                return str(error)
        return sorted(loads.cluster.sql(f"FROM {loads.table}"))


@pytest.mark.parametrize("seed", range(10))
def test_a_valid_file_is_refused_just_where_the_model_says(loads, seed):
    files, refused = RandomFiles(loads, seed), Counter()
    draw = files.draw
    for _ in range(40):
        pieces = ["a", "12", " ", '"', ",", ",x" * (files.width - 1), "\n", "\n"]
        rows = files.rows(lambda pieces=pieces: "".join(draw.choices(pieces, k=draw.randint(1, 4))) + "z")
        written = [[quoted(v) if re.search('[",\n]', v) or draw.random() < 0.3 else v for v in row] for row in rows]
        outcome, line = files.load(written), first_doubtful_line(rows)
        refused[line is not None] += 1
        if line:
            assert isinstance(outcome, str) and named_line(outcome) == line, rows
            outcome = files.load(written, multiline=True)
        assert outcome == files.expected(rows)
    assert refused[True] and refused[False]


@pytest.mark.parametrize("seed", range(5))
def test_a_file_that_quotes_nothing_never_loses_a_row(loads, seed):
    files = RandomFiles(loads, seed)
    for _ in range(40):
        rows = files.rows(lambda: files.draw.choice(['"', '"Weird', '12"', *["a", "5"] * files.width]))
        outcome = files.load(rows)
        assert isinstance(outcome, str) or outcome == files.expected(rows), rows
        assert files.load(rows, multiline=False) == files.expected(rows)
