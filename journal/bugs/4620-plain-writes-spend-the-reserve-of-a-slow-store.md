# 4620. Plain writes spend the reserve if a full store is slow to refuse

- **Found by** the tester of the last fixes, a model, who checked the change of tests for [4590](4590-filling-a-store-spent-the-reserve-in-two-tests.md).
- **Shown** with blocks of 32 KB, eight writers, and a proxy that held each of the reserve's trials for 2 s. In two runs, 48 and 34 plain writes were
  accepted, and took 11 and 6 of the 16 small objects. The first `GRANT` got `53100`, and `DROP` worked. Without the delay they took one, and it passed.
- **Cause,** from reading: the store counts as full only after eight refused trials. Meanwhile each stuck slot releases more objects.
- **Open,** and no fix was tried: it was found too late to test one. Nobody has checked whether more writers can take all 16, or whether 0.3.0 has it.
- **Test:** `test_plain_writes_leave_the_reserve_of_a_store_that_is_slow_to_refuse`, which is expected to fail, though not strictly.
- **Fixed in 0.5.0,** by [the store's own word and expiry without the log](../the-stores-own-word.md). Its test passes.
