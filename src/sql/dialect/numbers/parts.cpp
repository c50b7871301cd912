#include "sql/dialect/numbers/parts.h"

#include "sql/dialect/numbers/faint_numbers.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/unheld_numerics.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {

void AddNumbers(Rules& rules) {
  AddArithmetic(rules);
  AddBitLengths(rules);
  AddInnerPlaces(rules);
  AddIntegerResults(rules);
  AddLostPlaces(rules);
  AddArrayPlaces(rules);
  AddMathFunctions(rules);
  AddNumberAggregates(rules);
  AddNumberCasts(rules);
  AddUnheldNumerics(rules);
  AddFaintNumbers(rules);
  AddNumberTemplates(rules);
  AddNumericCalls(rules);
  AddPlacedNumbers(rules);
  AddStatistics(rules);
  AddSymmetricSums(rules);
  AddTimeFields(rules);
}

}  // namespace varve::sql::dialect
