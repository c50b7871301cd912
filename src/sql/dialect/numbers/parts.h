#pragma once

#include "sql/dialect/rules.h"

// The parts of the subject of numbers. Each is in the file of its name.
namespace varve::sql::dialect {

// A cast to numeric without a precision, as a function.
constexpr const char* kAsNumeric = "as_numeric";
// It goes around such a cast of a parameter.
constexpr const char* kExactParameter = "pg_exact_parameter";

void AddArithmetic(Rules& rules);
void AddBitLengths(Rules& rules);
void AddInnerPlaces(Rules& rules);
void AddIntegerResults(Rules& rules);
void AddLostPlaces(Rules& rules);
void AddArrayPlaces(Rules& rules);
void AddMathFunctions(Rules& rules);
void AddNumberAggregates(Rules& rules);
void AddNumberCasts(Rules& rules);
void AddNumberTemplates(Rules& rules);
void AddPlacedNumbers(Rules& rules);
void AddStatistics(Rules& rules);
void AddSymmetricSums(Rules& rules);
void AddTimeFields(Rules& rules);

}  // namespace varve::sql::dialect
