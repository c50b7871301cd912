#include "sql/bind/exported_numbers.h"

#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <algorithm>

#include "base/text.h"
#include "sql/dialect/numbers/column_scales.h"
#include "sql/dialect/numbers/placed_numbers.h"
#include "sql/dialect/numbers/row_places.h"

namespace varve::sql {

void KeepPlacesInExport(BoundQuery& query, const ParsedQuery::Exported& exported) {
  std::vector<size_t> texts = dialect::ColumnsToKeepPlaces(*query.plan, /*with_arrays=*/false);
  const auto is_key = [&](size_t i) {
    return std::ranges::contains(exported.partition_by, Lowercase(query.names[i]), Lowercase);
  };
  std::erase_if(texts, [&](size_t i) { return exported.is_parquet && !is_key(i); });
  if (!texts.empty()) {
    ChangeResult(query, [&](dialect::Bound column, size_t i) -> dialect::Bound {
      if (!std::ranges::contains(texts, i)) return column;
      // Equal numbers share one folder, so its name has no last zeros.
      dialect::Bound places = is_key(i) ? dialect::BindConstant(duckdb::Value::INTEGER(0))
                                        : dialect::PlacesToStore(*query.binder, query.plan, *column);
      const duckdb::ScalarFunction& text =
          dialect::PlacedFunction(exported.is_binary ? dialect::kExportedDigits : dialect::kExportedText);
      return duckdb::make_uniq<duckdb::BoundFunctionExpression>(
          text.return_type, text, dialect::ArgumentsOf(std::move(column), std::move(places)), nullptr);
    });
  }
  if (exported.is_parquet) AppendPlacesOfNewTable(query, /*with_arrays=*/false);
}

}  // namespace varve::sql
