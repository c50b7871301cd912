"""Forms next to those of bugs 3510, 3443, 3156, 3105 and 3110, with controls. Values but a map's are PostgreSQL's."""

import pytest

from tests.integration.access.bound_sessions import PROTECT, outcome

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize("then", ["; ", " | "])
def test_a_policy_closes_the_past_before_three_exchanges_of_names(sales, then):
    past = sales.past()
    sales.run("CREATE TABLE staging AS FROM sales")
    renames = [("sales", "passing"), ("staging", "sales"), ("passing", "staging")]
    for _ in range(3):
        sales.run(then.join(f"ALTER TABLE {old} RENAME TO {new}" for old, new in renames))
    sales.run(f"DROP TABLE staging | {PROTECT}")
    assert sales.amounts(past) == "42501"


@pytest.mark.parametrize("clause", ["", "FILTER (WHERE shop > 1)"])
def test_a_filtered_extreme_of_rows_keeps_its_padding(sales, clause):
    sales.run("CREATE TABLE tagged AS SELECT shop, 'a'::char(4) AS code, '1'::jsonb AS doc FROM sales")
    query = f"SELECT max(ARRAY[ROW(code, doc)]) {clause}::text FROM tagged"
    assert outcome(sales.admin, query) in ([r'{"(\"a   \",1)"}'], "0A000")


@pytest.mark.parametrize("day", ["date '2024-01-01'", "current_date"])
def test_a_field_that_the_date_chooses_gives_a_float(sales, day):
    field = f"CASE WHEN {day} > '2000-01-01' THEN 'month' ELSE 'year' END"
    assert outcome(sales.admin, f"SELECT date_part({field}, timestamp '2024-03-05') / 2") in ([1.5], "0A000")


@pytest.mark.parametrize("null", ["NULL::char(4)", "NULL"])
def test_a_union_with_a_bare_null_lifts_a_chars_length(sales, null):
    sales.run("CREATE TABLE codes AS SELECT 'a'::char(4) AS code")
    sales.run(f"CREATE TABLE united AS SELECT code FROM codes UNION ALL SELECT {null}")
    sales.run("INSERT INTO united VALUES ('q ')")
    assert outcome(sales.admin, "SELECT code FROM united WHERE code = 'q'") == ["q " if null == "NULL" else "q   "]


@pytest.mark.parametrize("values", ["[a]", "ARRAY[a]"])
def test_a_map_takes_an_empty_array_as_a_value(sales, values):
    sales.run("CREATE TABLE tags AS SELECT '{}'::int[] AS a")
    assert outcome(sales.admin, f"SELECT map(ARRAY['k'], {values})::text FROM tags") == ["{k=[]}"]
    assert outcome(sales.admin, f"SELECT list_transform({values}, lambda x: len(x))[1]::text FROM tags") == ["0"]
