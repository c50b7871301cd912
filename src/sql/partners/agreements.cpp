#include "sql/partners/agreements.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <ranges>

#include "base/metrics.h"
#include "catalog/files/file_bounds.h"
#include "catalog/files/masked_file.h"
#include "embedded/column_type.h"
#include "sql/content_names.h"
#include "sql/summary/integer_text.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::LiveFile;
using catalog::Predicate;
using catalog::pb::Column;
using catalog::pb::DataFile;
using Sides = std::array<JoinedFiles, 2>;

// Comparing a row with its partners costs about as much as sieving so many rows by a join's keys. A file is compared
// once the queries that lacked it have sieved that many rows for each of its own, so a rare join pays for no proof.
constexpr double kSievedRowsPerComparedRow = 120;
// Added rows that repeat a key more often are grouped first, so that a key which both tables repeat makes no product.
constexpr int64_t kMostUngroupedRepeats = 16;
// Against at most this multiple of their rows, added rows are joined by a hash of their keys, which is cheaper to move.
// Against more they keep their keys, by which those rows are sieved.
constexpr uint64_t kMostRowsPerHashedRow = 8;
// Each further pair makes every probe read two more columns.
constexpr size_t kMostPairs = 6;
// One query proves at most so many rows, or one file.
constexpr uint64_t kMostRowsOfQuery = 1'000'000;
// Other queries wait for a probe of so few rows, as those of the last loads are.
constexpr uint64_t kMostAwaitedRows = 50'000;
constexpr Duration kLongestWait = 300ms;
constexpr Duration kPatienceOnceBegun = 10s;
// The rows that broke an agreement may have been corrected by then.
constexpr Duration kLongestRefusal = 30min;
// Times that lie further apart narrow too little to repay their proof.
constexpr int64_t kWidestDays = 400;
constexpr size_t kBytesOfProof = 64 << 10;

struct Finding {
  bool IsOf(const ColumnPair& other) const {
    return ContentName(pair[0]) == ContentName(other[0]) && ContentName(pair[1]) == ContentName(other[1]);
  }

  ColumnPair pair;
  bool holds = true;
  std::optional<Agreement> agreement;  // It is empty until a row has had a partner.
};

// Each finding is true of all partners among `files`.
struct Proof {
  const Finding* FindingOf(const ColumnPair& pair) const {
    const auto found = std::ranges::find_if(findings, [&](const Finding& one) { return one.IsOf(pair); });
    return found != findings.end() ? &*found : nullptr;
  }
  std::vector<DataFile> Lacking(size_t side, const std::vector<LiveFile>& wanted) const {
    std::vector<DataFile> lacking;
    for (const LiveFile& live : wanted) {
      if (!files[side].contains(catalog::DataId(live.file))) lacking.push_back(catalog::Unmasked(live.file));
    }
    return lacking;
  }
  bool Covers(const Sides& sides) const {
    return Lacking(0, sides[0].files).empty() && Lacking(1, sides[1].files).empty();
  }

  std::array<absl::flat_hash_set<catalog::FileId>, 2> files;
  std::array<catalog::Version, 2> versions{};  // Of the tables that it last grew by.
  std::vector<Finding> findings;
  Instant began = Now();
};

// What a coordinator keeps for two tables and their keys.
struct KnownJoin {
  mutable std::atomic<std::shared_ptr<const Proof>> proof = std::make_shared<const Proof>();
  mutable std::timed_mutex growing;
  mutable std::atomic<bool> is_long_in_growing = false;
  // Under `growing`: the rows that queries have sieved for want of a file, for each of its rows.
  mutable std::array<absl::flat_hash_map<catalog::FileId, double>, 2> sieved;
};

uint64_t RowsOf(std::span<const DataFile> files) {
  return std::ranges::fold_left(files | std::views::transform(&DataFile::row_count), uint64_t{0}, std::plus());
}

std::string NameOf(const JoinedFiles& side) {
  const catalog::TableDefinition& table = side.table->definition();
  std::string name = fmt::format(" {}.{} ", table.id, table.columns_changed);
  for (const Column& key : side.keys) name += ContentName(key);
  return name;
}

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

// One statement's work on a proof.
class Growth {
 public:
  Growth(Probes& probes, catalog::Snapshot& snapshot, const Sides& sides, const KnownJoin& join, Proof proof)
      : probes_(probes), snapshot_(snapshot), sides_(sides), join_(join), proof_(std::move(proof)) {}

