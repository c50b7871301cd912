#include "coordinator/upkeep/summary_rules.h"

#include <ranges>
#include <unordered_map>

#include "base/text.h"
#include "catalog/find_column.h"
#include "sql/summary/sign_grain.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;
using sql::Measure;
using sql::pb::Summary;

constexpr size_t kSamplesForEachUse = 1500;
constexpr size_t kMostKeys = 96;
constexpr size_t kMostMeasures = 32;
constexpr size_t kMostWays = 9;
constexpr double kLeastShareOfUsualFilter = 0.04;
// Bytes of a cell, and of one value in a set.
constexpr double kBytesOfKey = 0.4;
constexpr double kBytesOfMeasure = 1.6;
constexpr double kBytesOfMember = 2.4;
constexpr double kBytesOfBitmap = 3;
constexpr double kCostOfCountingNumber = 4;
constexpr double kCostOfCountingText = 16;
// These are for a Wish.
constexpr double kCostOfValueAsKey = 4;
constexpr double kCostOfSet = 35;
constexpr double kCostOfMember = 2.5;
// What each of these adds to Burden::upkeep.
constexpr double kUpkeepOfMeasure = 0.03;
constexpr double kUpkeepOfDistinctCount = 0.6;
constexpr double kUpkeepOfSet = 0.4;
constexpr double kUpkeepOfLookUp = 0.2;
// Each build and step joins the looked-up table, and each change of that classifies its members again.
constexpr double kUpkeepOfMember = 2e-6;
// A member that moves, as a store does to another area, has the rows of both its classes aggregated again.
constexpr double kClassesOfMove = 2;
constexpr double kUpkeepOfMovingAll = 6;
constexpr double kMostUpkeepOfMoves = 1.2;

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

Summary TraitOf(const sql::SummaryKey& key) {
  Summary trait;
  *trait.add_keys() = key;
  return trait;
}

Summary TraitOf(const Measure& measure) {
  Summary trait;
  *trait.add_measures() = measure;
  return trait;
}

bool IsDistinct(const Measure& measure) {
  return measure.kind() == Measure::DISTINCT_COUNT || measure.kind() == Measure::DISTINCT_SET;
}

// The trait itself, and the finer ones that could stand in for it.
std::vector<Summary> WithStandIns(const Summary& trait, const catalog::TableDefinition& table) {
  std::vector<Summary> all = {trait};
  for (const sql::SummaryKey& key : trait.keys()) {
    if (!key.is_whole()) all.push_back(TraitOf(WholeKey(key.column_id())));
  }
  for (const Measure& measure : trait.measures()) {
    if (!IsDistinct(measure)) continue;
    const catalog::ColumnId counted = measure.column_ids(0);
    all.push_back(TraitOf(WholeKey(counted)));
    const catalog::pb::Column& column = catalog::ColumnWithId(table.columns, counted);
    if (measure.kind() == Measure::DISTINCT_COUNT && sql::CanCountBySets(column))
      all.push_back(TraitOf(sql::AsSet(measure)));
  }
  return all;
}

// Returns the keys and then the measures that a summary may have. Of what was asked only now and then, such as a sum
// with a constant of its own, little will be asked again.
std::vector<Summary> UsualTraits(const Situation& situation) {
  const size_t fewest = 2 + (situation.samples.size() / kSamplesForEachUse);
  std::map<std::string, std::pair<const Definition*, size_t>> definitions;
  const auto note = [&](const Definition& definition, size_t times) {
    definitions.try_emplace(definition.spec(), &definition, 0).first->second.second += times;
  };
  for (const Sample& sample : situation.samples) {
    if (sample.summary) note(*sample.summary, 1);
  }
  for (const Definitions* some : {&situation.fixed, &situation.chosen}) {
    for (const Definition& held : *some) {
      if (held.kind() == Definition::SUMMARY) note(held, situation.samples.size() + fewest);
    }
  }
  std::map<std::string, size_t> uses;
  for (const auto& [definition, times] : definitions | std::views::values) {
    for (const Summary& asked : Split(sql::SummaryOf(*definition))) {
      for (const Summary& trait : WithStandIns(asked, situation.table)) uses[trait.SerializeAsString()] += times;
    }
  }
  std::vector<std::pair<std::string, size_t>> ranked(std::from_range, uses);
  std::ranges::stable_sort(ranked, std::greater(), [](const auto& entry) { return entry.second; });
  std::vector<Summary> keys;
  std::vector<Summary> measures;
  for (Summary trait; const auto& [bytes, times] : ranked) {
    if (times < fewest || keys.size() + measures.size() == Traits().size()) break;
    VARVE_CHECK(trait.ParseFromString(bytes));
    if (trait.keys().empty() || keys.size() < kMostKeys) (trait.keys().empty() ? measures : keys).push_back(trait);
  }
  keys.append_range(measures);
  return keys;
}

