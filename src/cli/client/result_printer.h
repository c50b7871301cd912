#pragma once

#include <libpq-fe.h>

namespace varve::cli {

// Prints a batch of rows to standard output, after the columns' names if it is the `first` of its result.

// Aligned, for people.
void PrintTable(const PGresult& rows, bool first);
// One line a row, for programs: tabs between cells, with tabs, line ends and backslashes escaped, and NULL as \N.
void PrintTabSeparated(const PGresult& rows, bool first);

}  // namespace varve::cli
