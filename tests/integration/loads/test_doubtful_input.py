"""A bad or odd row has no say in how the others are read, and every named file is loaded or spoken of."""

import pytest

from tests.support.sessions import answer

REJECTS = "--rejects-table={}_bad"


def rejects(loads, *arguments):
    loads.load(*arguments, REJECTS.format(loads.table))
    return loads.cluster.sql(f"SELECT line, content FROM {loads.table}_bad ORDER BY ALL")


@pytest.mark.parametrize("type", ["INT", "UBIGINT", "HUGEINT", "NUMERIC(8, 2)", "NUMERIC", "INT[]"])
def test_a_sign_alone_is_no_number(cluster, loads, type):
    loads.create(f"(id INT, n {type})")
    spell = '"{{""{}""}}"'.format if type.endswith("]") else str
    signs = [" - ", "- ", "+ ", " +\t"]
    file = loads.file("in.csv", "id,n\n" + "".join(f"{i},{spell(n)}\n" for i, n in enumerate(["1 ", *signs])))
    assert [line for line, _ in rejects(loads, file)] == [3, 4, 5, 6]
    with cluster.connect() as db:
        db.execute("SET dialect = duckdb")
        assert answer(db, f"SELECT TRY_CAST(' - ' AS {type.removesuffix('[]')})") == [(None,)]


@pytest.mark.parametrize("bad", ["3;5;n.a.", "3;5;1.234,50", "x;5;1.5", "3;1.5;7"])
def test_a_rejected_row_does_not_show_that_points_mark_fractions(loads, bad):
    loads.create("(id INT, units INT, amount NUMERIC(12, 2))")
    file = loads.csv(f"id;units;amount / 1;1.000;2.500 / 2;7;300 / {bad}")
    assert "may mark thousands" in loads.refusal(file, REJECTS.format(loads.table))


def test_a_rejected_row_does_not_suggest_thousands(loads):
    loads.create("(id INT, units INT)")
    assert rejects(loads, loads.csv("id\tunits / 1\t7 / 2\t1.234", "in.tsv")) == [(3, "2\t1.234")]


@pytest.mark.parametrize("end", ["\n", "\r\n"])
@pytest.mark.parametrize("first", [True, False])
def test_a_bare_cr_makes_its_whole_line_bad(loads, end, first):
    loads.create("(id INT, note TEXT)")
    lines = ["1,ship\r2,later", '3,"gift\r"'][:: 1 if first else -1]
    file = loads.file("in.csv", end.join(["id,note", *lines, "x,late", ""]))
    assert "bare CR" in loads.refusal(file)
    assert rejects(loads, file) == [(2 if first else 3, "1,ship\r2,later"), (4, "x,late")]
    assert loads.texts() == ["3|gift\r"]


def test_a_bare_cr_in_one_column_and_across_the_pieces_of_a_large_file(cluster, loads):
    loads.create("(s TEXT)")
    lines = [("a" * 5000 + "\r" + "b" * 5000 if i % 1000 == 0 else str(i)) for i in range(300_000)]
    found = rejects(loads, loads.file("in.csv", "\n".join(["s", *lines, ""])))
    assert [line for line, _ in found] == list(range(2, 300_002, 1000))
    assert cluster.sql(f"SELECT count(*), count(DISTINCT s::INT) FROM {loads.table}") == [(299_700, 299_700)]


def test_rows_with_another_ending_are_not_one_reject(loads):
    loads.create("(id INT, note TEXT)")
    assert "bare CR" in loads.refusal(loads.file("in.csv", "id,note\n" + "1,a\r" * 3), REJECTS.format(loads.table))


def test_a_bad_line_where_lf_and_crlf_are_mixed_may_be_half_a_row(loads):
    loads.create("(id INT, note TEXT)")
    for row in ["1,ship\nlater", "1\n2,later"]:
        file = loads.file("in.csv", f"id,note\r\n{row}\r\n3,gift\r\n")
        assert "LF and CRLF are mixed" in loads.refusal(file, REJECTS.format(loads.table))
    loads.load(loads.file("in.csv", "id,note\r\n1,a\n2,b\r\n3,c\r"), loads.file("mac.csv", 'id,note\r4,"d\n"\r'))
    assert loads.texts() == ["1|a", "2|b", "3|c", "4|d\n"]


def test_a_cr_in_a_line_of_json_is_white_space(loads):
    loads.create("(n INT)")
    assert rejects(loads, loads.file("in.jsonl", '{\r"n": 1}\n{"n": "x"}\n')) == [(2, '{"n": "x"}')]
    assert loads.texts() == ["1"]


