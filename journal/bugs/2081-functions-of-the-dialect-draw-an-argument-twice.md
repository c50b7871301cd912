# 2081. Functions of the dialect drew a random argument twice

- **Found by** the design review, a model.
- **Shown:** with an argument that is randomly one of two values, 13 calls gave results that neither gives. `width_bucket` gave -2.
- **Cause:** macros name a parameter several times or in a lambda, and resolvers copy an argument.
- **Fix:** `repeated_operands.cpp` hands such an operand to a lambda, so it is computed once. Nobody lists the dialect's
  functions: a macro's uses are counted in its body, and a resolver is tried on references first. `BETWEEN SYMMETRIC` became a macro.
- **Not built:** refusing. `width_bucket(random(), ...)` is how people make test data.
- **Cost:** only calls with a random or very large operand change, and those leave the kernels.
- **Test:** tests/dialect/test_repeated_operands.py.
