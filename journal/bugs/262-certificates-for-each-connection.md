# 262. Each connection to an HTTPS store parsed the host's certificates

- **Found by** the tester of the nodes' fixes, a model.
- **Shown:** 16 small loads took a coordinator of 256 MB to 600 MB, and its writes then stalled.
- **Cause:** libcurl keeps them, about 1 MB, for each multi handle, and every request has one of its own.
- **Fix:** the process reads them once, and again after a certificate has been refused.
- **Cost:** a certificate that is taken off the list stays trusted until then, or until the node starts again.
- **Test:** `test_connections_share_the_certificates` in tests/integration/store/test_https_store.py.
