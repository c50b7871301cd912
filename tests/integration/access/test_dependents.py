"""What CASCADE and RESTRICT do to the views and policies that need a table or column."""

import pytest

from tests.integration.access.bound_sessions import ENABLE, PROTECT, outcome

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize(("cascading", "tested"), [("origin", "shop"), ("shop", "origin")])
def test_one_columns_cascade_drops_no_policy_of_another(sales, cascading, tested):
    sales.run(f"{ENABLE}; CREATE POLICY p ON sales AS RESTRICTIVE USING ({tested} = 1)")
    assert outcome(sales.admin, f"ALTER TABLE sales DROP {cascading} CASCADE, DROP {tested}") == "2BP01"
    assert outcome(sales.admin, f"ALTER TABLE sales DROP {cascading}, DROP {tested} CASCADE, ADD {tested} int") is None


def test_one_columns_cascade_drops_no_view_of_another(sales):
    sales.run("""CREATE VIEW shops AS SELECT shop FROM sales; CREATE VIEW origins AS SELECT origin FROM sales
        | ALTER TABLE sales DROP shop, DROP origin CASCADE""")
    assert [outcome(sales.admin, f"FROM {view}") for view in ("shops", "origins")] == ["42703", "42P01"]


@pytest.mark.parametrize(
    ("drop", "refusal"),
    [
        ("DROP TABLE sales", "2BP01"),
        ("DROP TABLE access", "2BP01"),
        ("DROP VIEW amounts", "2BP01"),
        ("ALTER TABLE sales DROP amount", "2BP01"),
        ("ALTER TABLE sales DROP origin", None),
        ("DROP VIEW total", None),
        ("DROP VIEW amounts CASCADE; DROP TABLE sales", None),
    ],
)
def test_restrict_keeps_what_is_needed(sales, drop, refusal):
    sales.run(f"""{PROTECT}; CREATE VIEW amounts AS SELECT amount FROM sales;
        CREATE VIEW total AS SELECT sum(amount) FROM amounts""")
    assert outcome(sales.admin, f"{drop} RESTRICT") == refusal