  Proof Grow() && {
    for (const size_t side : {0, 1}) {
      const auto live = probes_.BoundsOf(*TableOf(side), sides_[side].keys[0].id());
      const auto is_gone = [&](catalog::FileId id) { return !live->contains(id); };
      if (std::ranges::any_of(proof_.files[side], is_gone)) FollowCompactions(side);
      // A file that the table no longer has could not be compared with the other table's new ones.
      absl::erase_if(proof_.files[side], is_gone);
      absl::erase_if(join_.sieved[side], [&](const auto& file) { return !live->contains(file.first); });
      proof_.versions[side] = TableOf(side)->last_change().value();
    }
    StartWithLargerSide();
    NoteSieving();
    for (const size_t side : {0, 1}) AddFilesOf(side);
    return std::move(proof_);
  }

 private:
  std::shared_ptr<const catalog::Table> TableOf(size_t side) const { return Unwatched(sides_[side].table); }

  std::array<std::vector<DataFile>, 2> Lacking() const {
    return {proof_.Lacking(0, sides_[0].files), proof_.Lacking(1, sides_[1].files)};
  }

  // A compaction of files that are all proved makes only rows that are.
  void FollowCompactions(size_t side) try {
    const auto table = TableOf(side);
    const auto is_proved = [&](const LiveFile& live) {
      return proof_.files[side].contains(catalog::DataId(live.file));
    };
    for (const catalog::VersionChange& change :
         snapshot_.Changes(table->definition().name, proof_.versions[side], table->last_change().value())) {
      if (!change.same_rows || !change.after || change.after->definition().id != table->definition().id ||
          !std::ranges::all_of(change.files.removed, is_proved))
        continue;
      // A masked file also stores rows that the compaction has not brought.
      for (const LiveFile& live : change.files.added) {
        if (!live.file.has_mask()) proof_.files[side].insert(live.file.id());
      }
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): that past is closed or gone, so probes prove the files.
  }

  // While one side has no files, the other's need no comparing.
  void StartWithLargerSide() {
    const auto lacking = Lacking();
    const size_t larger = RowsOf(lacking[0]) > RowsOf(lacking[1]) ? 0 : 1;
    if (!proof_.files[1 - larger].empty()) return;
    for (const DataFile& file : lacking[larger]) proof_.files[larger].insert(file.id());
  }

  // Without a proof, the query would sieve the larger side.
  void NoteSieving() {
    std::array<uint64_t, 2> rows{};
    for (const size_t side : {0, 1}) {
      for (const LiveFile& live : sides_[side].files) rows[side] += live.file.row_count();
    }
    const auto lacking = Lacking();
    const double share = static_cast<double>(std::ranges::max(rows)) /
                         static_cast<double>(std::max<uint64_t>(RowsOf(lacking[0]) + RowsOf(lacking[1]), 1));
    const memory::WorkingFor shared(memory::kNobody);
    for (const size_t side : {0, 1}) {
      for (const DataFile& file : lacking[side]) join_.sieved[side][file.id()] += share;
    }
  }

  // Returns the smallest files of the side that are worth comparing, as far as this query may still compare.
  std::vector<DataFile> NextFilesOf(size_t side) {
    std::vector<DataFile> files = proof_.Lacking(side, sides_[side].files);
    std::erase_if(files,
                  [&](const DataFile& file) { return join_.sieved[side].at(file.id()) < kSievedRowsPerComparedRow; });
    std::ranges::sort(files, {}, &DataFile::row_count);
    size_t count = 0;
    for (; count < files.size() && (rows_ == 0 || rows_ + files[count].row_count() <= kMostRowsOfQuery); ++count)
      rows_ += files[count].row_count();
    files.resize(count);
    return files;
  }

  void AddFilesOf(size_t side) {
    const std::vector<DataFile> added = NextFilesOf(side);
    join_.is_long_in_growing = rows_ > kMostAwaitedRows;
    if (added.empty() || std::ranges::none_of(proof_.findings, &Finding::holds) || !Compare(side, added)) return;
    for (const DataFile& file : added) proof_.files[side].insert(file.id());
  }

  // Returns the proof's files of the other side whose statistics allow a key of `added`.
  std::vector<DataFile> PossiblePartners(size_t side, const std::vector<DataFile>& added) const {
    Predicate within{.kind = Predicate::Kind::kAnd};
    for (const auto [own, other] : std::views::zip(sides_[side].keys, sides_[1 - side].keys)) {
      const auto bounds = probes_.BoundsOf(*TableOf(side), own.id());
      catalog::Bounds all = catalog::Bounds::OfNoRows();
      for (const DataFile& file : added) all.Include(bounds->at(file.id()));
      if (own.has_absent_value() || !all.Has(catalog::Bounds::kHasMin) || !all.Has(catalog::Bounds::kHasMax)) continue;
      within.children.push_back({.kind = Predicate::Kind::kRange,
                                 .column = other.id(),
                                 .lower = {{std::string(all.min.view())}},
                                 .upper = {{std::string(all.max.view())}}});
    }
    std::vector<DataFile> files;
    for (const LiveFile& live : TableOf(1 - side)->Prune(within)) {
      if (proof_.files[1 - side].contains(catalog::DataId(live.file))) files.push_back(catalog::Unmasked(live.file));
    }
    return files;
  }

