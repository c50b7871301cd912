"""Each change of grants twice: as SQL, and as what it must do to a set of (grantee, table or role, column)."""

GUESTS = ("ada", "bob")
ROLE = "analysts"
WHOLE = "*"


def grant(grantee, table, columns):
    listed = f"({', '.join(columns)})" if columns else ""
    given = {(grantee, table, column) for column in columns or [WHOLE]}
    return f"GRANT SELECT {listed} ON {table} TO {grantee}", lambda held: held | given


def revoke(grantee, table):
    return f"REVOKE ALL ON {table} FROM {grantee}", lambda held: {g for g in held if g[:2] != (grantee, table)}


def give_role(user):
    return f"GRANT {ROLE} TO {user}", lambda held: held | {(user, ROLE, WHOLE)}


def take_role(user):
    return f"REVOKE {ROLE} FROM {user}", lambda held: held - {(user, ROLE, WHOLE)}


CHANGES = {change.__name__: change for change in (grant, revoke, give_role, take_role)}


def applied(held, steps):
    for name, *arguments in steps:
        if name in CHANGES:
            held = CHANGES[name](*arguments)[1](held)
    return held


def visible(columns, held, user):
    """The part of `columns`, which are by table, that a guest may read. None is the administrator."""
    if user is None:
        return columns
    grantees = (user, ROLE) if (user, ROLE, WHOLE) in held else (user,)
    own = {(table, column) for grantee, table, column in held if grantee in grantees}
    seen = {table: [c for c in names if {(table, c), (table, WHOLE)} & own] for table, names in columns.items()}
    return {table: names for table, names in seen.items() if names}
