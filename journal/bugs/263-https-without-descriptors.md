# 263. Without a descriptor, an HTTPS store was not trusted

- **Found by** the tester of the nodes' fixes, a model. It is the rest of bug 243.
- **Shown:** `58030` at once, where a plain store's request is tried again.
- **Cause:** each connection opened the file of certificates, and any failure counted as a bad file.
- **Fix:** that of bug 262. A lack of descriptors or memory at the first reading counts as a failure to connect.
- **Test:** `test_a_lack_of_descriptors_passes` in tests/integration/store/test_https_store.py.
