#include "sql/engine/summary_work.h"

#include <duckdb/common/types/data_chunk.hpp>

#include <fmt/ranges.h>

#include "catalog/find_column.h"
#include "embedded/column_type.h"
#include "sql/split/options.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/part_check.h"
#include "sql/summary/queries.h"

namespace varve::sql {
namespace {

// Only classes that are looked up can have changed, and to take such a key for spread is always safe.
bool TakeSpreads(const pb::SummaryFacts& earlier, const pb::Summary& summary, catalog::ColumnId counted,
                 pb::SummaryFacts& facts) {
  auto spreads =
      earlier.spreads() | std::views::filter([&](const auto& spread) { return spread.counted_id() == counted; });
  const auto is_known = [&](const SummaryKey& key) {
    return key.look_ups().empty() || std::ranges::contains(spreads, key.column_id(), &pb::SummaryFacts::Spread::key_id);
  };
  if (!std::ranges::all_of(summary.keys(), is_known)) return false;
  for (const auto& spread : spreads) *facts.add_spreads() = spread;
  return true;
}

std::vector<const catalog::pb::DataFile*> AddressesOf(const std::vector<catalog::pb::DataFile>& files) {
  return {std::from_range, files | std::views::transform([](const auto& file) { return &file; })};
}

}  // namespace

std::unique_ptr<Cursor> SummaryWork::Run(const Probe& query) const {
  StatementContext context = context_;
  // Estimates multiply the keys' values in the whole table, and would have each counted value shuffled.
  context.settings[kMostGroupsSetting] = std::to_string(kCellsOfPart);
  return engine_.Execute(query, std::move(context));
}

std::shared_ptr<const catalog::Table> SummaryWork::FindTable(const SummaryLookUp& look_up) const {
  return context_.snapshot->FindTable({look_up.schema(), look_up.table()}, context_.snapshot->now());
}

template <typename Use>
void SummaryWork::Check(const std::vector<const catalog::pb::DataFile*>& files, const Use& use) const {
  engine_.WithProbes(context_, [&](Probes& probes) {
    PartCheck check(probes, table_, files, std::bind_front(&SummaryWork::FindTable, this));
    use(check);
  });
}

std::optional<pb::SummaryFacts> SummaryWork::FindFacts(const catalog::DerivedPart* same_rows) const {
  std::optional<pb::SummaryFacts> facts;
  Check({}, [&](PartCheck& check) {
    const auto& digests = check.DigestsOf(summary_);
    if (!digests) return;
    facts.emplace().set_read_texts_as_stored(true);
    for (const auto& digest : *digests) facts->add_digests(*digest);
  });
  for (const Measure& measure : summary_.measures()) {
    if (!facts || measure.kind() != Measure::DISTINCT_COUNT || summary_.keys().empty()) continue;
    if (same_rows != nullptr && TakeSpreads(FactsOf(*same_rows), summary_, measure.column_ids(0), *facts)) continue;
    const auto cursor = Run({SpreadsQuery(summary_, table_.definition(), measure.column_ids(0))});
    const duckdb::DataChunk& row = *cursor->NextChunk();
    for (const auto [position, key] : std::views::enumerate(summary_.keys())) {
      if (!row.GetValue(position, 0).GetValue<bool>()) continue;
      pb::SummaryFacts::Spread& spread = *facts->add_spreads();
      spread.set_counted_id(measure.column_ids(0));
      spread.set_key_id(key.column_id());
    }
  }
  return facts;
}

std::unique_ptr<Cursor> SummaryWork::Cells() const { return Run({CellsQuery(summary_, table_.definition())}); }

// The members of the classes that any has left or joined make whole classes, before and after.
std::unique_ptr<Cursor> SummaryWork::CellsSince(const catalog::DerivedPart& same_rows,
                                                const pb::SummaryFacts& facts) const {
  constexpr size_t kMostMembers = 1 << 17;
  std::shared_ptr<const ProbeAnswer> members;
  catalog::ColumnId changed = 0;
  int position = 0;
  for (const SummaryKey& key : summary_.keys()) {
    for (const SummaryLookUp& look_up : key.look_ups()) {
      const std::string& seen = FactsOf(same_rows).digests(position);
      const std::string& digest = facts.digests(position++);
      if (seen == digest) continue;
      const catalog::pb::Column& column = catalog::ColumnWithId(table_.definition().columns, key.column_id());
      const auto moved = CompareDigests(seen, digest, embedded::ParseType(column.type()));
      if (!moved || !moved->are_in_both || std::exchange(changed, key.column_id()) != 0) return nullptr;
      engine_.WithProbes(context_, [&](Probes& probes) {
        members = probes.Members(look_up, std::bind_front(&SummaryWork::FindTable, this), moved->classes);
      });
    }
  }
  if (!members || members->empty() || members->size() > kMostMembers || !members->front().type().IsIntegral() ||
      !IsIntegerOrDate(members->front().type()))
    return nullptr;
  const auto integers =
      *members | std::views::transform(&duckdb::Value::GetValue<int64_t>) | std::ranges::to<std::vector>();
  return CellsWith(same_rows, AmongText("facts." + TextOfColumn(changed), members->front().type(), integers));
}

void SummaryWork::AddComparisons(const catalog::DerivedSet& set, const std::vector<catalog::pb::DataFile>& sources,
                                 pb::SummaryFacts& facts) const {
  Check(AddressesOf(sources), [&](PartCheck& check) { check.AddComparisons(set, facts); });
}

std::optional<std::string> SummaryWork::FindOutdated(const catalog::DerivedPart& part,
                                                     const std::vector<catalog::pb::DataFile>& live) const {
  std::optional<std::string> condition;
  const std::vector<const catalog::pb::DataFile*> files = AddressesOf(live);
  Check(files, [&](PartCheck& check) {
    const auto gap = check.GapOf(summary_, part, files);
    if (!gap) return;
    const pb::Region& region = gap->region;
    condition = region.values().empty() ? ""
                                        : AmongText("facts." + TextOfColumn(region.column().id()),
                                                    embedded::ParseType(region.column().type()), region.values());
  });
  return condition;
}

std::unique_ptr<Cursor> SummaryWork::CellsWith(const catalog::DerivedPart& part, const std::string& outdated) const {
  pb::TableScan earlier;
  std::vector<std::string> names;
  for (const catalog::pb::Column& column : LayoutOfCells(summary_, table_.definition()).columns) {
    *earlier.add_columns() = column;
    names.push_back(TextOfColumn(column.id()));
  }
  for (const auto& cells : part.stored.files()) *earlier.add_files() = cells.file();
  return Run({fmt::format("{} UNION ALL FROM (FROM varve_changed_files(0)) AS facts({}) WHERE ({}) IS NOT true",
                          CellsQuery(summary_, table_.definition(), outdated), fmt::join(names, ", "), outdated),
              {earlier}});
}

std::vector<double> SummaryWork::SizesOfCells() const {
  pb::Summary counting = summary_;
  counting.add_measures()->set_type("DOUBLE");
  const auto cursor =
      Run({fmt::format("SELECT unnest([count(*), sum(n)]) FROM (SELECT #{} AS n FROM ({})) GROUP BY floor(log2(n))",
                       counting.keys_size() + 2, CellsQuery(counting, table_.definition()))});
  std::vector<double> sizes;
  while (const duckdb::DataChunk* chunk = cursor->NextChunk()) {
    for (size_t row = 0; row < chunk->size(); ++row) sizes.push_back(chunk->GetValue(0, row).GetValue<double>());
  }
  return sizes;
}

double SummaryWork::Decay(const catalog::DerivedSet& set, const catalog::DerivedPart& part,
                          const std::vector<catalog::pb::DataFile>& live) const {
  // Every query reads a gap's rows, so a small share of them repays building the part again.
  constexpr double kWeightOfGap = 4;
  // So that a part is built again well before its digests differ by more than they can tell.
  constexpr double kDecayOfMovedMember = 0.008;
  const std::vector<const catalog::pb::DataFile*> files = AddressesOf(live);
  double rows = 1;
  for (const catalog::pb::DataFile& file : live) rows += static_cast<double>(file.row_count());
  double decay = 0;
  Check(files, [&](PartCheck& check) {
    check.CompareFiles(set);
    if (!check.DigestsOf(summary_)) return;  // Building would not help.
    const auto gap = check.GapOf(summary_, part, files);
    decay = gap ? std::min(1.0, std::max(kWeightOfGap * static_cast<double>(gap->rows) / rows,
                                         kDecayOfMovedMember * static_cast<double>(gap->moved_members)))
                : 1;
  });
  return decay;
}

}  // namespace varve::sql
