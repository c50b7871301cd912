#include "sql/summary/define_index.h"

#include "sql/summary/definitions.h"
#include "sql/summary/expression_text.h"

namespace varve::sql {

catalog::pb::DerivedDefinition DefineIndex(catalog::ColumnId sought, std::span<const catalog::pb::Column> places,
                                           const catalog::TableDefinition& table) {
  pb::Summary summary;
  SummaryKey& key = *summary.add_keys();
  key.set_column_id(sought);
  key.set_is_whole(true);
  for (const auto& [place, kind] : std::views::cartesian_product(places, std::array{Measure::MIN, Measure::MAX})) {
    Measure& extreme = *summary.add_measures();
    extreme.set_kind(kind);
    extreme.set_argument(TextOfColumn(place.id()));
    extreme.set_type(place.type());
    extreme.add_column_ids(place.id());
  }
  return DefineSummary(std::move(summary), table);
}

}  // namespace varve::sql
