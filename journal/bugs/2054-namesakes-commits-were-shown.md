# 2054. A new user saw a dropped namesake's commits

- **Found by** the tester of grants and policies, a model.
- **Shown:** in `sys.history`, with request IDs and counts, also on a table whose policies hide others' commits.
- **Cause:** commits were matched by name.
- **Fix:** only those after her creation are hers.
- **Test:** `test_a_namesakes_commits_are_not_her_own` in tests/integration/access/test_user_identity.py.
- **Left:** signals go by name too, but a dropped user's connection can run nothing.