  // Keys that only hash alike make partners that are none, and those can only break an agreement.
  static std::string HashOf(const std::vector<std::string>& keys) {
    return fmt::format("CASE WHEN {} IS NOT NULL THEN hash({}) END", fmt::join(keys, " IS NOT NULL AND "),
                       fmt::join(keys, ", "));
  }

  // It gives the most rows that have one key.
  Probe ProbeOfRepeats(size_t side, const std::vector<DataFile>& added) const {
    const auto keys = std::views::iota(0UZ, sides_[side].keys.size()) |
                      std::views::transform([](size_t place) { return fmt::format("c{}", place); });
    return {fmt::format("SELECT coalesce(max(n), 0) FROM (SELECT count(*) AS n FROM varve_changed_files(0) "
                        "GROUP BY (hash({}) >> 1)::BIGINT)",
                        fmt::join(keys, ", ")),
            {ProbeInput(added, sides_[side].keys)}};
  }

  // It gives what TestsOf does, for each finding that holds so far.
  Probe ProbeOf(size_t side, const std::vector<DataFile>& added, const std::vector<DataFile>& others,
                bool is_grouped) const {
    std::array<std::vector<Column>, 2> read;
    const auto name_in = [&](size_t input, const Column& column) {
      const size_t place = std::ranges::find(read[input], column.id(), &Column::id) - read[input].begin();
      if (place == read[input].size()) read[input].push_back(column);
      return fmt::format("c{}", place);
    };
    std::array<std::vector<std::string>, 2> columns;
    for (const size_t input : {0, 1}) {
      for (const Column& key : sides_[side ^ input].keys) columns[input].push_back(name_in(input, key));
      if (RowsOf(others) <= kMostRowsPerHashedRow * RowsOf(added)) columns[input] = {HashOf(columns[input])};
      for (auto [number, key] : std::views::enumerate(columns[input])) key += fmt::format(" AS key{}", number);
    }
    std::vector<std::string> tests;
    for (const Finding& finding : proof_.findings) {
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
  bool Compare(size_t side, const std::vector<DataFile>& added) {
    static metrics::Counter compared("agreement_probes_total", "Queries that compared the columns of joined rows");
    const std::vector<DataFile> others = PossiblePartners(side, added);
    if (others.empty()) return true;
    compared.Add();
    // Grouping a few rows costs less than asking whether they need it.
    bool is_grouped = RowsOf(added) <= kMostAwaitedRows;
    if (!is_grouped) {
      const auto repeats = probes_.Ask(ProbeOfRepeats(side, added));
      if (!repeats) return false;
      is_grouped = repeats->at(0).GetValue<int64_t>() > kMostUngroupedRepeats;
      probes_.RaisePatience(kPatienceOnceBegun);  // Or a slow first probe would always keep the second from starting.
    }
    const auto answer = probes_.Ask(ProbeOf(side, added, others, is_grouped));
    if (!answer) return false;
    for (auto next = answer->begin(); Finding& finding : proof_.findings) {
      if (!finding.holds) continue;
      Note(finding, side, next[0], next[1], next[2]);
      next += 3;
    }
    return true;
  }

  // The distances are those of the other side's values from the values of `side`.
  static void Note(Finding& finding, size_t side, const duckdb::Value& breaks, const duckdb::Value& least,
                   const duckdb::Value& most) {
    if (least.IsNull()) return;
    const int64_t widest = kWidestDays * (IsTimestamp(embedded::ParseType(finding.pair[0].type())) ? kMicrosOfDay : 1);
    const auto is_near = [&](const duckdb::Value& distance) {
      return duckdb::HugeIntValue::Get(distance) >= -widest && duckdb::HugeIntValue::Get(distance) <= widest;
    };
    finding.holds = duckdb::HugeIntValue::Get(breaks) == 0 && is_near(least) && is_near(most);
    if (!finding.holds) return;
    Agreement seen{least.GetValue<int64_t>(), most.GetValue<int64_t>()};
    if (side == 1) seen = {-seen.most, -seen.least};
    const Agreement before = finding.agreement.value_or(seen);
    finding.agreement = {std::min(before.least, seen.least), std::max(before.most, seen.most)};
  }

  Probes& probes_;
  catalog::Snapshot& snapshot_;
  const Sides& sides_;
  const KnownJoin& join_;
  Proof proof_;
  uint64_t rows_ = 0;  // It has compared so many with their partners.
};

// Returns the proof that a query with these pairs should make grow. That starts afresh if a pair is new, since nothing
// is known of it in the files so far. It is empty if no growth could help.
std::optional<Proof> ProofToGrow(const Proof& known, const Sides& sides, const std::vector<ColumnPair>& pairs) {
  const bool is_refusal_old =
      !std::ranges::all_of(known.findings, &Finding::holds) && Now() - known.began > kLongestRefusal;
  const auto is_new = [&](const ColumnPair& pair) { return known.FindingOf(pair) == nullptr; };
  const auto may_hold = [&](const ColumnPair& pair) { return !is_new(pair) && known.FindingOf(pair)->holds; };
  if (std::ranges::any_of(std::array{0, 1},
                          [&](size_t i) { return sides[i].table->last_change() < known.versions[i]; }))
    return std::nullopt;
  const bool starts_afresh = (known.findings.size() < kMostPairs && std::ranges::any_of(pairs, is_new)) ||
                             (is_refusal_old && std::ranges::none_of(pairs, may_hold));
  if (!starts_afresh)
    return std::ranges::any_of(pairs, may_hold) && !known.Covers(sides) ? std::optional(known) : std::nullopt;
  Proof fresh;
  for (const Finding& finding : known.findings) {
    if (finding.holds || !is_refusal_old) fresh.findings.push_back({finding.pair, finding.holds});
  }
  for (const ColumnPair& pair : pairs) {
    if (fresh.FindingOf(pair) == nullptr && fresh.findings.size() < kMostPairs) fresh.findings.push_back({pair});
  }
  return fresh;
}

std::shared_ptr<const Proof> ProofFor(Probes& probes, catalog::Snapshot& snapshot, const Sides& sides,
                                      const std::vector<ColumnPair>& pairs) {
  const std::string subject = "join" + NameOf(sides[0]) + NameOf(sides[1]);
  std::shared_ptr<const KnownJoin> join = probes.Find<KnownJoin>(subject);
  if (!join) {
    const memory::WorkingFor shared(memory::kNobody);
    probes.Keep(subject, join = std::make_shared<const KnownJoin>(), kBytesOfProof);
  }
  if (std::shared_ptr<const Proof> known = join->proof; !ProofToGrow(*known, sides, pairs)) return known;

  const std::unique_lock turn(join->growing, join->is_long_in_growing ? Duration() : kLongestWait);
  std::optional<Proof> proof = turn ? ProofToGrow(*join->proof.load(), sides, pairs) : std::nullopt;
  if (!proof) return join->proof;
  const absl::Cleanup end = [&] { join->is_long_in_growing = false; };
  const Proof grown = Growth(probes, snapshot, sides, *join, *std::move(proof)).Grow();
  const memory::WorkingFor shared(memory::kNobody);
  auto kept = std::make_shared<const Proof>(grown);
  join->proof = kept;
  return kept;
}

}  // namespace

bool AgreesByDistance(const duckdb::LogicalType& type) {
  return IsTimestamp(type) || type == duckdb::LogicalType::DATE;
}

std::vector<std::optional<Agreement>> ProveAgreements(Probes& probes, catalog::Snapshot& snapshot, Sides sides,
                                                      std::vector<ColumnPair> pairs) {
  std::vector<std::optional<Agreement>> agreements(pairs.size());
  if (!sides[0].table->last_change() || !sides[1].table->last_change()) return agreements;
  // Both directions of a join share one proof.
  const bool is_turned = NameOf(sides[1]) < NameOf(sides[0]);
  if (is_turned) {
    std::ranges::reverse(sides);
    std::ranges::for_each(pairs, std::ranges::reverse);
  }
  const std::shared_ptr<const Proof> proof = ProofFor(probes, snapshot, sides, pairs);
  if (!proof->Covers(sides)) return agreements;
  for (auto [pair, agreement] : std::views::zip(pairs, agreements)) {
    const Finding* finding = proof->FindingOf(pair);
    if (finding != nullptr && finding->holds) agreement = finding->agreement;
    if (agreement && is_turned) agreement = Agreement{-agreement->most, -agreement->least};
  }
  return agreements;
}

}  // namespace varve::sql
