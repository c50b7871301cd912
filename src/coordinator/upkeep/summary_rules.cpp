#include "coordinator/upkeep/summary_rules.h"

#include <unordered_map>

#include "base/fallback.h"
#include "coordinator/upkeep/spread.h"
#include "sql/derived/copy_order.h"
#include "sql/engine/summary_spreads.h"
#include "sql/summary/definitions.h"
#include "sql/summary/sign_grain.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;
using sql::pb::Summary;

constexpr uint64_t kSoundedRows = 1 << 23;
constexpr size_t kSamplesForEachUse = 300;
constexpr uint64_t kMostValuesOfKey = 1 << 19;
constexpr size_t kMostMeasures = 24;
constexpr double kGrowthToWhole = 1.5;
constexpr double kGrowthByTwin = 1.05;
constexpr double kGrowthToSortKey = 32;
constexpr double kFewCellsForEachRow = 0.05;
constexpr double kBytesOfKey = 0.3;
constexpr double kBytesOfMeasure = 1.8;

sql::SummaryKey WholeKey(catalog::ColumnId column) {
  sql::SummaryKey key;
  key.set_column_id(column);
  key.set_is_whole(true);
  return key;
}

// From the middle of the table, where compaction has had its time.
std::vector<catalog::pb::DataFile> FilesToSound(const catalog::Table& table, uint64_t most_rows = kSoundedRows) {
  std::vector<catalog::pb::DataFile> files;
  uint64_t passed = 0;
  uint64_t rows = 0;
  for (catalog::pb::DataFile& file : FilesByTime(table)) {
    passed += file.row_count();
    if (passed < table.row_count() / 2) continue;
    rows += file.row_count();
    if (rows > most_rows && !files.empty()) break;
    files.push_back(std::move(file));
  }
  return files;
}

struct Sounder {
  // Empty if it cannot be counted.
  const std::vector<double>& Ask(const std::string& question, const Summary& summary, uint64_t rows,
                                 const std::function<std::vector<double>(const sql::SummaryTarget&)>& count) const {
    // A table that has doubled is asked again.
    const std::string key =
        fmt::format("{} {} {} {}", tools.table->definition().id, std::bit_width(tools.table->row_count()), question,
                    summary.SerializeAsString());
    if (const auto known = soundings.find(key); known != soundings.end()) return known->second;
    std::vector<double> answer;
    try {
      sql::SharedAnswers answers;
      sql::ClassMaps unused(0);
      answer = count(
          {tools.services.engine, tools.ContextOver(FilesToSound(*tools.table, rows)), *tools.table, answers, unused});
    } catch (const Error& error) {
      // What fails for its SQL or its data could not be built either.
      if (IsFault(error)) throw;
      NoteFallback("sounding a summary", error, Expected::kFaultsAndRefusals);
    }
    return soundings[key] = std::move(answer);
  }

  // Counting its classes would take seconds, only to find that no summary can have it.
  bool IsHopeless(const sql::SummaryKey& key) const {
    if (key.is_whole()) return tools.table->Summarize(key.column_id()).distinct_count() > kMostValuesOfKey;
    return std::ranges::any_of(key.look_ups(), [&](const sql::SummaryLookUp& look_up) {
      const auto table = tools.snapshot->FindTable({look_up.schema(), look_up.table()}, tools.snapshot->version());
      return !table || table->row_count() > sql::kMostLookedUpRows;
    });
  }

  Spread ClassesOf(const Summary& keys) const {
    if (IsHopeless(keys.keys(0))) return {};
    return SpreadOfSizes(Ask("classes", keys, kSoundedRows, std::bind_back(sql::SizesOfCells, std::cref(keys))));
  }

  // Whether rows that agree in `counted` may differ in `column`.
  bool Spreads(catalog::ColumnId counted, catalog::ColumnId column) const {
    Summary only;
    *only.add_keys() = WholeKey(column);
    sql::Measure& measure = *only.add_measures();
    measure.set_kind(sql::Measure::DISTINCT_COUNT);
    measure.add_column_ids(counted);
    const auto count = [&](const sql::SummaryTarget& target) {
      return std::vector<double>(1, sql::SpansColumn(target, counted, column) ? 1 : 0);
    };
    return counted != column && Ask("spreads", only, kSoundedRows / 4, count) != std::vector{0.0};
  }

  const BuildTools& tools;
  Soundings& soundings;
};

// Each way to one column that it reads, or to a table in which it needs only a match.
std::vector<sql::SummaryLookUp> WaysOf(const sql::SummaryLookUp& look_up) {
  sql::SummaryLookUp bare = look_up;
  bare.clear_columns();
  bare.clear_further();
  std::vector<sql::SummaryLookUp> ways;
  for (const std::string& column : look_up.columns()) ways.emplace_back(bare).add_columns(column);
  for (const sql::SummaryLookUp& next : look_up.further()) {
    for (sql::SummaryLookUp& way : WaysOf(next)) *ways.emplace_back(bare).add_further() = std::move(way);
  }
  return ways.empty() ? std::vector{bare} : ways;
}

