# 328. `--decimal-comma` made numbers of IP addresses

- **Found by** a developer of clients, a model.
- **Shown:** a new table's column with `192.168.100.200` became a `BIGINT`. So did telephone numbers such as `612 345 678`.
- **Cause:** the search for possible codes saw only the digits, after the marks of thousands were gone.
- **Fix:** a column stays text, with a notice, if every value is an IPv4 address or has three or more full groups.
- **Wrong at first:** `1.000.000.000` passed for an address, though a part of one has no zero in front.
- **Cost:** so does a column of whole amounts that all lie between 100 and 999 million. Create the table first.
- **Test:** `test_codes_in_groups_stay_text_beside_decimal_commas` in tests/integration/loads/test_load_exactly.py.
