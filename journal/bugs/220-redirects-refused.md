# 220. Redirects 301 and 308, and chains of redirects, were refused

- **Found by** the developer of the store, a model, from a tester's lead.
- **Shown:** Statements got `58030`, though the manual said that redirects work.
- **Cause:** The client followed one 307.
- **Fix:** It follows up to five of 301, 307 and 308, with the same method and body, and never from HTTPS to HTTP.
- **Test:** `test_a_chain_of_redirects_is_followed` in tests/integration/store/test_one_store.py.
