#include "sql/partners/agreements.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <ranges>

#include "base/fallback.h"
#include "catalog/files/masked_file.h"
#include "sql/content_names.h"
#include "sql/partners/comparison.h"
#include "sql/summary/integer_text.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::LiveFile;
using catalog::pb::Column;
using catalog::pb::DataFile;
using FileIds = absl::flat_hash_set<catalog::FileId>;

// Comparing a row with its partners costs about as much as sieving so many rows by a join's keys. A file is compared
// once the queries that lacked it have sieved that many rows for each of its own, so a rare join pays for no proof.
constexpr double kSievedRowsPerComparedRow = 12;
// Each further pair makes every probe read two more columns.
constexpr size_t kMostPairs = 6;
// A query proves all files of two tables that have at most so many rows together. Of larger ones it proves only those
// of the last loads, and leaves the others to an errand.
constexpr uint64_t kMostRowsOfQuery = 1'000'000;
// An errand proves so many rows of each table, or such a part of a larger one. Each errand may read all of the other
// table, so they should be few, but its shuffles should fit in memory.
constexpr uint64_t kRowsOfErrand = 8'000'000;
constexpr uint64_t kErrandsPerTable = 8;
// So long a query waits for another that is making the proof grow.
constexpr Duration kLongestWait = 300ms;
// Each errand that fails doubles the rest after it and halves the next one's rows, up to so many times. Each that
// succeeds undoes one such step.
constexpr Duration kRestAfterErrand = 1s;
constexpr int kMostSetbacks = 11;
// The rows that broke an agreement may have been corrected by then.
constexpr Duration kLongestRefusal = 30min;
constexpr size_t kBytesOfProof = 64 << 10;

// Each finding is true of all partners among `files`.
struct Proof {
  const Finding* FindingOf(const ColumnPair& pair) const {
    const auto found = std::ranges::find_if(findings, [&](const Finding& one) { return one.IsOf(pair); });
    return found != findings.end() ? &*found : nullptr;
  }
  DataFiles Lacking(size_t side, const std::vector<LiveFile>& wanted) const {
    DataFiles lacking;
    for (const LiveFile& live : wanted) {
      if (!files[side].contains(catalog::DataId(live.file))) lacking.push_back(catalog::Unmasked(live.file));
    }
    return lacking;
  }
  bool Covers(const JoinedSides& sides) const {
    return Lacking(0, sides[0].files).empty() && Lacking(1, sides[1].files).empty();
  }

  std::array<FileIds, 2> files;
  std::array<catalog::Version, 2> versions{};  // Of the tables that it last grew by.
  std::vector<Finding> findings;
  Instant began = Now();
};

// What a coordinator keeps for two tables and their keys.
struct KnownJoin {
  void Keep(const Proof& grown) const {
    const memory::WorkingFor shared(memory::kNobody);
    proof = std::make_shared<const Proof>(grown);
  }

  mutable std::atomic<std::shared_ptr<const Proof>> proof = std::make_shared<const Proof>();
  mutable std::atomic<Instant> next_errand;  // It is Instant::max() while one is waiting or running.
  mutable std::atomic<int> setbacks = 0;     // Only the one errand changes it.
  mutable std::timed_mutex growing;
  // Under `growing`: the rows that queries have sieved for want of a file, for each of its rows.
  mutable std::array<absl::flat_hash_map<catalog::FileId, double>, 2> sieved;
};

std::string NameOf(const JoinedFiles& side) {
  const catalog::TableDefinition& table = side.table->definition();
  std::string name = fmt::format(" {}.{} ", table.id, table.columns_changed);
  for (const Column& key : side.keys) name += ContentName(key);
  return name;
}

// Makes a copy of a proof grow by the files of one version of both tables.
class Growth {
 public:
  Growth(Probes& probes, catalog::Snapshot& snapshot, const JoinedSides& sides, Proof proof)
      : probes_(probes), snapshot_(snapshot), sides_(sides), proof_(std::move(proof)) {
    for (const size_t side : {0, 1}) {
      const auto live = LiveFilesOf(side);
      const auto is_gone = [&](catalog::FileId id) { return !live->contains(id); };
      if (std::ranges::any_of(proof_.files[side], is_gone)) FollowCompactions(side);
      // A file that the table no longer has could not be compared with the other table's new ones.
      absl::erase_if(proof_.files[side], is_gone);
      proof_.versions[side] = TableOf(side)->last_change().value();
    }
    StartWithLargerSide();
  }

  const Proof& proof() const { return proof_; }
  DataFiles Lacking(size_t side) const { return proof_.Lacking(side, sides_[side].files); }
  std::shared_ptr<const Probes::BoundsByDataFile> LiveFilesOf(size_t side) const {
    return probes_.BoundsOf(*TableOf(side), sides_[side].keys[0].id());
  }