// Returns the keys that any sample has asked for, and the columns that any has counted.
std::vector<sql::SummaryKey> LikelyKeys(const Situation& situation) {
  std::vector<sql::SummaryKey> keys;
  for (const Sample& sample : situation.samples | std::views::take(kSamplesForEachUse)) {
    if (!sample.summary) continue;
    for (const Summary& asked : Split(sql::SummaryOf(*sample.summary))) {
      for (const Summary& trait : WithStandIns(asked, situation.table)) keys.append_range(trait.keys());
    }
  }
  return keys;
}

// The key has one column, or one way to a looked-up column. A flag counts wherever it is read.
bool IsFilteredBy(const Sample& sample, const sql::SummaryKey& key, const catalog::TableDefinition& table) {
  const sql::SummaryLookUp* last = key.look_ups().empty() ? nullptr : &key.look_ups(0);
  while (last != nullptr && !last->further().empty()) last = &last->further(0);
  const auto tests_it = [&](const sql::ScanNeed::Filter& filter) {
    const auto& steps = filter.attribute.look_ups();
    if (filter.values == 0 || filter.attribute.column_id() != key.column_id()) return false;
    return last == nullptr ? key.is_whole() && steps.empty()
                           : !steps.empty() && Lowercase(steps.rbegin()->table()) == last->table() &&
                                 std::ranges::contains(last->columns(), Lowercase(steps.rbegin()->column()));
  };
  return std::ranges::any_of(sample.scan.filters, tests_it) ||
         catalog::ColumnWithId(table.columns, key.column_id()).type() == "BOOLEAN";
}

class SoundedRules : public SummaryRules {
 public:
  SoundedRules(const Situation& situation, const BuildTools& tools, Sounding& sounding)
      : table_(situation.table), traits_(UsualTraits(situation)), sample_(sounding.sample()) {
    std::vector<sql::SummaryKey> keys;
    for (const auto& [number, trait] : std::views::enumerate(traits_)) {
      numbers_[trait.SerializeAsString()] = number;
      implied_.push_back(CoveredBy(trait));
      for (const sql::SummaryKey& key : trait.keys()) {
        keys.push_back(key);
        keys_.set(number);
        looking_up_[number] = !key.look_ups().empty();
        const std::string& type = catalog::ColumnWithId(table_.columns, key.column_id()).type();
        times_[number] = (type == "DATE" && key.is_whole()) || (key.grain() != 0 && key.grain() < sql::kSignGrain);
        of_column_[key.column_id()].set(number);
      }
      for (const Measure& measure : trait.measures()) {
        counts_[number] = measure.kind() == Measure::DISTINCT_COUNT;
        if (measure.kind() == Measure::DISTINCT_SET) sets_.emplace_back(number, measure.column_ids(0));
      }
    }
    std::vector<sql::SummaryKey> all = keys;
    for (const Situation::Index& index : situation.indexes)
      all.append_range(std::array{WholeKey(index.column), WholeKey(table_.options.cluster_by(0))});
    in_sample_ = sounding.Prepare(all, LikelyKeys(situation), tools);
    const auto pairs = in_sample_ | std::views::drop(keys.size()) | std::views::chunk(2);
    for (const auto& [index, pair] : std::views::zip(situation.indexes, pairs))
      lying_together_[index.column] = sample_.ShareAgreeing(pair[0].value(), pair[1].value());
    in_sample_.resize(keys.size());
    first_twins_.resize(keys.size());
    determined_.resize(keys.size() * keys.size());
    FindUsualFilters(situation.samples);
  }

