# Overload refused no query of a new shape

- **Found by** the tester of limits, a model.
- **Shown:** all ad hoc reports were answered while 90% of the same user's tiles were refused.
- **Cause:** the waiting room refuses only shapes that it knows, and keeps the warehouse's queue too short to refuse the others.
- **Fix:** while a line stands, a lone request of an unknown shape is parsed. If it is a query of tables, it joins its user's
  longest lane. In a short lane of its own it would never be refused.
- **Wrong at first:** only new shapes joined that lane. The script's control then failed on a busy host, presumably since its one
  shape of report was not light and so had the short lane. Now every query that is not known to be cheap joins.
- **Not covered:** queries inside transactions still pass the line.
- **Test:** `ADearQueryIsRefusedLikeItsUsersOthers` and `OnlyALoneQueryOfTablesMayJoinALineOnceItIsParsed`.
