#pragma once

#include <array>

namespace varve::sql::dialect {

struct Rules;

// Each is in the file of its name.
void AddAggregates(Rules& rules);
void AddArrayFunctions(Rules& rules);
void AddArrays(Rules& rules);
void AddByteFunctions(Rules& rules);
void AddCollations(Rules& rules);
void AddFormat(Rules& rules);
void AddJson(Rules& rules);
void AddNames(Rules& rules);
void AddNulls(Rules& rules);
void AddNumbers(Rules& rules);
void AddPatterns(Rules& rules);
void AddRegexFunctions(Rules& rules);
void AddSets(Rules& rules);
void AddTextCasts(Rules& rules);
void AddTextFunctions(Rules& rules);
void AddTimes(Rules& rules);
void AddTypeNames(Rules& rules);
void AddTypedText(Rules& rules);

// clang-format off
inline constexpr std::array kSubjects = {
    AddAggregates,
    AddArrayFunctions,
    AddArrays,
    AddByteFunctions,
    AddCollations,
    AddFormat,
    AddJson,
    AddNames,
    AddNulls,
    AddNumbers,
    AddPatterns,
    AddRegexFunctions,
    AddSets,
    AddTextCasts,
    AddTextFunctions,
    AddTimes,
    AddTypeNames,
    AddTypedText,
};
// clang-format on

}  // namespace varve::sql::dialect
