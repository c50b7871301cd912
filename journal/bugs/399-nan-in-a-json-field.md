# 399. NaN in a struct's JSON field arrived as invalid JSON

- **Found by** the developer of files, as a lead, and confirmed by the developer of answers. Both are models. It is the
  rest of bug 348.
- **Shown:** node's `pg` failed on `{'j': to_json('nan'::DOUBLE)}`, but not if the struct also had a float.
- **Cause:** the encoder looked for such words only in types with a float.
- **Fix:** it also looks in nested types with a `JSON`, and for `nan` and `inf` too (src/pgtypes/row_encoder.cpp). A
  `JSON` that is a whole column, or an array's element, is the user's own text, and arrives as it is spelled.
- **Test:** `nestedFloats` in tests/clients/node_checks.js.
