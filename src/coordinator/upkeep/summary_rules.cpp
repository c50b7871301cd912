#include "coordinator/upkeep/summary_rules.h"

#include <cmath>

#include "sql/engine/summary_work.h"
#include "sql/summary/definitions.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;
using sql::pb::Summary;

constexpr uint64_t kSoundedRows = sql::kSourceRowsOfPart / 2;

sql::SummaryKey WholeKey(catalog::ColumnId column) {
  sql::SummaryKey key;
  key.set_column_id(column);
  key.set_is_whole(true);
  return key;
}

auto CountedIn(const Summary& summary) {
  return summary.measures() |
         std::views::filter([](const auto& measure) { return measure.kind() == sql::Measure::DISTINCT_COUNT; }) |
         std::views::transform([](const auto& measure) { return measure.column_ids(0); });
}

// From the middle of the table, where compaction has had its time.
std::vector<catalog::pb::DataFile> FilesToSound(const catalog::Table& table) {
  std::vector<catalog::pb::DataFile> files;
  uint64_t passed = 0;
  uint64_t rows = 0;
  for (catalog::pb::DataFile& file : FilesByTime(table)) {
    passed += file.row_count();
    if (passed < table.row_count() / 2) continue;
    rows += file.row_count();
    if (rows > kSoundedRows && !files.empty()) break;
    files.push_back(std::move(file));
  }
  return files;
}

struct Sounder {
  double Ask(const std::string& question, const Summary& summary,
             const std::function<double(const sql::SummaryWork&)>& count) const {
    // A table that has doubled is asked again.
    const std::string key =
        fmt::format("{} {} {} {}", tools.table->definition().id, std::bit_width(tools.table->row_count()), question,
                    summary.SerializeAsString());
    if (const auto known = soundings.find(key); known != soundings.end()) return known->second;
    double answer = INFINITY;
    try {
      answer = count({tools.services.engine, tools.ContextOver(FilesToSound(*tools.table)), *tools.table, summary});
    } catch (const Error& error) {
      // What fails for its SQL or its data could not be built either.
      if (error.code().starts_with('5')) throw;
    }
    return soundings[key] = answer;
  }

  double ClassesOf(const sql::SummaryKey& key) const {
    Summary only;
    *only.add_keys() = key;
    return Ask("classes", only, [](const sql::SummaryWork& work) { return static_cast<double>(work.CountCells()); });
  }

  // Whether rows that agree in `counted` may differ in `column`.
  bool Spreads(catalog::ColumnId counted, catalog::ColumnId column) const {
    Summary only;
    *only.add_keys() = WholeKey(column);
    sql::Measure& measure = *only.add_measures();
    measure.set_kind(sql::Measure::DISTINCT_COUNT);
    measure.add_column_ids(counted);
    return Ask("spreads", only,
               [](const sql::SummaryWork& work) { return work.FindFacts(nullptr).value_or({}).spreads_size(); }) > 0;
  }

  // A query is taken to pin the keys that it needs.
  bool CountsAddUp(const Summary& held, const Summary& needed) const {
    return std::ranges::all_of(CountedIn(needed), [&](catalog::ColumnId counted) {
      return sql::Refines(held.keys(), WholeKey(counted)) ||
             std::ranges::all_of(held.keys(), [&](const sql::SummaryKey& key) {
               return sql::Refines(needed.keys(), key) || !Spreads(counted, key.column_id());
             });
    });
  }

  bool Serves(const Definition& summary, const Definition& need) const {
    const auto id = &catalog::pb::Column::id;
    if (!std::ranges::includes(summary.columns(), need.columns(), {}, id, id)) return false;
    const Summary held = sql::SummaryOf(summary);
    const Summary needed = sql::SummaryOf(need);
    return sql::Covers(held, needed) && CountsAddUp(held, needed);
  }

  std::optional<Definition> ServingBoth(const Definition& one, const Definition& other) const {
    const Summary first = sql::SummaryOf(one);
    const Summary second = sql::SummaryOf(other);
    Summary both = first;
    both.MergeFrom(second);
    sql::Normalize(both);
    if (!CountsAddUp(both, first) || !CountsAddUp(both, second)) return std::nullopt;
    return sql::DefineSummary(std::move(both), tools.table->definition());
  }

  // As if the keys were independent and even, which errs towards too many.
  double CellsForEachRow(const Definition& definition) const {
    double possible = 1 / Ask("rows", {}, [&](const sql::SummaryWork&) {
                        double rows = 1;
                        for (const auto& file : FilesToSound(*tools.table))
                          rows += static_cast<double>(file.row_count());
                        return rows;
                      });
    for (const Summary summary = sql::SummaryOf(definition); const sql::SummaryKey& key : summary.keys())
      possible *= std::max(1.0, ClassesOf(key));
    return std::isinf(possible) ? 1 : -possible * std::expm1(-1 / possible);
  }

  const BuildTools& tools;
  Soundings& soundings;
};

}  // namespace

SummaryRules RulesOfSummaries(const BuildTools& tools, Soundings& soundings) {
  const Sounder sounder{tools, soundings};
  return {std::bind_front(&Sounder::Serves, sounder), std::bind_front(&Sounder::ServingBoth, sounder),
          std::bind_front(&Sounder::CellsForEachRow, sounder)};
}

void SettleDistinctCounts(Sample& sample, const BuildTools& tools, Soundings& soundings) {
  if (!sample.summary) return;
  const Summary needed = sql::SummaryOf(*sample.summary);
  Summary settled = needed;
  for (const catalog::ColumnId counted : CountedIn(needed)) {
    for (const auto& filter : sample.scan.filters) {
      if (filter.values != 1 && Sounder{tools, soundings}.Spreads(counted, filter.attribute.column_id()))
        *settled.add_keys() = WholeKey(counted);
    }
  }
  if (settled.keys_size() > needed.keys_size())
    sample.summary = sql::DefineSummary(std::move(settled), tools.table->definition());
}

}  // namespace varve::coordinator
