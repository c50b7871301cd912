#include "coordinator/upkeep/selection.h"

#include <cmath>

#include "coordinator/upkeep/indexes.h"
#include "coordinator/upkeep/table_plan.h"
#include "coordinator/upkeep/visit.h"
#include "sql/derived/copy_order.h"
#include "sql/summary/states.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;

// A copy of just the last few loads has paid for little, and its small files take twice the bytes for each row.
constexpr double kLeastShareThatTells = 0.05;

double BytesForEachRow(const catalog::Table& table) {
  uint64_t bytes = 1;
  for (const catalog::LiveFile& live : table.Prune({})) bytes += live.file.bytes();
  return static_cast<double>(bytes) / static_cast<double>(table.row_count() + 1);
}

// By the bits that tell its values apart. Without a dictionary, a value takes the bytes in which the extremes differ.
double GuessBytes(const catalog::Table& table, const catalog::pb::Column& column) {
  constexpr double kBitsOfLargestDictionary = 18;
  constexpr double kMostBytes = 16;
  const catalog::pb::ColumnStats stats = table.Summarize(column.id());
  const double bits = std::log2(static_cast<double>(stats.distinct_count() + 2));
  // An integer's key begins with its length.
  const auto first = std::ranges::mismatch(stats.min(), stats.max()).in2;
  const auto differing = static_cast<double>(stats.max().end() - first) - (first == stats.max().begin() ? 1 : 0);
  const double bytes = std::max(bits / 8, bits > kBitsOfLargestDictionary ? std::min(differing, kMostBytes) : 0);
  const double nulls = static_cast<double>(stats.null_count()) / static_cast<double>(table.row_count() + 1);
  return bytes * std::max(0.1, 1 - nulls);
}

// A copy takes all files that end at one time or none, and keeps them past its edge. So it may have far more than its
// half or quarter.
SharesInLatest SharesOfTableInLatest(const catalog::Table& table) {
  SharesInLatest shares{};
  shares.fill(1);
  for (const double age : AgesOfFiles(table) | std::views::values) {
    for (const auto& [halvings, share] : std::views::enumerate(shares))
      share = age >= std::ldexp(kGrowthOfBuiltShare, -static_cast<int>(halvings)) ? std::min(share, age) : share;
  }
  return shares;
}

std::map<catalog::DefinitionId, double> SharesOfTableCovered(const catalog::Table& table,
                                                             const catalog::DerivedFiles& registry) {
  std::map<catalog::DefinitionId, double> shares;
  // A summary that has any state is at most a step behind.
  for (const auto& claim : registry.ClaimsOf(table.definition().id)) {
    if (sql::LatestState(*registry.sets().at(claim.definition), table.definition().id)) shares[claim.definition] = 1;
  }
  for (const catalog::LiveFile& live : table.Prune({})) {
    for (const auto& claim : registry.ClaimsOf(table.definition().id)) {
      const catalog::DerivedSet& set = *registry.sets().at(claim.definition);
      if (set.definition->stored.kind() == Definition::SUMMARY || !set.PartOf(live.file)) continue;
      shares[claim.definition] += static_cast<double>(live.file.row_count()) / static_cast<double>(table.row_count());
    }
  }
  return shares;
}

}  // namespace

std::map<catalog::DefinitionId, double> SizesOfDerived(const catalog::Table& table,
                                                       const catalog::DerivedFiles& registry) {
  auto sizes = SharesOfTableCovered(table, registry);
  for (const double bytes = BytesForEachRow(table); auto& [id, size] : sizes)
    size *= DensityOf(*registry.sets().at(id)).bytes / bytes;
  return sizes;
}

std::map<catalog::DefinitionId, double> SharesCovered(const catalog::Table& table,
                                                      const catalog::DerivedFiles& registry) {
  auto shares = SharesOfTableCovered(table, registry);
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
  const Visit visit{tools.services, tools.store, tools.snapshot, tools.table, *tools.cancel};
  situation.rows_for_each_thread = static_cast<double>(tools.table->row_count()) / static_cast<double>(visit.Threads());
  situation.shares_in_latest = SharesOfTableInLatest(*tools.table);
  for (const catalog::pb::Column& column : table.columns)
    situation.guessed_bytes[column.id()] = GuessBytes(*tools.table, column);
  situation.indexes = PossibleIndexes(*tools.table, samples, situation.fixed);
  situation.can_sort_by = [&](const sql::pb::Attribute& key) { return sql::CanSortBy(key, table); };
  for (const auto& [id, share] : SharesCovered(*tools.table, registry)) {
    if (share >= kLeastShareThatTells) situation.built[id] = {DensityOf(*registry.sets().at(id)), share};
  }
  situation.chosen = ChosenFor(table, registry);
  std::erase_if(situation.chosen, [&](const Definition& old) { return retiring.contains(catalog::IdOf(old)); });
  situation.bytes_for_each_guessed = sounding.bytes_for_each_guessed();
  Choice choice = ChooseDerived(situation, *RulesOfSummaries(situation, tools, sounding));
  sounding.bytes_for_each_guessed() = choice.bytes_for_each_guessed;
  return choice;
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