// Each trait is a summary with just one key or measure.
std::vector<Summary> Split(const Summary& summary) {
  std::vector<Summary> traits;
  for (const sql::SummaryKey& key : summary.keys()) {
    sql::SummaryKey bare = key;
    bare.clear_look_ups();
    if (key.is_whole() || key.grain() != 0) *traits.emplace_back().add_keys() = bare;
    bare.clear_grain();
    for (sql::SummaryLookUp& way : key.look_ups() | std::views::transform(WaysOf) | std::views::join)
      *(*traits.emplace_back().add_keys() = bare).add_look_ups() = std::move(way);
  }
  for (const sql::Measure& measure : summary.measures()) *traits.emplace_back().add_measures() = measure;
  return traits;
}

class SoundedRules : public SummaryRules {
 public:
  SoundedRules(const Situation& situation, const Sounder& sounder) : sounder_(sounder), table_(situation.table) {
    // Of what was asked only now and then, such as a sum with a constant of its own, little will be asked again.
    const size_t fewest = std::max<size_t>(2, situation.samples.size() / kSamplesForEachUse);
    std::map<std::string, size_t> uses;
    const auto note = [&](const Definition& definition, size_t times) {
      for (Summary& trait : Split(sql::SummaryOf(definition))) {
        uses[trait.SerializeAsString()] += times;
        if (trait.keys().empty() || trait.keys(0).is_whole()) continue;
        *trait.mutable_keys(0) = WholeKey(trait.keys(0).column_id());
        uses[trait.SerializeAsString()] += times;
      }
    };
    for (const Sample& sample : situation.samples) {
      if (sample.summary) note(*sample.summary, 1);
    }
    for (const Definitions* some : {&situation.fixed, &situation.chosen}) {
      for (const Definition& held : *some) {
        if (held.kind() == Definition::SUMMARY) note(held, fewest);
      }
    }
    std::vector<std::pair<std::string, size_t>> ranked(std::from_range, uses);
    std::ranges::stable_sort(ranked, std::greater(), [](const auto& entry) { return entry.second; });
    for (const auto& [bytes, times] : ranked | std::views::take(Traits().size())) {
      if (times < fewest) break;
      numbers_[bytes] = traits_.size();
      VARVE_CHECK(traits_.emplace_back().ParseFromString(bytes));
      for (const auto& key : traits_.back().keys()) of_column_[key.column_id()].set(traits_.size() - 1);
    }
    for (const Summary& trait : traits_) implied_.push_back(CoveredBy(trait));
  }

  Traits TraitsOf(const Definition& summary) override { return CoveredBy(sql::SummaryOf(summary)); }

  std::optional<Wish> WishOf(const Definition& need) override {
    const Summary needed = sql::SummaryOf(need);
    Wish wish;
    for (const Summary& trait : Split(needed)) {
      const auto number = numbers_.find(trait.SerializeAsString());
      if (number == numbers_.end()) return std::nullopt;
      wish.needed.set(number->second);
      wish.preferred |= implied_[number->second];
    }
    if (Estimate(wish.preferred, false).rows > kMostCellsForEachRow) return std::nullopt;
    // A query is taken to pin the keys that it needs.
    for (const catalog::ColumnId counted : sql::CountedColumns(needed)) {
      for (const auto& [column, traits] : of_column_) {
        const bool is_hopeless = traits.count() == 1 && sounder_.IsHopeless(WholeKey(column));
        if (is_hopeless || sounder_.Spreads(counted, column)) wish.spoilers |= traits & ~wish.preferred;
      }
    }
    // The column itself serves more queries, and no changed dimension outdates it. The table's sort key also encloses
    // corrections, and its cells are skipped like rows.
    for (const sql::SummaryKey& key : needed.keys()) {
      const Traits& whole = of_column_.at(key.column_id());
      const auto& order = table_.options.cluster_by();
      const bool is_sort_key = !order.empty() && order[0] == key.column_id();
      const double growth = Estimate(whole, false).rows / Estimate(wish.needed & whole, false).rows;
      const bool is_cheap = growth < (is_sort_key ? kGrowthToSortKey : kGrowthToWhole) ||
                            (is_sort_key && Estimate(wish.preferred | whole, false).rows < kFewCellsForEachRow);
      if (is_cheap && (whole & wish.spoilers).none()) wish.preferred |= whole;
    }
    wish.preferred |= TwinsOf(wish.preferred) & ~wish.spoilers;
    return wish;
  }

  // As if the columns were independent, but for twins, which errs towards too many cells.
  Density Estimate(const Traits& traits, bool may_query) override {
    Traits keys;
    double columns = 1;
    for (const Traits& own : of_column_ | std::views::values) {
      keys |= traits & own;
      columns += (traits & own).any() ? 1 : 0;
    }
    auto& known = cells_[may_query ? 1 : 0];
    if (!known.contains(keys)) known.emplace(keys, CellsForEachRow(keys, may_query));
    const double cells = known.at(keys);
    const size_t measures = (traits & ~keys).count();
    return {measures > kMostMeasures ? 1 : cells,
            cells * (kBytesOfKey * columns + kBytesOfMeasure * static_cast<double>(measures))};
  }

