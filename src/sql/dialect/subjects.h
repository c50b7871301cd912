#pragma once

#include <array>

namespace varve::sql::dialect {

struct Rules;

// Each is in the file of its name.
void AddArrayFunctions(Rules& rules);
void AddArrays(Rules& rules);
void AddByteFunctions(Rules& rules);
void AddFormat(Rules& rules);
void AddJson(Rules& rules);
void AddNulls(Rules& rules);
void AddNumbers(Rules& rules);
void AddPatterns(Rules& rules);
void AddRegexFunctions(Rules& rules);
void AddSets(Rules& rules);
void AddTextCasts(Rules& rules);
void AddTextFunctions(Rules& rules);
void AddTimes(Rules& rules);
void AddTypeNames(Rules& rules);

// clang-format off
inline constexpr std::array kSubjects = {
    AddArrayFunctions,
    AddArrays,
    AddByteFunctions,
    AddFormat,
    AddJson,
    AddNulls,
    AddNumbers,
    AddPatterns,
    AddRegexFunctions,
    AddSets,
    AddTextCasts,
    AddTextFunctions,
    AddTimes,
    AddTypeNames,
};
// clang-format on

}  // namespace varve::sql::dialect
