# 352. A repeat got `22023` if only one try had asked for its parameters' types

- **Found by** the tester of connectors, a model.
- **Shown:** JDBC describes a statement from its fifth use on a connection, so a repeat on a new one differed for good.
- **Cause:** an open parameter that was described as `numeric` takes that type, and the request's digest had it.
- **Fix:** the digest has a text parameter's type as the client sent it. The releases' digests have no types.
- **Test:** `test_a_repeat_need_not_ask_for_its_parameters_types_as_the_first_try_did` in
  tests/integration/sessions/test_request_ids.py.
