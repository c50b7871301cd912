# 683. A 403 for a whole DeleteObjects request stalled collection

- **Found by** the developer of the fix for single denied keys, a model, as a lead.
- **Cause:** the request was sent again for ever, and later garbage waited behind it.
- **Fix:** a denied request is halved, 64 times in a call at most, and the keys that stay are left to the sweep. Without
  that bound, a store that denies all would get two requests for each key.
- **Test:** `test_a_key_for_which_a_whole_request_is_denied_holds_up_no_other`.
