"""Splits a portal's query into partial queries for each share of the baskets, and a last one that merges their rows.

It rewrites DuckDB's own syntax tree. A partial query groups by every column that is used outside an aggregate, so the
last query can keep its expressions. No basket is in two shares, so their counts of distinct baskets add up.
"""

import json
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import duckdb

type Node = dict[str, Any]

FACTS = ("sales", "returns")  # These begin the names of the facts' tables and views.
# Each aggregate names its partial aggregates, and says how their columns merge.
MERGES = {
    "sum": (["sum"], "sum({})"),
    "min": (["min"], "min({})"),
    "max": (["max"], "max({})"),
    "count": (["count"], "coalesce(sum({}), 0)"),
    "count_star": (["count_star"], "coalesce(sum({}), 0)"),
    "avg": (["sum", "count"], "sum({}) / sum({})"),
}


def can_split(sql: str) -> bool:
    return "percentile_cont" not in sql


def _parse(db: duckdb.DuckDBPyConnection, sql: str) -> Node:
    [(tree,)] = db.execute("SELECT json_serialize_sql($1)", [sql]).fetchall()
    node: Node = json.loads(tree)["statements"][0]["node"]
    return node


def _text(db: duckdb.DuckDBPyConnection, node: Node) -> str:
    tree = json.dumps({"error": False, "statements": [{"node": node}]})
    return str(db.execute("SELECT json_deserialize_sql($1::JSON)", [tree]).fetchall()[0][0])


def _rewritten(tree: Any, replacement: Callable[[Node], Node | None]) -> Any:  # noqa: ANN401
    """Replaces the outermost nodes for which `replacement` gives something."""
    if isinstance(tree, list):
        return [_rewritten(child, replacement) for child in tree]
    if not isinstance(tree, dict):
        return tree
    return replacement(tree) or {name: _rewritten(child, replacement) for name, child in tree.items()}


def _has_facts(source: Node) -> bool:
    """One style of the portal joins its tables in a subquery named source."""
    if source["type"] == "JOIN":
        return _has_facts(source["left"])
    return bool(source["alias"] == "source" or source.get("table_name", "").startswith(FACTS))


@dataclass(frozen=True)
class Split:
    """`last` reads the rows of all shares from the tables partial_0, partial_1 and so on."""

    partials: list[str]
    last: str


def _split_select(db: duckdb.DuckDBPyConnection, select: Node, table: str) -> tuple[Node, Node]:
    columns: dict[str, Node] = {}

    def column_for(expression: Node) -> str:
        """Equal columns get one name, since GROUP BY and grouping() must agree with the select list."""
        key = ".".join(expression.get("column_names") or [str(len(columns))])
        return str(columns.setdefault(key, expression | {"alias": f"c{len(columns)}"})["alias"])

    def merged(node: Node) -> Node | None:
        if node.get("class") == "COLUMN_REF":
            text = column_for(node)
        elif node.get("class") != "FUNCTION" or node["function_name"] not in MERGES:
            return None
        elif node["distinct"] and "basket_id" not in json.dumps(node["children"]):
            return None  # Its argument becomes a key of the partial query.
        else:
            names, merge = MERGES[node["function_name"]]
            text = merge.format(*(column_for(node | {"function_name": name}) for name in names))
        return {**_parse(db, f"SELECT {text}")["select_list"][0], "alias": node["alias"]}

    empty = _parse(db, f"SELECT 1 FROM {table}")
    sources = {name: select[name] for name in ("from_table", "where_clause")}
    last = _rewritten(select | {name: empty[name] for name in sources}, merged)
    is_grouped = any(column["class"] == "FUNCTION" for column in columns.values()) or (
        select["group_expressions"] or any(one["type"] == "DISTINCT_MODIFIER" for one in select["modifiers"])
    )
    handling = "FORCE_AGGREGATES" if is_grouped else "STANDARD_HANDLING"
    return empty | sources | {"select_list": list(columns.values()), "aggregate_handling": handling}, last


def split(db: duckdb.DuckDBPyConnection, sql: str) -> Split:
    partials: list[str] = []

    def over_partials(node: Node) -> Node | None:
        if node.get("type") != "SELECT_NODE" or not _has_facts(node["from_table"]):
            return None
        partial, last = _split_select(db, node, f"partial_{len(partials)}")
        partials.append(_text(db, partial))
        return last

    last = _text(db, _rewritten(_parse(db, sql), over_partials))
    return Split(partials, last)
