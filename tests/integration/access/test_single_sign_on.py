"""A token of an OpenID Connect issuer serves as the password, and its groups give roles."""

import contextlib
import hmac
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import psycopg
import pytest

from tests.conftest import new_cluster, reported
from tests.support.cluster import wait_until
from tests.support.issuer import AUDIENCE, Issuer, Key, encoded, openssl
from tests.support.sessions import answer, sqlstate

SETUP = """
CREATE TABLE sales AS SELECT 1 AS n; CREATE TABLE pay AS SELECT 2 AS n;
CREATE ROLE analysts SSO GROUP 'bi'; CREATE ROLE payroll SSO GROUP 'HR team'; CREATE ROLE unmapped;
GRANT SELECT ON sales TO analysts; GRANT SELECT ON pay TO payroll;
CREATE USER feed PASSWORD 'p';
"""


@pytest.fixture(scope="module")
def issuer(tmp_path_factory):
    with contextlib.closing(Issuer(tmp_path_factory.mktemp("issuer"))) as started:
        yield started


@pytest.fixture(scope="module")
def cluster(issuer):
    with reported(new_cluster(workers=1, oidc_issuer=issuer.url, oidc_audience=AUDIENCE)) as shared:
        shared.up().sql(SETUP)
        yield shared


def log_in(cluster, user, password, sslmode="require"):
    return cluster.connect(user=user, password=password, sslmode=sslmode)


def refusal(cluster, user, password, **options):
    """It is empty if the login succeeds."""
    try:
        log_in(cluster, user, password, **options).close()
    except psycopg.OperationalError as error:
        return str(error)
    return ""


def roles_of(cluster, user):
    members = "pg_auth_members m JOIN pg_roles r ON r.oid = m.roleid JOIN pg_roles u ON u.oid = m.member"
    return {role for (role,) in cluster.sql(f"SELECT r.rolname FROM {members} WHERE u.rolname = '{user}'")}


def test_the_first_token_makes_the_user_and_each_sets_her_roles(cluster, issuer):
    ada = "Ada@example.com"
    with log_in(cluster, ada, issuer.token(ada, groups=["bi", "unmapped"], aud=["other", AUDIENCE])) as first:
        assert answer(first, "SELECT current_user, n FROM sales") == [(ada, 1)]
        assert sqlstate(first, "FROM pay") == "42501"
        assert roles_of(cluster, ada) == {"analysts"}
        cluster.sql(f'GRANT unmapped TO "{ada}"')

        with log_in(cluster, ada, issuer.token(ada, groups="HR team")) as second:
            assert answer(second, "FROM pay") == [(2,)]
        assert sqlstate(first, "FROM sales") == "42501"
        commits = cluster.sql("SELECT max(version) FROM sys.history")
        assert not refusal(cluster, ada, issuer.token(ada, groups=["HR team"]))
        assert cluster.sql("SELECT max(version) FROM sys.history") == commits

        assert "none of its groups" in refusal(cluster, ada, issuer.token(ada, groups=None))
        assert sqlstate(first, "FROM pay") == "42501"
        assert roles_of(cluster, ada) == {"unmapped"}


def test_bad_tokens_are_refused_and_make_no_user(cluster, issuer, tmp_path):
    now, other = int(time.time()), Key(tmp_path, "other")
    public = openssl("rsa", "-in", issuer.keys[0].file, "-pubout")
    header, _, signature = issuer.token("someone else").split(".")
    bad = [
        ("has expired", issuer.token("bob", exp=now - 600)),
        ("not valid yet", issuer.token("bob", nbf=now + 3000)),
        ("never expires", issuer.token("bob", exp=None)),
        ("algorithm", issuer.token("bob", header={"alg": "none"}, sign=lambda _: b"")),
        (
            "algorithm",
            issuer.token("bob", header={"alg": "HS256"}, sign=lambda data: hmac.digest(public, data, "sha256")),
        ),
        ("is refused", issuer.token("bob", sign=lambda _: b"")),
        ("is refused", issuer.token("bob", sign=other.sign)),
        ("is refused", f"{header}.{issuer.token('bob').split('.')[1]}.{signature}"),
        ("issuer's keys", issuer.token("bob", key=other, header={"jwk": other.public})),
        ("another issuer", issuer.token("bob", iss=issuer.url + "/other")),
        ("another audience", issuer.token("bob", aud="calendar")),
        ("is refused", issuer.token("bob", aud=None)),
        ("extension", issuer.token("bob", header={"crit": ["x"]})),
        ("claim sub", issuer.token("bob", sub=None)),
        ("claim email", issuer.token("bob", email=None)),
        ("not verified", issuer.token("bob", email_verified=False)),
        ('for the user "eve"', issuer.token("eve")),
        ("none of its groups", issuer.token("bob", groups=["analysts", "BI", ""])),
        ("well-formed", issuer.token("bob", groups={"a": "bi"})),
        ("well-formed", issuer.token("bob", exp="never")),
        ("well-formed", f"{header}.{encoded(b'{"a":' + b'[' * 3000 + b']' * 3000 + b'}')}.{signature}"),
        ("well-formed", "a mistyped password"),
    ]
    for cause, token in bad:
        assert cause in refusal(cluster, "bob", token), token
    assert cluster.sql("SELECT count(*) FROM sys.users WHERE user_name IN ('bob', 'eve')") == [(0,)]
    logs = "".join(log.read_text() for log in cluster.dir.glob("coordinator*/*.log"))
    assert "never expires" in logs
    assert not any(token in logs for _, token in bad)


