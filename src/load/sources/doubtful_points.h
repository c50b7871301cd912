#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "load/sources/source_file.h"

namespace varve::load {

// A field of a CSV file that goes into a numeric column.
struct NumberField {
  size_t position = 0;
  bool is_whole = false;
};

// 2.000 may be two, or two thousand. Throws 22P02 if the file has such a number, something suggests thousands, and no
// other number in it shows that its points mark fractions.
void RefuseDoubtfulPoints(LoadSession& session, const SourceFile& file, std::span<const NumberField> fields);

}  // namespace varve::load
