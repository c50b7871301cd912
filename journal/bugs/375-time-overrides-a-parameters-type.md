# 375. `ts - $1` overrode the type that the parameter already had

- **Found by** the tester of the clients' fixes, a model. It came from the fix of bug 322.
- **Shown:** `$1::interval IS NULL OR ts > now() - $1` got `42804`, and after `$1::date` a value's time was silently
  used.
- **Cause:** the operand took the other's kind, whatever an earlier use had said.
- **Fix:** a parameter that already is a time or an interval keeps that type.
- **Test:** `test_a_parameter_keeps_its_earlier_type_beside_a_time` in tests/integration/sessions/test_sent_values.py.