def test_a_token_is_never_asked_for_without_tls(cluster, issuer):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect(user="cy", password=issuer.token("cy"), sslmode="disable", require_auth="scram-sha-256")
    assert not refusal(cluster, "cy", issuer.token("cy"))
    assert refusal(cluster, "cy", issuer.token("cy"), sslmode="disable")
    assert not refusal(cluster, "feed", "p")


def test_a_token_opens_only_its_own_user(cluster, issuer):
    cluster.sql("CREATE ROLE passwordless LOGIN")
    for name in ("varve", "public", "feed", "analysts", "passwordless"):
        assert refusal(cluster, name, issuer.token(name)), name
    with log_in(cluster, "di", issuer.token("di")) as di:
        for change in ("PASSWORD 'mine'", "SSO", "SSO GROUP 'x'", "VALID UNTIL 'infinity'"):
            assert sqlstate(di, f"ALTER USER di {change}") == "42501"
    assert "may not log in" in refusal(cluster, "di", issuer.token("di", sub="a namesake"))
    cluster.sql("ALTER USER di SSO")
    assert not refusal(cluster, "di", issuer.token("di", sub="a namesake"))
    for barred, open_again in [("NOLOGIN", "LOGIN"), ("VALID UNTIL '2020-01-01'", "VALID UNTIL 'infinity'")]:
        cluster.sql(f"ALTER USER di {barred}")
        assert refusal(cluster, "di", issuer.token("di", sub="a namesake"))
        cluster.sql(f"ALTER USER di {open_again}")
        assert not refusal(cluster, "di", issuer.token("di", sub="a namesake"))


def test_an_administrator_moves_a_user_between_a_password_and_tokens(cluster, issuer):
    cluster.sql("CREATE USER ed PASSWORD 'p'; ALTER USER ed SSO; CREATE USER flo SSO")
    assert refusal(cluster, "ed", "p")
    assert not refusal(cluster, "ed", issuer.token("ed")) + refusal(cluster, "flo", issuer.token("flo"))
    cluster.sql("ALTER USER ed PASSWORD 'q'")
    assert refusal(cluster, "ed", issuer.token("ed"))
    assert not refusal(cluster, "ed", "q")


@pytest.mark.parametrize("group", ["NULL", "'another'"])
def test_a_role_whose_group_changes_loses_those_who_signed_on(cluster, issuer, group):
    cluster.sql("DROP ROLE IF EXISTS temps; CREATE ROLE temps SSO GROUP 'temps'; GRANT temps TO feed")
    assert not refusal(cluster, "gil", issuer.token("gil", groups=["temps"]))
    cluster.sql(f"ALTER ROLE temps SSO GROUP {group}")
    assert (roles_of(cluster, "gil"), roles_of(cluster, "feed")) == (set(), {"temps"})


def test_first_logins_may_race(cluster, issuer):
    names = [f"racer{number % 8}" for number in range(24)]
    tokens = {name: issuer.token(name) for name in set(names)}
    with ThreadPoolExecutor(len(names)) as pool:
        assert set(pool.map(lambda name: refusal(cluster, name, tokens[name]), names)) == {""}
    assert all(roles_of(cluster, name) == {"analysts"} for name in tokens)


def test_keys_rotate_and_outlast_the_issuers_absence(cluster, issuer, tmp_path):
    old, new = issuer.keys[0], Key(tmp_path, "second", "ES256")
    assert not refusal(cluster, "hal", issuer.token("hal"))
    issuer.is_away, issuer.keys = True, [new]
    wait_until(lambda: "cannot be fetched" in refusal(cluster, "hal", issuer.token("hal")), "a failed fetch")
    assert not refusal(cluster, "hal", issuer.token("hal", key=old))
    issuer.is_away = False
    wait_until(lambda: not refusal(cluster, "hal", issuer.token("hal")), "the new key")
    assert "issuer's keys" in refusal(cluster, "hal", issuer.token("hal", key=old))
    issuer.keys = [old]
    wait_until(lambda: not refusal(cluster, "hal", issuer.token("hal")), "the first key")


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        ({"oidc_issuer": "http://issuer.invalid", "oidc_audience": AUDIENCE}, "https://"),
        ({"oidc_issuer": "http://127.0.0.1:9"}, "--oidc-audience"),
    ],
)
def test_unsafe_flags_are_refused(hosts, flags, cause):
    assert cause in hosts.refusal("coordinator", "c", **hosts.coordinator_flags(), **flags)


def test_valid_until_ends_a_users_logins(cluster):
    cluster.sql("SET TimeZone = 'Asia/Tokyo'; CREATE USER ivy PASSWORD 'p' VALID UNTIL '2999-01-01 09:00'")
    shown = "SELECT rolvaliduntil FROM pg_roles WHERE rolname = 'ivy'"
    assert cluster.sql(shown) == [(datetime(2999, 1, 1, tzinfo=UTC),)]
    with log_in(cluster, "ivy", "p") as ivy:
        assert sqlstate(ivy, "ALTER USER ivy PASSWORD 'q' VALID UNTIL 'infinity'") == "42501"
        for past in ("2020-01-01", "epoch", "-infinity"):
            cluster.sql(f"ALTER USER ivy VALID UNTIL '{past}'")
            ivy.execute("ALTER USER ivy PASSWORD 'p'")
            assert "has expired" in refusal(cluster, "ivy", "p")
        assert "has expired" not in refusal(cluster, "ivy", "wrong")
    with cluster.connect() as admin:
        assert sqlstate(admin, "ALTER USER ivy VALID UNTIL 'soon'").startswith("22")
    cluster.sql("ALTER USER ivy VALID UNTIL 'infinity'")
    assert (refusal(cluster, "ivy", "p"), cluster.sql(shown)) == ("", [(None,)])
