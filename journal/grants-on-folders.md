# Grants on the store's folders

## The problem

Everyone may make a temporary table, and whoever could write a table could load it from any folder of `--copy-from`. A new
user without a grant read all of a feed's files that way, while the loaded table gave her `42501`. A `REJECTS_TABLE` leaked in
a like way: a grant on its schema opened lines that the loaded table's policy hid.

## The choice

`GRANT READ FILES | WRITE FILES ON LOCATION` is a new scope of the stored grants, with two bits and no level. So roles,
`sys.grants`, `DROP USER` and backups needed no new code. One privilege for all folders would have been less, but two feeds of
different secrecy are the usual case.

- **Where it is checked.** `CopyLocations` already had the two gates through which every listing, every file of an Iceberg table
  and every export passes. A statement gets a copy of it that carries its user's folders. Checking only the statement's URL
  was rejected, since an Iceberg manifest may name files anywhere.
- **When.** The rights come from a pin of their own, at the statement's start. The transaction's snapshot would have let an
  open transaction go on reading files after a `REVOKE`. The built-in administrator needs no such pin.
- **Prefixes.** A location is stored with a slash at its end, and a pattern counts by its part before the first wildcard.
  A grant on a single object was left out: the pattern `s3://b/in*` would have matched a grant on `s3://b/in` exactly.

A new `REJECTS_TABLE` gets row security without a policy. The other way, a flag that shuts out grants on the schema, would have
added a case to every rule about the past. The price is that another reader sees an empty table and gets no error, and
that the schema's `ADMIN`s still see the rows.