@pytest.mark.parametrize(
    ("lines", "good"), [("1 / 2,20, / 3,30,", "23"), ("1,10 / 2,20, / 3,30,", "23"), ("1,10, / 2,20 / 3,30", "23")]
)
def test_most_rows_decide_whether_rows_end_in_the_delimiter(loads, lines, good):
    loads.create("(id INT, amount INT)")
    assert [line for line, _ in rejects(loads, loads.csv("id,amount, / " + lines))] == [2]
    assert [text[0] for text in loads.texts()] == list(good)


def test_a_first_line_that_names_columns_is_the_header(loads):
    loads.create("(name TEXT, tags TEXT)")
    loads.load(loads.csv("name / price / name|tags"))
    loads.load(loads.csv(",name / 0, / 1, / 2,name / 3,x"), "--ignore-extra-columns")
    assert loads.texts() == ["NULL|NULL", "NULL|NULL", "name|NULL", "name|tags|NULL", "price|NULL", "x|NULL"]
    assert "both name columns" in loads.refusal(loads.csv("name / price / name|tags / a|b"))
    assert "passed over 2 title lines" in loads.load(loads.csv("Tags / of May / name,tags / a,b"))


@pytest.mark.parametrize("odd", ['{"id": "x", "day": "2026-02-01"}', '{"id": 2, "source": "mine"}'])
def test_a_folder_fills_each_json_object_that_lacks_its_key(loads, odd):
    loads.create("(id INT, day DATE DEFAULT '2000-01-01', source TEXT)")
    lines = ['{"id": 1}', odd, '{"id": 3, "day": null}', '{"id": 4, "Day": "2026-03-01"}', '{"id": 5}']
    file = loads.csv(" / ".join(lines), "day=2026-01-31/in.jsonl")
    assert rejects(loads, file, "--filename-column=source") == [(2, odd)]
    days = [text.rpartition("|")[0] for text in loads.texts()]
    assert days == ["1|2026-01-31", "3|NULL", "4|2026-03-01", "5|2026-01-31"]


@pytest.mark.parametrize("value", ["2026-01-31", "2026-01-31T10:00:00Z", "10:30:00"])
def test_a_new_table_keeps_an_empty_json_string_beside_dates(loads, value):
    loads.load(loads.csv(f'{{"at": "{value}"}} / {{"at": ""}}', "in.jsonl"))
    assert loads.texts() == ["", value]


def test_a_named_file_is_loaded_or_refused_whatever_its_name(loads):
    loads.create("(n INT)")
    day, late = loads.file("day.json", '{"n": 1}'), loads.file("_late.json", '{"n": 2}')
    assert f"write {loads.folder}/./_late.json to load it" in loads.refusal(day, late)
    loads.load(day, f"{loads.folder}/./_late.json", loads.file("_manifest.json", '{"n": 9}'))
    loads.load(day, late)
    loads.load(late)
    assert loads.texts() == list("11222")


def test_a_folder_s_hidden_files_are_spoken_of(loads):
    for name in ["a.csv", "_SUCCESS", ".a.csv.crc", ".z.csv", "_y.json"]:
        loads.csv("n / 1", name)
    assert ".z.csv and 1 more are left out" in loads.load(loads.folder)


@pytest.mark.parametrize("part", ["part-000000.csv", "k=1/j=2/part-000000.csv", "data/part-000000.csv"])
def test_a_downloaded_export_must_have_finished(loads, part):
    file = loads.csv("n / 1", "sales/" + part)
    loads.file("sales/_STARTED", "1")
    for named in [file, file.parent, loads.folder]:
        assert "has not finished" in loads.refusal(named)
    loads.file("sales/_SUCCESS", "")
    loads.load(loads.folder)


def test_files_of_one_load_have_different_names(loads):
    loads.create("(n INT, source TEXT)")
    files = [loads.csv("n / 1", "north/sales.csv"), loads.csv("n / 2", "south/k=1/sales.csv")]
    loads.load(loads.folder, "--filename-column=source")
    loads.load(*files, "--filename-column=source")
    assert loads.texts() == ["1|north/sales.csv"] * 2 + ["2|south/k=1/sales.csv"] * 2


@pytest.mark.parametrize(
    ("name", "codec"), [("UNICODE", "utf-8"), ("Utf_8", "utf-8"), ("SJIS", "cp932"), ("WIN866", "cp866")]
)
def test_an_encoding_s_name_means_what_it_does_in_postgresql(cluster, loads, name, codec):
    loads.create("(s TEXT)")
    texts = ["ab\x1a\x1c\x7f", "\N{CYRILLIC SMALL LETTER YA}"]
    with (
        cluster.connect() as db,
        db.cursor().copy(f"COPY {loads.table} FROM STDIN (FORMAT csv, ENCODING '{name}')") as copy,
    ):
        copy.write("\n".join(texts).encode(codec))
    assert loads.texts() == texts
