#include "coordinator/upkeep/indexes.h"

#include "catalog/find_column.h"
#include "load/periods.h"
#include "sql/summary/define_index.h"
#include "sql/summary/definitions.h"

namespace varve::coordinator {
namespace {

using catalog::pb::Column;
using Definition = catalog::pb::DerivedDefinition;

// The rows of a commoner value are likely to lie all over the table.
constexpr double kMostRowsOfValue = 200;
// A value that comes back, as a customer does, has a cell in each piece of the index.
constexpr double kFewestCellsForEachRow = 0.25;
constexpr double kBytesOfNumbersCell = 5;
constexpr double kBytesOfTextsCell = 12;

bool Locates(const Definition& definition, catalog::ColumnId sought) {
  if (definition.kind() != Definition::SUMMARY) return false;
  const sql::pb::Summary summary = sql::SummaryOf(definition);
  return sql::IsLocator(summary) && summary.keys(0).column_id() == sought;
}

}  // namespace

std::vector<Situation::Index> PossibleIndexes(const catalog::Table& table, std::span<const Sample> samples,
                                              const Definitions& required) {
  const catalog::TableDefinition& definition = table.definition();
  if (definition.options.cluster_by().empty()) return {};
  const Column& sort_key = catalog::ColumnWithId(definition.columns, definition.options.cluster_by(0));
  if (!load::IsInteger(sort_key) && sort_key.type() != "DATE") return {};
  std::vector<Column> places = {sort_key};
  if (const Column* period = load::PeriodColumn(definition)) places.push_back(*period);
  std::set<catalog::ColumnId> sought;
  for (const Sample& sample : samples) {
    for (const auto& filter : sample.scan.filters | std::views::filter(SuitsIndex))
      sought.insert(filter.attribute.column_id());
  }
  sought.erase(sort_key.id());
  std::vector<Situation::Index> indexes;
  for (const catalog::ColumnId id : sought) {
    const Column& column = catalog::ColumnWithId(definition.columns, id);
    const bool is_number = load::IsInteger(column);
    const double values_for_each_row =
        static_cast<double>(table.Summarize(id).distinct_count()) / static_cast<double>(table.row_count() + 1);
    if (values_for_each_row * kMostRowsOfValue < 1) continue;
    if (!is_number && column.type() != "VARCHAR" && column.type() != "UUID") continue;
    const double cells = std::max(values_for_each_row, kFewestCellsForEachRow);
    const auto declared = std::ranges::find_if(required, std::bind_back(Locates, id));
    indexes.emplace_back(id, declared != required.end() ? *declared : sql::DefineIndex(id, places, definition),
                         Density{cells, cells * (is_number ? kBytesOfNumbersCell : kBytesOfTextsCell)});
  }
  return indexes;
}

}  // namespace varve::coordinator
