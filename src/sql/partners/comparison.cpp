#include "sql/partners/comparison.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/metrics.h"
#include "catalog/files/file_bounds.h"
#include "catalog/files/masked_file.h"
#include "embedded/column_type.h"
#include "sql/content_names.h"
#include "sql/keys/passing_keys.h"
#include "sql/summary/hashes.h"
#include "sql/summary/integer_text.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::LiveFile;
using catalog::Predicate;
using catalog::pb::Column;
using catalog::pb::DataFile;

// Added rows that repeat a key more often are grouped first, so that a key which both tables repeat makes no product.
constexpr int64_t kMostUngroupedRepeats = 16;
// Against at most this multiple of their rows, added rows are joined by a hash of their keys, which is cheaper to move.
// Against more they keep their keys, by which those rows are sieved.
constexpr uint64_t kMostRowsPerHashedRow = 8;
// Real data has a few rows that disagree. Where there are more, the columns do not mean the same.
constexpr int64_t kMostExceptedBreaks = 1000;
constexpr size_t kMostStrays = 256;
constexpr Duration kPatienceOnceBegun = 10s;
// Times that lie further apart narrow too little to repay their proof.
constexpr int64_t kWidestDays = 400;

// It says whether a pair of partners breaks the agreement, and how far their values lie apart.
std::string TestsOf(size_t number, const duckdb::LogicalType& type) {
  const std::string value = fmt::format("value{}", number);
  const std::string low = fmt::format("low{}", number);
  const std::string high = fmt::format("high{}", number);
  if (!AgreesByDistance(type)) {
    return fmt::format(
        "count(*) FILTER (CASE WHEN {0} IS NULL THEN {1} IS NOT NULL ELSE gap{3} OR {1} <> {0} OR {2} <> {0} END), "
        "min(0), max(0)",
        value, low, high, number);
  }
  const auto number_of = [&](const std::string& time) { return IntegerText(time, type) + "::HUGEINT"; };
  return fmt::format(
      "count(*) FILTER (gap{3} OR {0} IS NULL OR NOT (isfinite({0}) AND isfinite({1}) AND isfinite({2}))), "
      "min({4} - {6}), max({4} - {5})",
      value, low, high, number, number_of(value), number_of(low), number_of(high));
}

struct Comparison {
  std::shared_ptr<const catalog::Table> TableOf(size_t side) const { return Unwatched(sides[side].table); }

  // Returns those of the other side's files whose statistics allow a key of `added`.
  DataFiles PossiblePartners(size_t side, const DataFiles& added,
                             const absl::flat_hash_set<catalog::FileId>& others) const {
    Predicate within{.kind = Predicate::Kind::kAnd};
    for (const auto [own, other] : std::views::zip(sides[side].keys, sides[1 - side].keys)) {
      const auto bounds = probes.BoundsOf(*TableOf(side), own.id());
      catalog::Bounds all = catalog::Bounds::OfNoRows();
      for (const DataFile& file : added) all.Include(bounds->at(file.id()));
      if (own.has_absent_value() || !all.Has(catalog::Bounds::kHasMin) || !all.Has(catalog::Bounds::kHasMax)) continue;
      within.children.push_back({.kind = Predicate::Kind::kRange,
                                 .column = other.id(),
                                 .lower = {{std::string(all.min.view())}},
                                 .upper = {{std::string(all.max.view())}}});
    }
    DataFiles files;
    for (const LiveFile& live : TableOf(1 - side)->Prune(within)) {
      if (others.contains(catalog::DataId(live.file))) files.push_back(catalog::Unmasked(live.file));
    }
    return files;
  }

  // Keys that only hash alike make partners that are none, and those can only break an agreement.
  static std::string HashOf(const std::vector<std::string>& keys) {
    return fmt::format("CASE WHEN {} IS NOT NULL THEN {} END", fmt::join(keys, " IS NOT NULL AND "),
                       SelectorText(fmt::to_string(fmt::join(keys, ", "))));
  }