  Traits Keys() override { return keys_; }
  Traits TraitsOf(const Definition& summary) override { return CoveredBy(sql::SummaryOf(summary)); }

  double CostOfCounting(const Definition& need) override {
    double cost = 0;
    for (const Summary needed = sql::SummaryOf(need); const Measure& measure : needed.measures()) {
      if (!IsDistinct(measure)) continue;
      const bool is_number = sql::CanCountBySets(catalog::ColumnWithId(table_.columns, measure.column_ids(0)));
      cost += is_number ? kCostOfCountingNumber : kCostOfCountingText;
    }
    return cost;
  }

  std::vector<Wish> WaysFor(const Sample& sample) override {
    const Summary needed = sql::SummaryOf(sample.summary.value());
    Wish plain;
    std::vector<Measure> counts;
    for (const Summary& trait : Split(needed)) {
      if (!trait.measures().empty() && IsDistinct(trait.measures(0))) {
        counts.push_back(trait.measures(0));
      } else if (const auto implied = ImpliedBy(trait)) {
        plain.needed |= *implied;
      } else {
        return {};
      }
    }
    std::vector<Wish> ways = {plain};
    for (const Measure& count : counts) {
      const std::vector<Wish> own = WaysToCount(count, sample, needed, plain.needed);
      std::vector<Wish> both;
      for (const auto& [one, other] : std::views::cartesian_product(ways, own) | std::views::take(kMostWays))
        both.emplace_back(one.needed | other.needed, one.spoilers | other.spoilers, one.members | other.members,
                          one.cost_of_cell + other.cost_of_cell, one.cost_of_member + other.cost_of_member);
      ways = std::move(both);
    }
    std::erase_if(ways, [&](const Wish& way) {
      return !way.IsMetBy(way.needed) ||
             CellsOf(way.needed & keys_, Care::kGuess).burden.cells > 2 * kMostCellsForEachRow;
    });
    return ways;
  }

  Burden BurdenOf(const Traits& traits, Care care) override {
    const Traits keys = traits & keys_;
    const Cells& cells = CellsOf(keys, care);
    Traits measures = traits & ~cells.implied;
    Burden burden = cells.burden;
    for (const auto& [number, counted] : sets_) {
      if (!measures[number]) continue;
      measures &= ~implied_[number];
      const Traits members = KeysOf(counted);
      burden.bytes += std::min(kBytesOfMember * CellsOf(keys | members, care).burden.cells,
                               burden.cells * (kBytesOfBitmap + (ValuesOf(members) / 8)));
      burden.upkeep += kUpkeepOfSet;
    }
    const auto count = static_cast<double>(measures.count());
    burden.bytes += burden.cells * kBytesOfMeasure * count;
    burden.upkeep +=
        (kUpkeepOfMeasure * count) + (kUpkeepOfDistinctCount * static_cast<double>((measures & counts_).count()));
    if (count > kMostMeasures) burden.upkeep = HUGE_VAL;
    return burden;
  }

  double MembersOf(const Traits& keys, const Traits& members, Care care) override {
    return std::min(CellsOf((keys | members) & keys_, care).burden.cells,
                    CellsOf(keys & keys_, care).burden.cells * (1 + (ValuesOf(members) / 64)));
  }

  std::vector<Traits> WholeColumnsOf(const Traits& keys) override {
    std::vector<Traits> wholes;
    for (const auto& [column, own] : of_column_) {
      if ((keys & own).any() && (keys & own) != own) wholes.push_back(KeysOf(column));
    }
    return wholes;
  }

  std::vector<Traits> TwinsOf(const Traits& keys) override {
    std::vector<Traits> twins;
    for (const size_t other : EachKey(~keys)) {
      const sql::SummaryKey& key = traits_[other].keys(0);
      const auto is_twin = [&](size_t number) { return FirstTwinOf(number) == FirstTwinOf(other); };
      const bool is_plain = key.look_ups().empty() && key.grain() < sql::kSignGrain;
      // Keys that have one class in the sample may have nothing else in common.
      if (is_plain && sample_.CodesOf(in_sample_[other].value()).size() > 1 &&
          std::ranges::any_of(EachKey(keys), is_twin))
        twins.push_back(implied_[other]);
    }
    return twins;
  }

