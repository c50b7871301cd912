# 232. `ADD COLUMN` past the limit had the wrong code

- **Found by** a tester, a model, as a lead.
- **Shown:** `54000`, where the manual says `54011`.
- **Cause:** The catalog's own check used the general code.
- **Fix:** It uses `54011`.
- **Test:** `added columns` in tests/integration/limits/test_limits.py.