  // It gives the most rows that have one key.
  Probe ProbeOfRepeats(size_t side, const DataFiles& added) const {
    const auto keys = std::views::iota(0UZ, sides[side].keys.size()) |
                      std::views::transform([](size_t place) { return fmt::format("c{}", place); });
    return {fmt::format("SELECT coalesce(max(n), 0) FROM (SELECT count(*) AS n FROM varve_changed_files(0) "
                        "GROUP BY {})",
                        SelectorText(fmt::to_string(fmt::join(keys, ", ")))),
            {ProbeInput(added, sides[side].keys)}};
  }

  // It gives what TestsOf does, for each finding that holds so far.
  Probe ProbeOf(size_t side, const DataFiles& added, const DataFiles& others, bool is_grouped) const {
    std::array<std::vector<Column>, 2> read;
    const auto name_in = [&](size_t input, const Column& column) {
      const size_t place = std::ranges::find(read[input], column.id(), &Column::id) - read[input].begin();
      if (place == read[input].size()) read[input].push_back(column);
      return fmt::format("c{}", place);
    };
    std::array<std::vector<std::string>, 2> columns;
    for (const size_t input : {0, 1}) {
      for (const Column& key : sides[side ^ input].keys) columns[input].push_back(name_in(input, key));
      if (StoredRowsOf(others) <= kMostRowsPerHashedRow * StoredRowsOf(added))
        columns[input] = {HashOf(columns[input])};
      for (auto [number, key] : std::views::enumerate(columns[input])) key += fmt::format(" AS key{}", number);
    }
    std::vector<std::string> tests;
    for (const Finding& finding : findings) {
      if (!finding.holds) continue;
      const char* extremes = is_grouped ? "min({0}) AS low{1}, max({0}) AS high{1}, count({0}) < count(*) AS gap{1}"
                                        : "{0} AS low{1}, {0} AS high{1}, {0} IS NULL AS gap{1}";
      columns[0].push_back(fmt::format(fmt::runtime(extremes), name_in(0, finding.pair[side]), tests.size()));
      columns[1].push_back(fmt::format("{} AS value{}", name_in(1, finding.pair[1 - side]), tests.size()));
      tests.push_back(TestsOf(tests.size(), embedded::ParseType(finding.pair[0].type())));
    }
    return {fmt::format("SELECT unnest([{}]::HUGEINT[]) FROM (SELECT {} FROM varve_changed_files(1)) "
                        "NATURAL JOIN (SELECT {} FROM varve_changed_files(0){})",
                        fmt::join(tests, ", "), fmt::join(columns[1], ", "), fmt::join(columns[0], ", "),
                        is_grouped ? " GROUP BY ALL" : ""),
            {ProbeInput(added, read[0]), ProbeInput(others, read[1])}};
  }

  // False if the probe gives nothing.
  bool Compare(size_t side, const DataFiles& added, const DataFiles& others) const {
    static metrics::Counter compared("agreement_probes_total", "Queries that compared the columns of joined rows");
    if (others.empty()) return true;
    compared.Add();
    // Grouping a few rows costs less than asking whether they need it.
    bool is_grouped = StoredRowsOf(added) <= kFewComparedRows;
    if (!is_grouped) {
      const auto repeats = probes.Ask(ProbeOfRepeats(side, added));
      if (!repeats) return false;
      is_grouped = repeats->at(0).GetValue<int64_t>() > kMostUngroupedRepeats;
      probes.RaisePatience(kPatienceOnceBegun);  // Or a slow first probe would always keep the second from starting.
    }
    const auto answer = probes.Ask(ProbeOf(side, added, others, is_grouped));
    if (!answer) return false;
    for (auto next = answer->begin(); Finding& finding : findings) {
      if (!finding.holds) continue;
      const auto breaks = next[0].GetValue<int64_t>();
      const bool are_excepted = breaks > 0 && breaks <= kMostExceptedBreaks && AddStrays(finding, side, added, others);
      Note(finding, side, breaks == 0 || are_excepted, next[1], next[2]);
      next += 3;
    }
    return true;
  }

