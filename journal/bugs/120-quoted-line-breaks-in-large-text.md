# 120. Large text with quoted line breaks was changed, or refused

- **Found by** the tester of other systems' reports, a model.
- **Shown:** a value that starts with a line break near the 8 MB mark was stored as `hello there"`, and valid files of
  addresses got `0A000`.
- **Cause:** DuckDB's parallel reader guesses where a row starts in each piece, and forgives a guess that is two bytes
  off.
- **Fix:** DuckDB's CSV reader and sniffer are no longer used. `csv_grammar.cpp` alone says where records and fields
  end. One thread at a time cuts a piece of 1 MB at a true end, by going from quote to quote, and the pieces are split
  side by side (`csv_scan.cpp`). After an error, one thread reads from the start to name the first bad line. Irregular
  files no longer need a tidied copy.
- **What failed:** to load 1,200 different headers, which a chain of `UNION ALL` is too deep for, I first joined the
  scans in halves. That silently loaded 601 rows of 1,200: DuckDB numbers the batches of a union on the right of another
  in the wrong order, and its streamed result drops them. Each layout now has a query of its own.
- **Test:** `test_a_large_file_whose_values_start_with_a_line_break`, `test_awkward_texts_cross_the_ends_of_pieces` and
  `test_each_byte_of_a_row_meets_the_end_of_a_piece` in tests/integration/loads/test_load_exactly.py.