  // False if a probe has failed.
  bool Add(size_t side, const DataFiles& added) {
    if (added.empty() || std::ranges::none_of(proof_.findings, &Finding::holds)) return true;
    if (!CompareWithPartners(probes_, sides_, side, added, proof_.files[1 - side], proof_.findings)) return false;
    for (const DataFile& file : added) proof_.files[side].insert(file.id());
    return true;
  }

 private:
  std::shared_ptr<const catalog::Table> TableOf(size_t side) const { return Unwatched(sides_[side].table); }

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
  } catch (const Error& error) {
    // That past is closed or gone, so probes prove the files.
    NoteFallback("following a proof through compactions", error, Expected::kFaultsAndRefusals);
  }

  // While one side has no files, the other's need no comparing.
  void StartWithLargerSide() {
    const std::array lacking{Lacking(0), Lacking(1)};
    const size_t larger = StoredRowsOf(lacking[0]) > StoredRowsOf(lacking[1]) ? 0 : 1;
    if (!proof_.files[1 - larger].empty()) return;
    for (const DataFile& file : lacking[larger]) proof_.files[larger].insert(file.id());
  }

  Probes& probes_;
  catalog::Snapshot& snapshot_;
  const JoinedSides& sides_;
  Proof proof_;
};

// Without a proof, the query sieves the larger side. That is charged to the files that it lacks, and this returns those
// that are now worth comparing.
std::array<DataFiles, 2> FindDueFiles(const KnownJoin& join, const JoinedSides& sides, const Growth& growth,
                                      Proving proving) {
  std::array<uint64_t, 2> rows{};
  for (const size_t side : {0, 1}) {
    for (const LiveFile& live : sides[side].files) rows[side] += live.file.row_count();
  }
  std::array due{growth.Lacking(0), growth.Lacking(1)};
  const double share = static_cast<double>(std::ranges::max(rows)) /
                       static_cast<double>(std::max<uint64_t>(StoredRowsOf(due[0]) + StoredRowsOf(due[1]), 1));
  for (const size_t side : {0, 1}) {
    const auto live = growth.LiveFilesOf(side);
    const memory::WorkingFor shared(memory::kNobody);
    absl::erase_if(join.sieved[side], [&](const auto& file) { return !live->contains(file.first); });
    for (const DataFile& file : due[side]) join.sieved[side][file.id()] += share;
    if (proving == Proving::kAtOnce) continue;
    std::erase_if(due[side],
                  [&](const DataFile& file) { return join.sieved[side][file.id()] < kSievedRowsPerComparedRow; });
  }
  return due;
}

// Moves the first files out, as far as they have at most so many rows together.
DataFiles TakeFirst(DataFiles& files, uint64_t most_rows) {
  auto end = files.begin();
  for (uint64_t rows = 0; end != files.end() && rows + end->row_count() <= most_rows; ++end) rows += end->row_count();
  DataFiles first(files.begin(), end);
  files.erase(files.begin(), end);
  return first;
}

// Proves large files beside the queries, which meanwhile go on adding small ones to the proof that they have.
struct BulkProof {
  void operator()(Probes& probes, catalog::Snapshot& snapshot) const {
    const std::shared_ptr<const Proof> known = join->proof;
    JoinedSides sides;
    for (const size_t side : {0, 1}) {
      sides[side] = {snapshot.FindTableById(tables[side], snapshot.version()), keys[side]};
      if (!sides[side].table || sides[side].table->last_change() < known->versions[side]) return;
      sides[side].files = sides[side].table->Prune({});
      std::erase_if(sides[side].files,
                    [&](const LiveFile& live) { return !files[side].contains(catalog::DataId(live.file)); });
    }
    if (NameOf(sides[0]) + NameOf(sides[1]) != name) return;
    // It counts as a failure until it has ended, since it may throw.
    const int setbacks = join->setbacks;
    join->setbacks = std::min(setbacks + 1, kMostSetbacks);
    Growth growth(probes, snapshot, sides, *known);
    if (growth.Add(0, growth.Lacking(0)) && growth.Add(1, growth.Lacking(1)))
      join->setbacks = std::max(setbacks - 1, 0);
    // What the queries have added was not compared with these files, so they must add it again.
    const std::lock_guard turn(join->growing);
    if (join->proof.load()->began == known->began) join->Keep(growth.proof());
  }

  std::shared_ptr<const KnownJoin> join;  // The next errand may come once this is released.
  std::string name;
  std::array<catalog::TableId, 2> tables{};
  std::array<std::vector<Column>, 2> keys;
  std::array<FileIds, 2> files;
};

