#pragma once

#include <duckdb.hpp>

#include <cstddef>
#include <span>
#include <string>

#include "pgtypes/rewritable_rows.h"

namespace varve::pgtypes {

// Appends rows of `chunk`, from row `offset` on, to `out` as DataRow messages in the types that OidOf names: at most
// `limit` rows and about a megabyte, but at least one row if any is left. Returns their number. `formats` has one entry
// per column, and `context` gives the time zone. If there is a `rewriter`, it makes the messages.
// `copied_elements` is empty, or has for each column the type that arrays of text name in a binary COPY.
size_t EncodeRows(duckdb::ClientContext& context, duckdb::DataChunk& chunk, size_t offset, size_t limit,
                  std::span<const Format> formats, const Rewriter& rewriter, std::string& out,
                  std::span<const TypeOid> copied_elements = {});

// A flat vector with the text that a client would be sent for each value.
duckdb::Vector EncodeAsTexts(duckdb::ClientContext& context, const duckdb::Vector& values, size_t count);

}  // namespace varve::pgtypes
