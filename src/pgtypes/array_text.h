#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

// The quoting of PostgreSQL's one-dimensional arrays as text, such as {1,NULL,"a b"}.
namespace varve::pgtypes {

// Quotes the element that fills `out` from `start` on, if it would otherwise be misread.
void QuoteArrayElement(std::string& out, size_t start);

// Throws 22P02, or 0A000 for more than one dimension. With `has_inner_arrays`, it gives those as they are written.
std::vector<std::optional<std::string>> SplitArray(std::string_view text, bool has_inner_arrays = false);

}  // namespace varve::pgtypes
