#include "sql/engine/summary_types.h"

#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "sql/aggregates/set_functions.h"
#include "sql/summary/cell_aggregate.h"
#include "sql/summary/expression_text.h"

namespace varve::sql {

catalog::pb::DerivedDefinition WithWidenedMeasures(const catalog::pb::DerivedDefinition& summary,
                                                   const catalog::TableDefinition& table) {
  pb::Summary widened = SummaryOf(summary);
  for (Measure& measure : *widened.mutable_measures()) {
    if (measure.column_ids_size() != 1 || measure.argument() != TextOfColumn(measure.column_ids(0))) continue;
    const auto type = embedded::ParseType(catalog::ColumnWithId(table.columns, measure.column_ids(0)).type());
    if (measure.kind() == Measure::MIN || measure.kind() == Measure::MAX) measure.set_type(type.ToString());
    if (const auto of_sums = TypeOfSums(type); of_sums && measure.kind() == Measure::SUM)
      measure.set_type(of_sums->ToString());
    if (measure.kind() == Measure::DISTINCT_SET && !CanHaveSets(type)) {
      measure.set_kind(Measure::DISTINCT_COUNT);
      measure.set_type("BIGINT");
    }
  }
  return DefineSummary(std::move(widened), table);
}

}  // namespace varve::sql
