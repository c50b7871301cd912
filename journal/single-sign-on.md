# Single sign-on

**Problem.** Logins were passwords only. PostgreSQL 18 has an OAuth mechanism, but few drivers speak it, while every client can
send a password. So the token is the password, which the protocol then has to carry as it is, and only over TLS.

## Where the groups' roles live

| Option | What follows |
|---|---|
| In the session | A login writes nothing. But replicas check each commit's rights from the catalog, rights on the past need the version since which a role has counted, and kept results go by the user. All three would need a second source of roles |
| In the catalog, changed at the login | Chosen. Every check stays where it was. A login commits only if the groups differ from the last one's |

That commit rests on the rights that it saw, so it cannot cross a change of the mapping. First logins therefore make each other
try again, which a test with 24 at once covers. The price is that a token which is old but still valid brings its groups back.

## What fails closed

- A group gives a role only by `SSO GROUP`. Matching by name would let whoever can make a group at the issuer take a role.
- A token never opens a user who has a password, and a user who signs on cannot give herself one.
- A user is tied to her first subject, since addresses are given out again.
- A role whose group changes loses the members who sign on. No later token would have taken it from them.
- jwt-cpp checks `exp` only if a token has one, so Varve requires it. The algorithms are a list of those with public keys.

The first version went through the claim of groups with a loop, which also took the values of an object for groups. The test of
bad tokens found that.

## SCRAM or a token

The server must choose before it has seen either, and clients take only one request. Asking everyone for plain text would have
ended SCRAM and its channel binding for programs. So it goes by whether the name has a password, which a stranger can observe.