  std::vector<std::pair<Traits, double>> UsualFilters() override { return usual_filters_; }

  double ShareLyingTogether(catalog::ColumnId sought) override { return lying_together_.at(sought); }

  Definition Define(const Traits& traits) override {
    Summary all;
    for (size_t number = 0; number < traits_.size(); ++number) {
      if (traits[number]) all.MergeFrom(traits_[number]);
    }
    return sql::DefineSummary(std::move(all), table_);
  }

 private:
  // What some keys take without any measure.
  struct Cells {
    Burden burden{.cells = 1};  // That of keys which the sample lacks is too high for any summary.
    Traits implied;
  };

  void FindUsualFilters(std::span<const Sample> samples) {
    std::map<size_t, double> queries;
    double all = 0;
    for (const Sample& sample : samples) {
      all += sample.weight;
      for (const Summary& trait : sample.summary ? Split(sql::SummaryOf(*sample.summary)) : std::vector<Summary>()) {
        const auto number = trait.keys().empty() ? std::nullopt : NumberOf(trait);
        if (number && IsFilteredBy(sample, trait.keys(0), table_)) queries[*number] += sample.weight;
      }
    }
    for (const auto [number, own] : queries) {
      if (own >= kLeastShareOfUsualFilter * all) usual_filters_.emplace_back(implied_[number], own / all);
    }
    std::ranges::stable_sort(usual_filters_, std::greater(), &std::pair<Traits, double>::second);
  }

  double ValuesOf(const Traits& keys) { return CellsOf(keys, Care::kEstimate).burden.cells * sample_.rows_of_lot(); }

  std::vector<size_t> EachKey(const Traits& traits) const {
    return std::views::iota(size_t{0}, in_sample_.size()) | std::views::filter([&](size_t i) { return traits[i]; }) |
           std::ranges::to<std::vector>();
  }

  Traits CoveredBy(const Summary& held) const {
    Traits covered;
    for (const auto& [number, trait] : std::views::enumerate(traits_)) covered[number] = sql::Covers(held, trait);
    return covered;
  }

  std::optional<size_t> NumberOf(const Summary& trait) const {
    const auto number = numbers_.find(trait.SerializeAsString());
    return number != numbers_.end() ? std::optional(number->second) : std::nullopt;
  }
  std::optional<Traits> ImpliedBy(const Summary& trait) const {
    return NumberOf(trait).transform([&](size_t number) { return implied_[number]; });
  }
  // Returns the keys that the whole column has. Each key and each counted column brings that trait with it.
  Traits KeysOf(catalog::ColumnId column) const {
    const auto own = of_column_.find(column);
    return own != of_column_.end() ? own->second : Traits();
  }

  bool Determines(size_t key, size_t other) {
    std::optional<bool>& known = determined_[(key * in_sample_.size()) + other];
    if (!known)
      known = in_sample_[key] && in_sample_[other] && sample_.Determines(*in_sample_[key], *in_sample_[other]);
    return *known;
  }

  // Whether a value of the counted column may lie in several classes of the key, as far as a state's facts can tell.
  bool Spans(size_t counted, const sql::SummaryKey& key) {
    const auto number = NumberOf(TraitOf(key.look_ups().empty() ? key : WholeKey(key.column_id())));
    return !number || !Determines(counted, *number);
  }

  // As a key, as a set, or by adding the cells' counts.
  std::vector<Wish> WaysToCount(const Measure& count, const Sample& sample, const Summary& needed, const Traits& keys) {
    const auto counted = NumberOf(TraitOf(WholeKey(count.column_ids(0))));
    if (!counted) return {};
    std::vector<Wish> ways = {{implied_[*counted], {}, {}, kCostOfValueAsKey, 0}};
    const Traits members = KeysOf(count.column_ids(0));
    if (const auto set = ImpliedBy(TraitOf(sql::AsSet(count))))
      ways.emplace_back(*set, Traits(), members, kCostOfSet, kCostOfMember);
    if (count.kind() == Measure::DISTINCT_SET) return ways;
    const auto counts = ImpliedBy(TraitOf(count));
    const auto spoils = [&](const sql::SummaryKey& key) {
      return sample.scan.open_keys.contains(key.column_id()) && Spans(*counted, key);
    };
    if (!counts || std::ranges::any_of(needed.keys(), spoils)) return ways;
    // Any key of the counted column would be made a whole one.
    Wish& adding = ways.emplace_back(*counts, members);
    for (const size_t number : EachKey(~keys & ~members))
      adding.spoilers[number] = Spans(*counted, traits_[number].keys(0));
    return ways;
  }

