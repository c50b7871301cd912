#include "sql/engine/summary_spreads.h"

#include <fmt/ranges.h>

#include "sql/engine/summary_pieces.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/held_rows.h"
#include "sql/summary/integer_text.h"

namespace varve::sql {
namespace {

using Texts = std::vector<std::string>;

constexpr size_t kMostTextsAtOnce = 60;
constexpr double kMostValuesForEachListed = 1.5;
// Once so many values differ in a key, and such a share of all, it is taken to be so everywhere and searched no more.
constexpr int64_t kFewestForEverywhere = 1000;
constexpr int64_t kValuesForEachThatSpans = 16;

constexpr uint64_t kRowsOfSlice = 1 << 23;
// Each is a query on all workers, and reads whole files that may span many. So slices grow with their table, to half
// the size of a build's pieces.
constexpr uint64_t kMostSlices = 128;
// Each slice of hashes reads the whole column, so those are fewer and larger.
constexpr uint64_t kRowsOfHashedSlice = 1 << 25;
constexpr uint64_t kMostHashedSlices = 16;
constexpr uint64_t kRowsOfSample = 1 << 20;
// Fewer values that differ may be mistakes, which someone will mend. Only a local spread is then looked at again.
constexpr int64_t kFewestInSample = 3;

// `rows` is the answer to a SpreadsQuery, and `bit` is the place of one of its texts.
int64_t ValuesThatSpan(const Integers& rows, int64_t bit) {
  int64_t values = 0;
  for (const auto row : rows | std::views::chunk(4)) values += ((row[0] >> bit) & 1) * row[1];
  return values;
}

double LengthOf(const IntegerSet& set) {
  double length = 0;
  for (const auto& [low, high] : set.ranges) length += static_cast<double>(high) - static_cast<double>(low) + 1;
  return length;
}

}  // namespace

std::vector<std::string> SpreadSearch::Slices() const {
  const uint64_t rows = target_.table().row_count();
  if (IsIntegerOrDate(target_.TypeOf(counted_)))
    return RangesOfColumn(target_.table(), counted_, std::min(rows / kRowsOfSlice + 1, kMostSlices));
  const uint64_t count = std::min(rows / kRowsOfHashedSlice + 1, kMostHashedSlices);
  Texts slices;
  for (uint64_t slice = 0; slice < count; ++slice)
    slices.push_back(count == 1 ? "true"
                                : fmt::format("hash(facts.{}) % {} = {}", TextOfColumn(counted_), count, slice));
  return slices;
}

// Finding where values differ makes a group of each, which costs ten times as much as counting them. So a sample
// first shows the texts that differ everywhere, and for the others a count shows the slices that need no search.
void SpreadSearch::SearchAll(const std::set<std::string>& texts, const RunJobs& run_jobs) {
  if (texts.empty()) return;
  const Texts slices = Slices();
  if (slices.size() == 1) return Search(texts, {slices.front()});
  SearchSample(texts);
  const bool counts_first = IsIntegerOrDate(target_.TypeOf(counted_));
  for (const Texts& some : OpenAmong(texts)) {
    std::vector<std::shared_ptr<const Integers>> answers(slices.size());
    run_jobs(slices.size(), [&](const SummaryTarget& target, size_t number) {
      if (counts_first && target.Ask(ExcessQuery(some, slices[number]))->at(0) == 0) return;
      answers[number] = target.Ask(QueryOf(some, {slices[number]}));
    });
    for (const auto& rows : answers) {
      if (rows) Note(some, *rows);
    }
  }
}

void SpreadSearch::SearchSample(const std::set<std::string>& texts) {
  const uint64_t values_for_each = (target_.table().row_count() / kRowsOfSample) + 1;
  const Probe sample{fmt::format("hash(facts.{}) % {} = 0", TextOfColumn(counted_), values_for_each)};
  for (const Texts& some : OpenAmong(texts)) {
    const std::shared_ptr<const Integers> rows = target_.Ask(QueryOf(some, sample));
    Note(some, *rows);
    // Few values may differ, as when one line in a hundred is voided. But if they do so in most weeks, then queries
    // have nothing to gain from knowing which.
    IntegerSet all;
    for (const auto row : *rows | std::views::chunk(4)) {
      if (row[2] != kNoInteger && row[2] <= row[3]) Include(all, {row[2], row[3]});
    }
    for (const auto& [bit, text] : std::views::enumerate(some)) {
      if (ValuesThatSpan(*rows, bit) >= kFewestInSample && 2 * LengthOf(found_[text]) > LengthOf(all))
        Include(found_[text], {kNoInteger, INT64_MAX});
    }
  }
}

// A value whose rows differ in any of the texts is counted in several groups.
Probe SpreadSearch::ExcessQuery(const Texts& texts, const std::string& condition) const {
  const std::string count = fmt::format("SELECT count(DISTINCT facts.{}) AS n FROM {} WHERE {}", TextOfColumn(counted_),
                                        FactsText(target_.definition()), condition);
  return {fmt::format("SELECT (SELECT coalesce(sum(n), 0) FROM ({0} GROUP BY {1}))::BIGINT - ({0})", count,
                      fmt::join(texts, ", "))};
}

void SpreadSearch::SearchAmong(const std::set<std::string>& texts, const Probe& values) {
  if (const Probe condition = HasValueAmong(values); !condition.text.empty()) Search(texts, condition);
}

void SpreadSearch::SearchIn(const std::set<std::string>& texts, const Held& rows) {
  for (const Texts& some : OpenAmong(texts)) {
    const std::string query = SpreadsQuery(target_.definition(), counted_, some, enclosing_, "true", rows->Text());
    Note(some, *target_.Ask({.text = query, .held = {rows}}));
  }
}

Probe SpreadSearch::HasValueAmong(const Probe& values) const {
  // Rising numbers lie in a few narrow ranges, by which statistics skip most of the table.
  const duckdb::LogicalType type = target_.TypeOf(counted_);
  const bool has_ranges = type.IsIntegral() && HasIntegers(type);
  const auto ends = target_.Ask(
      {fmt::format("SELECT min(n), max(n), count(*) FROM "
                   "(SELECT DISTINCT {} AS n FROM ({}) AS listed(value) WHERE value IS NOT NULL) GROUP BY n >> 16",
                   has_ranges ? "value::BIGINT" : "0::BIGINT", values.text),
       values.inputs, values.held});
  if (ends->empty()) return {};
  IntegerSet ranges;
  double listed = 0;
  for (const auto range : *ends | std::views::chunk(3)) {
    Include(ranges, {range[0], range[1]});
    listed += static_cast<double>(range[2]);
  }
  double within = 0;
  for (const auto& [low, high] : ranges.ranges) within += static_cast<double>(high) - static_cast<double>(low) + 1;
  const std::string column = "facts." + TextOfColumn(counted_);
  const std::string in_ranges = has_ranges ? WithinText(column, type, ranges) : "true";
  // A load's baskets fill their range, and then need not be sent to the workers.
  if (has_ranges && within <= kMostValuesForEachListed * listed) return {in_ranges};
  return {fmt::format("{} AND {} IN (SELECT DISTINCT * FROM ({}))", in_ranges, column, values.text), values.inputs,
          values.held};
}

std::vector<Texts> SpreadSearch::OpenAmong(const std::set<std::string>& texts) {
  const auto is_open = [&](const std::string& text) { return !IsEverywhere(found_[text]); };
  const Texts open(std::from_range, texts | std::views::filter(is_open));
  return open | std::views::chunk(kMostTextsAtOnce) | std::ranges::to<std::vector<Texts>>();
}

Probe SpreadSearch::QueryOf(const Texts& texts, const Probe& condition) const {
  return {SpreadsQuery(target_.definition(), counted_, texts, enclosing_, condition.text), condition.inputs};
}

void SpreadSearch::Search(const std::set<std::string>& texts, const Probe& condition) {
  for (const Texts& some : OpenAmong(texts)) Note(some, *target_.Ask(QueryOf(some, condition)));
}

void SpreadSearch::Note(const Texts& texts, const Integers& rows) {
  const duckdb::LogicalType type = enclosing_ == 0 ? duckdb::LogicalType::BIGINT : target_.TypeOf(enclosing_);
  for (const auto& [bit, text] : std::views::enumerate(texts)) {
    int64_t values = 0;
    for (const auto row : rows | std::views::chunk(4)) {
      values += row[1];
      if (((row[0] >> bit) & 1) != 0) Include(found_[text], Enclosing(row[2], std::max(row[2], row[3]), type));
    }
    const int64_t spanning = ValuesThatSpan(rows, bit);
    if (spanning >= kFewestForEverywhere && spanning * kValuesForEachThatSpans >= values)
      Include(found_[text], {kNoInteger, INT64_MAX});
  }
}

void SpreadSearch::AddTo(const pb::Summary& summary, pb::SummaryFacts& facts) {
  for (const SummaryKey& key : summary.keys()) {
    IntegerSet ranges = SpreadOf(facts, counted_, key.column_id());
    for (const IntegerSet::Range& range : found_[SpreadText(key)].ranges) Include(ranges, range);
    SetSpread(facts, counted_, key.column_id(), ranges);
  }
  auto& greatest = *facts.mutable_greatest();
  greatest.erase(std::ranges::remove(greatest, counted_, &pb::SummaryFacts::Greatest::counted_id).begin(),
                 greatest.end());
  if (const catalog::pb::ColumnStats stats = target_.table().Summarize(counted_); stats.has_max()) {
    pb::SummaryFacts::Greatest& added = *greatest.Add();
    added.set_counted_id(counted_);
    added.set_order_key(stats.max());
    // The table's bounds also cover the files that await collection.
    if (!MayStillHave(target_.table(), added)) greatest.RemoveLast();
  }
}

pb::SummaryFacts FindFacts(const SummaryTarget& target, const pb::Summary& summary,
                           std::span<const SummaryAndState> others, std::span<const pb::Summary* const> unbuilt,
                           const RunJobs& run_jobs) {
  pb::SummaryFacts facts;
  facts.set_enclosing_id(EnclosingColumn(summary, target.definition()));
  for (const catalog::ColumnId counted : CountedColumns(summary)) {
    SpreadSearch search(target, counted, facts.enclosing_id());
    std::set<std::string> unknown(std::from_range, summary.keys() | std::views::transform(SpreadText));
    std::set<std::string> wanted = unknown;
    for (const pb::Summary* next : unbuilt) {
      if (std::ranges::contains(CountedColumns(*next), counted) &&
          EnclosingColumn(*next, target.definition()) == facts.enclosing_id())
        wanted.insert_range(next->keys() | std::views::transform(SpreadText));
    }
    for (const auto& [other, state] : others) {
      if (!std::ranges::contains(CountedColumns(other), counted)) continue;
      std::set<std::string> taken;
      for (const SummaryKey& key : other.keys()) {
        const IntegerSet ranges = SpreadOf(FactsOf(state), counted, key.column_id());
        const bool is_of_use =
            FactsOf(state).enclosing_id() == facts.enclosing_id() || ranges.ranges.empty() || IsEverywhere(ranges);
        if (is_of_use) wanted.erase(SpreadText(key));
        if (!is_of_use || unknown.erase(SpreadText(key)) == 0) continue;
        SetSpread(facts, counted, key.column_id(), ranges);
        if (!IsEverywhere(ranges)) taken.insert(SpreadText(key));
      }
      // The other state knows nothing of its tail.
      if (taken.empty()) continue;
      search.SearchAmong(taken, {fmt::format("SELECT facts.{} FROM {} WHERE {}", TextOfColumn(counted),
                                             FactsText(target.definition()), TailText(state.stored.state()))});
    }
    if (!unknown.empty()) search.SearchAll(wanted, run_jobs);
    search.AddTo(summary, facts);
  }
  return facts;
}

}  // namespace varve::sql
