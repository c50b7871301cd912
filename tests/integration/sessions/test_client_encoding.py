"""Clients that do not write UTF-8. Most checks compare bytes, so that two mistakes cannot cancel out."""

import psycopg
import pytest

ENCODINGS = [("LATIN1", "latin-1", "Crème ÿ"), ("WIN1252", "cp1252", "Crème €…")]


@pytest.fixture
def latin(cluster):
    with cluster.connect(client_encoding="LATIN1") as db:
        yield db


def raw(cursor):
    return cursor.pgresult.get_value(0, 0)


def copied_out(db, statement):
    with db.cursor().copy(statement) as copy:
        return b"".join(map(bytes, copy))


@pytest.mark.parametrize(("name", "codec", "text"), ENCODINGS)
def test_statements_names_and_rows(cluster, name, codec, text):
    with cluster.connect(client_encoding=name) as db:
        db.execute(f"""CREATE OR REPLACE TABLE "Größe" AS SELECT '{text}' AS "é" """.encode(codec))
        cursor = db.execute('FROM "Größe"')
        assert (cursor.pgresult.fname(0), raw(cursor)) == (b"\xe9", text.encode(codec))
        assert raw(db.execute('FROM "Größe"', binary=True)) == text.encode(codec)
    assert cluster.sql('SELECT "é" FROM "Größe"') == [(text,)]


@pytest.mark.parametrize("binary", [False, True])
@pytest.mark.parametrize(("name", "codec", "text"), ENCODINGS)
def test_text_is_converted_in_every_type_and_bytes_are_not(cluster, name, codec, text, binary):
    mark = "%b" if binary else "%t"
    query = f"SELECT hex({mark}::TEXT), {mark}::TEXT[] || ['é'], {mark}::BLOB, {{'é': 'ü'}}, 233, '', NULL::TEXT"
    with cluster.connect(client_encoding=name) as db:
        cursor = db.execute(query, [text, [text, None, ""], b"\xe9\xc3\xa9"], binary=binary)
        assert cursor.pgresult.get_value(0, 3) == '{"é":"ü"}'.encode(codec)
        assert [cursor.pgresult.get_value(0, column) for column in (5, 6)] == [b"", None]
        psycopg.types.json.set_json_loads(lambda _: None, cursor)
        assert cursor.fetchone()[:3] == (text.encode().hex().upper(), [text, None, "", "é"], b"\xe9\xc3\xa9")


def test_set_holds_at_once_and_is_undone_like_any_setting(cluster):
    with cluster.connect() as db:
        cursor = db.execute("SET client_encoding = 'iso-8859-1'; SELECT chr(233)")
        cursor.nextset()
        assert (raw(cursor), db.info.parameter_status("client_encoding")) == (b"\xe9", "LATIN1")
        db.execute("BEGIN; SET NAMES 'windows-1252'")
        assert raw(db.execute("SELECT chr(8364)")) == b"\x80"
        db.execute("ROLLBACK")
        assert db.execute("SHOW client_encoding").fetchone() == ("LATIN1",)
        db.execute("RESET client_encoding")
        assert raw(db.execute("SELECT chr(233)")) == "é".encode()
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="UTF8, LATIN1 or WIN1252"):
            db.execute("SET client_encoding = 'SJIS'")


def test_a_cursor_follows_the_encoding_of_each_fetch(latin):
    latin.execute("BEGIN; DECLARE c CURSOR FOR SELECT chr(233) FROM range(2)")
    assert raw(latin.execute("FETCH 1 FROM c")) == b"\xe9"
    latin.execute("SET client_encoding = 'UTF8'")
    assert raw(latin.execute("FETCH 1 FROM c")) == "é".encode()


@pytest.mark.parametrize("code_point", [0x20AC, 0x200B, 0x1F642])
def test_a_character_that_the_encoding_lacks_is_refused(cluster, latin, code_point):
    cluster.sql(f'CREATE OR REPLACE TABLE named AS SELECT 1 AS "{chr(code_point)}"')
    for attempt in (
        lambda: latin.execute(f"SELECT 'a' || chr({code_point})"),
        lambda: latin.execute(f"SELECT [chr({code_point})]", binary=True),
        lambda: latin.execute("FROM named"),
        lambda: copied_out(latin, f"COPY (SELECT chr({code_point})) TO STDOUT"),
    ):
        with pytest.raises(psycopg.errors.UntranslatableCharacter):
            attempt()
    assert latin.execute("SELECT 'é'").fetchone() == ("é",)


def test_an_error_gets_through_whatever_it_holds(latin):
    with pytest.raises(psycopg.Error) as raised:
        latin.execute("SELECT error('é' || chr(8364) || '!')")
    assert b"\xe9?!" in raised.value.pgresult.error_message


@pytest.mark.parametrize(("name", "codec", "text"), ENCODINGS)
@pytest.mark.parametrize("kind", ["text", "csv"])
def test_copy(cluster, name, codec, text, kind):
    options, data = f"(FORMAT {kind}, HEADER, NULL 'ø')", f"é\n{text}\nø\n".encode(codec)
    with cluster.connect(client_encoding=name) as db:
        db.execute('CREATE OR REPLACE TABLE copied ("é" TEXT)')
        with db.cursor().copy(f"COPY copied FROM STDIN {options}") as copy:
            copy.write(data)
        assert cluster.sql("FROM copied ORDER BY ALL") == [(text,), (None,)]
        assert copied_out(db, f"COPY (FROM copied ORDER BY ALL) TO STDOUT {options}") == data


def test_a_copy_that_names_its_encoding_keeps_it(latin):
    latin.execute("CREATE OR REPLACE TABLE copied (t TEXT)")
    with latin.cursor().copy("COPY copied FROM STDIN (ENCODING 'utf-8')") as copy:
        copy.write("é€\n".encode())
    assert copied_out(latin, "COPY copied TO STDOUT (ENCODING 'UTF8')") == "é€\n".encode()


def test_binary_copy(latin):
    latin.execute("CREATE OR REPLACE TABLE copied AS SELECT 'é' AS t")
    assert copied_out(latin, "COPY copied TO STDOUT (FORMAT binary)").endswith(b"\0\0\0\1\xe9\xff\xff")
    assert "é".encode() in copied_out(latin, "COPY copied TO STDOUT (FORMAT parquet)")
    with pytest.raises(psycopg.errors.FeatureNotSupported), latin.cursor().copy("COPY copied FROM STDIN BINARY"):
        pass


@pytest.mark.parametrize("call", ["regexp_matches('a', 'a', 'é')", "unhex('é')", "printf('%é', 1)"])
def test_a_message_has_no_half_characters(cluster, call):
    with pytest.raises(psycopg.Error) as raised:
        cluster.sql(f"SELECT {call}")
    assert raised.value.pgresult.error_field(psycopg.pq.DiagnosticField.MESSAGE_PRIMARY).decode()
