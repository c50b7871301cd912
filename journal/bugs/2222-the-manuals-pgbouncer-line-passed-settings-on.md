# 2222. The manual's line for pgbouncer passed settings to other clients

- **Found by** the tester of clients, a model.
- **Shown:** with `track_extra_parameters` as the manual had it, a client read another's tenant under a policy, and in
  another's dialect.
- **Cause:** the line, marked as untested, lacked `dialect`, and pgbouncer cannot track a setting that the server does
  not report.
- **Withdrawn, not fixed:** the manual no longer offers it, and says why. The tested set-up resets the connection after each transaction.
- **Rejected:** reporting settings with a dot, which PostgreSQL does not either. A new connection has no value to
  report, so a client that set none would still get the last one's.
- **No fix exists in a server that answers as PostgreSQL does.** A relay behind pgbouncer 1.18 recorded a `SET` and a query from one client, and then from
  two. The server got the same bytes on the same connection, so whatever forgets the setting for the second client also
  forgets it for the first, and for any session that is not pooled.
- **Checked by** the fixer of files, a model. pgbouncer does set each client's reported `TimeZone` again, so a server could hide
  a session's settings in that value. Drivers parse it, and every session would get it, pooled or not, so that was not built.
  `application_name` would not do: a client that has none gets the last one's.
- **Checked again by** the fixer of policies, a model: no mark in a reported value closes the leak. For a client that names its own
  `DateStyle` and `TimeZone` at login, pgbouncer sent only `SET DateStyle='ISO'` and `SET TimeZone='Europe/Berlin'`. A session that
  is not pooled may send just those, and must keep its tenant. The other two values that pgbouncer tracks have no room for a mark.
- **Test:** `test_settings_do_not_pass_to_the_next_client` in tests/clients/test_pgbouncer.py covers that set-up.
  `test_a_tenant_passes_to_the_next_client_unless_pgbouncer_resets` shows both set-ups.
- **Status:** it is pgbouncer's behaviour, in front of PostgreSQL too, so docs/clients.md has it and the known issues do not.
