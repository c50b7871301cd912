#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/cancel.h"
#include "load/csv/csv_rows.h"

namespace varve::load {

// False if the table cannot take the text in that place of a row.
using FieldFits = std::function<bool(size_t position, std::string_view text)>;

// Where nothing is quoted, two ditto marks or signs for inches pass for the quotes of a value that holds the rows
// between them. Throws 22P04 if the file can be read either way, and nothing in it shows that its writer quotes.
void RefuseStrayQuotes(const std::filesystem::path& file, TextPosition start, const CsvShape& shape,
                       const FieldFits& fits, const Cancellation& cancel);

}  // namespace varve::load
