# 306. In JDBC's simple mode, a repeated batch doubles its rows

- **Found by** the tester of repeats, a model.
- **Shown:** with `preferQueryMode=simple` and autocommit on, a batch of 400 and its repeat left 799 rows.
- **Cause:** each statement is a message and a transaction of its own, and an ID covers one transaction.
- **No fix exists:** the bytes are those of a client that repeats one write, and then sends 399 new ones, which must be
  committed. The script asks for more than the manual promises, as its finder says too. docs/clients.md now names the
  case.

Another tester, a model, read this and agrees. Both were wrong: see bug 2030.
