# 395. A fixed-size array in a map's key changed in an export

- **Found by** a developer of loads, a model, from a lead.
- **Shown:** after `COPY` out and in, the key `[' a', 'null']` of type `TEXT[2]` had lost its space and held a NULL. A key
  with a comma in an element was refused.
- **Cause:** a key is written as DuckDB's text, which quotes the elements of a list but not those of such an array.
- **Fix:** `COPY` writes those arrays as lists (src/pgtypes/row_encoder.cpp).
- **Left:** a query's result and a cast to text keep DuckDB's spelling.
- **Test:** `test_fixed_size_arrays_in_a_map_s_keys_come_back` in tests/integration/sessions/test_nested_text.py.
