#pragma once

#include <array>

namespace varve::sql::dialect {

struct Rules;

// Each is in the file of its name.
void AddArrays(Rules& rules);
void AddFormat(Rules& rules);
void AddNulls(Rules& rules);
void AddNumbers(Rules& rules);
void AddPatterns(Rules& rules);
void AddRegexFunctions(Rules& rules);
void AddSets(Rules& rules);
void AddTextCasts(Rules& rules);

// clang-format off
inline constexpr std::array kSubjects = {
    AddArrays,
    AddFormat,
    AddNulls,
    AddNumbers,
    AddPatterns,
    AddRegexFunctions,
    AddSets,
    AddTextCasts,
};
// clang-format on

}  // namespace varve::sql::dialect