  // Gives the finding both values of all partners that disagree. False if that cannot save it.
  bool AddStrays(Finding& finding, size_t side, const DataFiles& added, const DataFiles& others) const {
    const duckdb::LogicalType type = embedded::ParseType(finding.pair[0].type());
    if (!type.IsIntegral() && !SuitsKeyList(type)) return false;
    std::array<std::vector<Column>, 2> read;
    for (const size_t input : {0, 1}) {
      read[input] = sides[side ^ input].keys;
      if (std::ranges::contains(read[input], finding.pair[side ^ input].id(), &Column::id)) return false;
      read[input].push_back(finding.pair[side ^ input]);
    }
    const auto found =
        probes.Ask({fmt::format("SELECT DISTINCT * FROM (SELECT unnest([own, other]) AS stray "
                                "FROM (SELECT * RENAME (c{0} AS other) FROM varve_changed_files(1)) "
                                "NATURAL JOIN (SELECT DISTINCT * RENAME (c{0} AS own) FROM varve_changed_files(0)) "
                                "WHERE own IS DISTINCT FROM other) WHERE stray IS NOT NULL LIMIT {1}",
                                sides[side].keys.size(), kMostStrays + 1),
                    {ProbeInput(added, read[0]), ProbeInput(others, read[1])}});
    if (!found) return false;
    if (!finding.agreement) finding.agreement.emplace();
    std::vector<duckdb::Value>& strays = finding.agreement->strays;
    for (const duckdb::Value& stray : *found) {
      // A copy of a text would share its memory with the statement's.
      const memory::WorkingFor shared(memory::kNobody);
      if (std::ranges::contains(strays, stray)) continue;
      const bool is_text = stray.type() == duckdb::LogicalType::VARCHAR;
      strays.push_back(is_text ? duckdb::Value(std::string(duckdb::StringValue::Get(stray))) : stray);
    }
    return strays.size() <= kMostStrays;
  }

  // The distances are those of the other side's values from the values of `side`.
  static void Note(Finding& finding, size_t side, bool is_unbroken, const duckdb::Value& least,
                   const duckdb::Value& most) {
    if (least.IsNull()) return;
    const int64_t widest = kWidestDays * (IsTimestamp(embedded::ParseType(finding.pair[0].type())) ? kMicrosOfDay : 1);
    const auto is_near = [&](const duckdb::Value& distance) {
      return duckdb::HugeIntValue::Get(distance) >= -widest && duckdb::HugeIntValue::Get(distance) <= widest;
    };
    finding.holds = is_unbroken && is_near(least) && is_near(most);
    if (!finding.holds) return;
    Agreement seen{least.GetValue<int64_t>(), most.GetValue<int64_t>()};
    if (side == 1) seen = {-seen.most, -seen.least};
    if (!finding.agreement) finding.agreement = seen;
    finding.agreement->least = std::min(finding.agreement->least, seen.least);
    finding.agreement->most = std::max(finding.agreement->most, seen.most);
  }

  Probes& probes;
  const JoinedSides& sides;
  std::vector<Finding>& findings;
};

}  // namespace

bool Finding::IsOf(const ColumnPair& other) const {
  return ContentName(pair[0]) == ContentName(other[0]) && ContentName(pair[1]) == ContentName(other[1]);
}

uint64_t StoredRowsOf(std::span<const DataFile> files) {
  return std::ranges::fold_left(files | std::views::transform(&DataFile::row_count), uint64_t{0}, std::plus());
}

bool CompareWithPartners(Probes& probes, const JoinedSides& sides, size_t side, const DataFiles& added,
                         const absl::flat_hash_set<catalog::FileId>& others, std::vector<Finding>& findings) {
  const Comparison comparison{probes, sides, findings};
  return comparison.Compare(side, added, comparison.PossiblePartners(side, added, others));
}

}  // namespace varve::sql
