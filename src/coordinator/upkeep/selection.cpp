#include "coordinator/upkeep/selection.h"

#include <cmath>

#include "catalog/derived/state_name.h"
#include "coordinator/upkeep/indexes.h"
#include "sql/derived/copy_order.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;

double BytesForEachRow(const catalog::Table& table) {
  uint64_t bytes = 1;
  for (const catalog::LiveFile& live : table.Prune({})) bytes += live.file.bytes();
  return static_cast<double>(bytes) / static_cast<double>(table.row_count() + 1);
}

// By the bits that tell its values apart. A text with many values is stored in full.
double GuessBytes(const catalog::Table& table, const catalog::pb::Column& column) {
  constexpr double kBitsOfLargestDictionary = 18;
  constexpr double kBytesOfText = 8;
  const catalog::pb::ColumnStats stats = table.Summarize(column.id());
  const double bits = std::log2(static_cast<double>(stats.distinct_count() + 2));
  const bool is_plain = bits > kBitsOfLargestDictionary && (column.type() == "VARCHAR" || column.type() == "UUID");
  const double nulls = static_cast<double>(stats.null_count()) / static_cast<double>(table.row_count() + 1);
  return (is_plain ? kBytesOfText : bits / 8) * std::max(0.1, 1 - nulls);
}

}  // namespace

std::map<catalog::DefinitionId, double> SharesCovered(const catalog::Table& table,
                                                      const catalog::DerivedFiles& registry) {
  std::map<catalog::DefinitionId, double> shares;
  // A summary that has any state is at most a step behind.
  for (const auto& claim : registry.ClaimsOf(table.definition().id)) {
    if (catalog::LatestState(*registry.sets().at(claim.definition), table.definition().id))
      shares[claim.definition] = 1;
  }
  for (const catalog::LiveFile& live : table.Prune({})) {
    for (const auto& claim : registry.ClaimsOf(table.definition().id)) {
      const catalog::DerivedSet& set = *registry.sets().at(claim.definition);
      if (set.definition->stored.kind() == Definition::SUMMARY || !set.PartOf(live.file)) continue;
      shares[claim.definition] += static_cast<double>(live.file.row_count()) / static_cast<double>(table.row_count());
    }
  }
  for (auto& [id, share] : shares) {
    const Definition& definition = registry.sets().at(id)->definition->stored;
    if (definition.kind() == Definition::SORTED_COPY) share = std::min(1.0, share / sql::ShareOfCopy(definition));
  }
  return shares;
}

Choice SelectDerived(const BuildTools& tools, const catalog::DerivedFiles& registry, Definitions required,
                     const std::set<catalog::DefinitionId>& retiring, std::vector<Sample> samples, double share_sorted,
                     Sounding& sounding) {
  const catalog::TableDefinition& table = tools.table->definition();
  const auto is_gone = [&](catalog::ColumnId id) {
    return !std::ranges::contains(table.columns, id, &catalog::pb::Column::id);
  };
  std::erase_if(samples, [&](const Sample& sample) {
    return std::ranges::any_of(sample.scan.columns, is_gone) ||
           (sample.summary && !catalog::Fits(*sample.summary, table));
  });
  Situation situation{table, BytesForEachRow(*tools.table), samples, std::move(required)};
  situation.share_sorted = share_sorted;
  for (const catalog::pb::Column& column : table.columns)
    situation.guessed_bytes[column.id()] = GuessBytes(*tools.table, column);
  situation.indexes = PossibleIndexes(*tools.table, samples, situation.fixed);
  situation.can_sort_by = [&](const sql::pb::Attribute& key) { return sql::CanSortBy(key, table); };
  for (const auto& [id, share] : SharesCovered(*tools.table, registry))
    situation.built[id] = {DensityOf(*registry.sets().at(id)), share};
  situation.chosen = ChosenFor(table, registry);
  std::erase_if(situation.chosen, [&](const Definition& old) { return retiring.contains(catalog::IdOf(old)); });
  return ChooseDerived(situation, *RulesOfSummaries(situation, tools, sounding));
}

std::vector<sql::ScanNeed> TypicalScans(std::span<const Sample> samples) {
  constexpr double kScans = 1000;
  const double step =
      std::ranges::fold_left(samples | std::views::transform(&Sample::weight), 0.0, std::plus()) / kScans;
  std::vector<sql::ScanNeed> scans;
  for (double passed = 0; const Sample& sample : samples) {
    passed += sample.weight;
    scans.resize(static_cast<size_t>(passed / step), sample.scan);
  }
  return scans;
}

}  // namespace varve::coordinator
