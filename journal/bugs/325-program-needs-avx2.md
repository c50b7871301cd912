# 325. The program ended at once on a processor without AVX2

- **Found by** the tester of the core, a model.
- **Shown:** `varve --version` died of SIGILL under an emulator of such processors, as generic virtual machines have
  them. The manual asks only for x86-64, and 3b23f25 ran.
- **Cause:** DuckDB and six of Varve's files were compiled for AVX2 and BMI2.
- **Fix:** nothing is. The few loops that count or move bits ask the processor first, as the kernels do. A coordinator
  and two workers under `qemu-x86_64 -cpu qemu64` gave the same answers to four queries, but for the last digits of
  float sums.
- **Rejected:** stating the need and checking it at the start, which is a weaker promise.
- **Cost:** see [what the fixes cost](../cost-of-the-fixes.md).
- **Test:** tests/integration/cluster/test_old_processors.py, which looks through the program's instructions.
