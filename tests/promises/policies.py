"""Each change of row policies twice: as SQL, and as what it must do to the rules.

The rules hold whether a table is ("guarded", table), its ("condition", table), and the stores that ("sees", tenant).
"""

from tests.promises.grants import GUESTS
from tests.promises.model import NULL, between

TENANTS = ("cy", "di")
READABLE = ("sales", "stores", "customers", "products", "big_sales", "lines", "shops", "id_sums", "who_sees")
CONDITIONS = {
    "sales": {
        "store IN (SELECT store FROM who_sees WHERE name = current_user)": lambda s, k, own: between(s.store, *own),
        "day >= {k} % 40": lambda s, k, own: s.day >= k % 40,
        "tag <> 't' || {k} % 11": lambda s, k, own: s.tag != k % 11,
        "cust % 3 <> {k} % 3": lambda s, k, own: (s.cust != NULL) & (s.cust % 3 != k % 3),
    },
    "products": {
        "weight <> {k} % 5": lambda p, k, own: p.weight != k % 5,
        "brand <> 't' || {k} % 23": lambda p, k, own: p.brand != k % 23,
    },
}
CONDITIONS["lines"] = CONDITIONS["sales"]
SCHEMA = (
    "CREATE TABLE who_sees (name TEXT, store INT)",
    *(f"INSERT INTO who_sees SELECT '{tenant}', i FROM range(40) r(i)" for tenant in TENANTS),
    *(f"CREATE POLICY everything ON {table} TO {', '.join(GUESTS)} USING (true)" for table in CONDITIONS),
    *(f"CREATE POLICY own ON {table} TO {', '.join(TENANTS)} USING (false)" for table in CONDITIONS),
)


def guard(table, is_on):
    """A table's condition must have been set before."""
    return f"ALTER TABLE {table} {'ENABLE' if is_on else 'DISABLE'} ROW LEVEL SECURITY", {("guarded", table): is_on}


def set_condition(table, condition, k):
    return f"ALTER POLICY own ON {table} USING ({condition.format(k=k)})", {("condition", table): (condition, k)}


def assign_stores(tenant, first):
    sql = f"UPDATE who_sees SET store = {first} + store % 40 WHERE name = '{tenant}'"
    return sql, {("sees", tenant): (first, first + 39)}


CHANGES = {change.__name__: change for change in (guard, set_condition, assign_stores)}


def applied(rules, steps):
    for name, *arguments in steps:
        if name in CHANGES:
            rules = rules | CHANGES[name](*arguments)[1]
    return rules


def shown(tables, rules, tenant, names):
    """The tables, of which those in `names` have only the rows that a tenant may see."""
    for name in names:
        if rules.get(("guarded", name)):
            condition, k = rules["condition", name]
            passing = CONDITIONS[name][condition](tables[name], k, rules["sees", tenant])
            tables = tables | {name: tables[name].where(passing)}
    return tables