void LeaveToErrand(Probes& probes, const std::shared_ptr<const KnownJoin>& join, const JoinedSides& sides,
                   std::array<DataFiles, 2> due) {
  if ((due[0].empty() && due[1].empty()) || Now() < join->next_errand.load()) return;
  const memory::WorkingFor shared(memory::kNobody);
  BulkProof errand{
      {join.get(), [join](const KnownJoin*) { join->next_errand = Now() + kRestAfterErrand * (1 << join->setbacks); }},
      NameOf(sides[0]) + NameOf(sides[1])};
  join->next_errand = Instant::max();
  for (const size_t side : {0, 1}) {
    errand.tables[side] = sides[side].table->definition().id;
    errand.keys[side] = sides[side].keys;
    if (due[side].empty()) continue;
    std::ranges::stable_sort(due[side], std::greater(),
                             [&](const DataFile& file) { return join->sieved[side].at(file.id()); });
    const uint64_t usual_rows = std::max(kRowsOfErrand, Unwatched(sides[side].table)->row_count() / kErrandsPerTable);
    const uint64_t most_rows = std::max(usual_rows >> join->setbacks, due[side][0].row_count());
    for (const DataFile& file : TakeFirst(due[side], most_rows)) errand.files[side].insert(file.id());
  }
  const catalog::TableId table = errand.tables[0];
  probes.Leave(table, std::move(errand));
}

// Returns the proof that a query with these pairs should make grow. That starts afresh if a pair is new, since nothing
// is known of it in the files so far. It is empty if no growth could help.
std::optional<Proof> ProofToGrow(const Proof& known, const JoinedSides& sides, const std::vector<ColumnPair>& pairs) {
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

std::shared_ptr<const Proof> ProofFor(Probes& probes, catalog::Snapshot& snapshot, const JoinedSides& sides,
                                      const std::vector<ColumnPair>& pairs, Proving proving) {
  const std::string subject = "join" + NameOf(sides[0]) + NameOf(sides[1]);
  std::shared_ptr<const KnownJoin> join = probes.Find<KnownJoin>(subject);
  if (!join) {
    const memory::WorkingFor shared(memory::kNobody);
    probes.Keep(subject, join = std::make_shared<const KnownJoin>(), kBytesOfProof);
  }
  if (std::shared_ptr<const Proof> known = join->proof; !ProofToGrow(*known, sides, pairs)) return known;

  const std::unique_lock turn(join->growing, kLongestWait);
  std::optional<Proof> proof = turn ? ProofToGrow(*join->proof.load(), sides, pairs) : std::nullopt;
  if (!proof) return join->proof;
  Growth growth(probes, snapshot, sides, *std::move(proof));
  std::array<DataFiles, 2> due = FindDueFiles(*join, sides, growth, proving);
  const bool are_small =
      Unwatched(sides[0].table)->row_count() + Unwatched(sides[1].table)->row_count() <= kMostRowsOfQuery;
  for (const size_t side : {0, 1}) {
    std::ranges::sort(due[side], {}, &DataFile::row_count);
    growth.Add(side, TakeFirst(due[side], are_small ? kMostRowsOfQuery : kFewComparedRows));
  }
  join->Keep(growth.proof());
  LeaveToErrand(probes, join, sides, std::move(due));
  return join->proof;
}

}  // namespace

bool AgreesByDistance(const duckdb::LogicalType& type) {
  return IsTimestamp(type) || type == duckdb::LogicalType::DATE;
}

std::vector<std::optional<Agreement>> ProveAgreements(Probes& probes, catalog::Snapshot& snapshot, JoinedSides sides,
                                                      std::vector<ColumnPair> pairs, Proving proving) {
  std::vector<std::optional<Agreement>> agreements(pairs.size());
  if (!sides[0].table->last_change() || !sides[1].table->last_change()) return agreements;
  // Both directions of a join share one proof.
  const bool is_turned = NameOf(sides[1]) < NameOf(sides[0]);
  if (is_turned) {
    std::ranges::reverse(sides);
    std::ranges::for_each(pairs, std::ranges::reverse);
  }
  const std::shared_ptr<const Proof> proof = ProofFor(probes, snapshot, sides, pairs, proving);
  if (!proof->Covers(sides)) return agreements;
  for (auto [pair, agreement] : std::views::zip(pairs, agreements)) {
    const Finding* finding = proof->FindingOf(pair);
    if (finding != nullptr && finding->holds) agreement = finding->agreement;
    if (agreement && is_turned)
      std::tie(agreement->least, agreement->most) = std::pair(-agreement->most, -agreement->least);
  }
  return agreements;
}

}  // namespace varve::sql