  Definition Define(const Traits& traits) override { return sql::DefineSummary(Joined(traits), table_); }

 private:
  auto Each(const Traits& traits) const {
    return std::views::iota(size_t{0}, traits_.size()) | std::views::filter([traits](size_t i) { return traits[i]; });
  }

  Traits CoveredBy(const Summary& held) const {
    Traits covered;
    for (const auto& [number, trait] : std::views::enumerate(traits_)) covered[number] = sql::Covers(held, trait);
    return covered;
  }

  // Without those that follow from others.
  Traits Finest(Traits traits) const {
    for (const size_t number : Each(traits)) {
      if (traits[number]) (traits &= ~implied_[number]).set(number);
    }
    return traits;
  }

  Summary Joined(const Traits& traits) const {
    Summary all;
    for (const size_t number : Each(Finest(traits))) all.MergeFrom(traits_[number]);
    sql::Normalize(all);
    return all;
  }

  const Spread& ClassesOf(const Traits& keys) {
    if (!classes_.contains(keys)) classes_.emplace(keys, sounder_.ClassesOf(Joined(keys)));
    return classes_.at(keys);
  }

  // Keys of other columns that make the same classes, as a date, its integer key and a timestamp's day do. With all
  // that follows from those.
  Traits TwinsOf(const Traits& traits) {
    const auto is_plain_key = [&](size_t number) {
      const auto& keys = traits_[number].keys();
      return !keys.empty() && keys[0].look_ups().empty() && keys[0].grain() < sql::kSignGrain;
    };
    const auto classes = [&](size_t one, size_t other) {
      return ClassesMet(ClassesOf(Traits().set(one).set(other)), rows_);
    };
    Traits all;
    for (const size_t number : Each(traits) | std::views::filter(is_plain_key)) {
      const auto [twins, is_new] = twins_.try_emplace(number);
      const Traits others = is_new ? ~of_column_.at(traits_[number].keys(0).column_id()) : Traits();
      for (const size_t other : Each(others) | std::views::filter(is_plain_key)) {
        const auto [fewer, more] = std::minmax({classes(number, number), classes(other, other)});
        if (more < kGrowthByTwin * fewer && classes(number, other) < kGrowthByTwin * fewer)
          twins->second |= implied_[other];
      }
      all |= twins->second;
    }
    return all;
  }

  double CellsForEachRow(Traits keys, bool may_query) {
    Spread cells = {{1, 1}};
    for (const Traits& of_column : of_column_ | std::views::values) {
      if ((keys & of_column).any()) keys &= ~TwinsOf(keys & of_column);
    }
    for (const Traits& of_column : of_column_ | std::views::values) {
      if ((keys & of_column).none()) continue;
      Traits own = Finest(keys & of_column);
      if (!may_query && !classes_.contains(own)) {
        const auto classes = [&](size_t number) { return ClassesMet(ClassesOf(Traits().set(number)), rows_); };
        own = Traits().set(std::ranges::max(Each(own), {}, classes));
      }
      cells = Crossed(cells, ClassesOf(own));
    }
    return cells.empty() ? 1 : ClassesMet(cells, rows_) / rows_;
  }

  const Sounder sounder_;
  const catalog::TableDefinition& table_;
  const double rows_ = std::ranges::fold_left(
      FilesToSound(*sounder_.tools.table) | std::views::transform(&catalog::pb::DataFile::row_count), 1.0, std::plus());
  std::vector<Summary> traits_;
  std::vector<Traits> implied_;  // By each, which includes itself.
  std::map<std::string, size_t> numbers_;
  std::map<catalog::ColumnId, Traits> of_column_;
  std::unordered_map<Traits, Spread> classes_;
  std::map<size_t, Traits> twins_;
  std::array<std::unordered_map<Traits, double>, 2> cells_;
};

}  // namespace

std::unique_ptr<SummaryRules> RulesOfSummaries(const Situation& situation, const BuildTools& tools,
                                               Soundings& soundings) {
  return std::make_unique<SoundedRules>(situation, Sounder{tools, soundings});
}

void SettleDistinctCounts(Sample& sample, const BuildTools& tools, Soundings& soundings) {
  if (!sample.summary) return;
  const Summary needed = sql::SummaryOf(*sample.summary);
  Summary settled = needed;
  for (const catalog::ColumnId counted : sql::CountedColumns(needed)) {
    for (const auto& filter : sample.scan.filters) {
      const sql::SummaryKey* key = sql::FindKey(needed.keys(), filter.attribute.column_id());
      const bool may_pin = filter.values == 1 || (key != nullptr && key->grain() == sql::kSignGrain);
      if (!may_pin && Sounder{tools, soundings}.Spreads(counted, filter.attribute.column_id()))
        *settled.add_keys() = WholeKey(counted);
    }
  }
  if (settled.keys_size() > needed.keys_size())
    sample.summary = sql::DefineSummary(std::move(settled), tools.table->definition());
}

}  // namespace varve::coordinator
