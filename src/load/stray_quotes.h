#pragma once

#include <filesystem>

#include "base/cancel.h"
#include "load/csv_rows.h"

namespace varve::load {

// Where nothing is quoted, two ditto marks or signs for inches pass for the quotes of a value that holds the rows
// between them. Throws 22P04 if the file can be read either way, and nothing in it shows that its writer quotes.
void RefuseStrayQuotes(const std::filesystem::path& file, TextPosition start, const CsvShape& shape,
                       const Cancellation& cancel);

}  // namespace varve::load
