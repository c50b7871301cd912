#include "sql/engine/summary_work.h"

#include <duckdb/common/types/data_chunk.hpp>

#include "sql/split/options.h"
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

}  // namespace

std::unique_ptr<Cursor> SummaryWork::Run(const std::string& text) const {
  StatementContext context = context_;
  // Estimates multiply the keys' values in the whole table, and would have each counted value shuffled.
  context.settings[kMostGroupsSetting] = std::to_string(kCellsOfPart);
  return engine_.Execute(std::get<Query>(Parse(text, Dialect::kDuckDb).at(0).body), {}, std::move(context));
}

template <typename Use>
void SummaryWork::Check(const std::vector<const catalog::pb::DataFile*>& files, const Use& use) const {
  engine_.WithProbes(context_, [&](Probes& probes) {
    PartCheck check(probes, table_, files, [&](const SummaryLookUp& look_up) {
      return context_.snapshot->FindTable({look_up.schema(), look_up.table()}, context_.snapshot->now());
    });
    use(check);
  });
}

std::optional<pb::SummaryFacts> SummaryWork::FindFacts(const catalog::DerivedPart* same_rows) const {
  std::optional<pb::SummaryFacts> facts;
  Check({}, [&](PartCheck& check) {
    if (const auto& digests = check.DigestsOf(summary_))
      facts.emplace().mutable_digests()->Assign(digests->begin(), digests->end());
  });
  for (const Measure& measure : summary_.measures()) {
    if (!facts || measure.kind() != Measure::DISTINCT_COUNT || summary_.keys().empty()) continue;
    if (same_rows != nullptr && TakeSpreads(FactsOf(*same_rows), summary_, measure.column_ids(0), *facts)) continue;
    const auto cursor = Run(SpreadsQuery(summary_, table_.definition(), measure.column_ids(0)));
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

std::unique_ptr<Cursor> SummaryWork::Cells() const { return Run(CellsQuery(summary_, table_.definition())); }

double SummaryWork::Decay(const catalog::DerivedPart& part, const std::vector<catalog::pb::DataFile>& live) const {
  // Every query reads a gap's rows, so a small share of them repays building the part again.
  constexpr double kWeightOfGap = 4;
  std::vector<const catalog::pb::DataFile*> files;
  double rows = 1;
  for (const catalog::pb::DataFile& file : live) rows += static_cast<double>(files.emplace_back(&file)->row_count());
  double decay = 0;
  Check(files, [&](PartCheck& check) {
    if (!check.DigestsOf(summary_)) return;  // Building would not help.
    const auto gap = check.GapOf(summary_, part, files);
    decay = gap ? std::min(1.0, kWeightOfGap * static_cast<double>(gap->rows) / rows) : 1;
  });
  return decay;
}

}  // namespace varve::sql