  const Cells& CellsOf(const Traits& keys, Care care) {
    const auto [known, is_new] = cells_[std::to_underlying(care)].try_emplace(keys);
    Cells& cells = known->second;
    if (!is_new) return cells;
    Traits finest = keys;
    for (const size_t number : EachKey(keys)) {
      cells.implied |= implied_[number];
      if (finest[number]) (finest &= ~implied_[number]).set(number);
    }
    if (!std::ranges::all_of(EachKey(finest), [&](size_t number) { return in_sample_[number].has_value(); }))
      return cells;
    cells.burden.cells = Count(finest, care) / sample_.rows_of_lot();
    cells.burden.upkeep += kUpkeepOfCellForEachRow * cells.burden.cells;
    for (const auto& [column, own] : of_column_) {
      const Traits held = finest & own;
      if (held.none()) continue;
      cells.burden.bytes += kBytesOfKey * cells.burden.cells;
      if ((held & looking_up_).none()) continue;
      const double share_of_move = IsTime(column) ? 0 : kClassesOfMove / Count(held, Care::kEstimate);
      cells.burden.upkeep += kUpkeepOfLookUp + std::min(kUpkeepOfMovingAll * share_of_move, kMostUpkeepOfMoves) +
                             (kUpkeepOfMember * ValuesOf(own));
    }
    return cells;
  }

  // Keys that follow from others are left out, so that they cannot change the estimate by chance.
  double Count(const Traits& keys, Care care) {
    Traits twins;
    for (const size_t number : EachKey(keys)) twins.set(FirstTwinOf(number));
    const std::vector<size_t> numbers = EachKey(twins);
    std::vector<RowSample::Key> in_sample;
    for (const size_t number : numbers) {
      const auto tells = [&](size_t other) { return other != number && twins[other] && Determines(other, number); };
      twins[number] = std::ranges::none_of(numbers, tells);
      if (twins[number]) in_sample.push_back(in_sample_[number].value());
    }
    std::ranges::sort(in_sample);
    return care == Care::kGuess ? sample_.GuessCells(in_sample) : sample_.Cells(in_sample);
  }

  size_t FirstTwinOf(size_t key) {
    size_t& first = first_twins_[key];
    while (first < key && !(Determines(key, first) && Determines(first, key))) ++first;
    return first;
  }

  // A calendar does not change.
  bool IsTime(catalog::ColumnId column) {
    return std::ranges::any_of(
        std::views::cartesian_product(EachKey(KeysOf(column)), EachKey(times_)),
        [&](const auto& pair) { return FirstTwinOf(get<0>(pair)) == FirstTwinOf(get<1>(pair)); });
  }

  const catalog::TableDefinition& table_;
  const std::vector<Summary> traits_;
  RowSample& sample_;
  std::vector<std::optional<RowSample::Key>> in_sample_;  // For each of the keys, which come first.
  std::vector<Traits> implied_;                           // By each trait, which includes itself.
  std::map<std::string, size_t> numbers_;
  Traits keys_;
  Traits looking_up_;
  Traits times_;
  Traits counts_;
  std::vector<std::pair<size_t, catalog::ColumnId>> sets_;
  std::map<catalog::ColumnId, Traits> of_column_;
  std::vector<std::pair<Traits, double>> usual_filters_;
  std::map<catalog::ColumnId, double> lying_together_;
  std::vector<std::optional<bool>> determined_;             // For each pair of keys.
  std::vector<size_t> first_twins_;                         // For each key, as far as that has been sought.
  std::array<std::unordered_map<Traits, Cells>, 2> cells_;  // By Care.
};

}  // namespace

std::unique_ptr<SummaryRules> RulesOfSummaries(const Situation& situation, const BuildTools& tools,
                                               Sounding& sounding) {
  return std::make_unique<SoundedRules>(situation, tools, sounding);
}

}  // namespace varve::coordinator
