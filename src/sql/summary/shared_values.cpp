#include "sql/summary/shared_values.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/metrics.h"
#include "catalog/files/file_bounds.h"
#include "catalog/files/masked_file.h"
#include "embedded/column_type.h"
#include "embedded/order_key.h"
#include "sql/hidden_columns.h"

namespace varve::sql {
namespace {

using catalog::Bounds;
using catalog::FileId;
using catalog::pb::Column;
using catalog::pb::DataFile;
using Comparison = pb::SummaryFacts::Comparison;
using Findings = std::vector<std::shared_ptr<const SharedValues>>;  // The newest first.

// For queries of earlier versions.
constexpr size_t kMostFindings = 6;
constexpr uint64_t kNewRowsOfSlice = 1 << 24;
// The values of so few rows are looked for in the other files. With more, all values are grouped.
constexpr uint64_t kMostSoughtRows = 1 << 22;
constexpr int64_t kMostSharedValues = 1 << 18;
constexpr size_t kMostListedFiles = 1 << 15;
// By one part, since every replica and coordinator holds that.
constexpr int kMostRecordedFiles = 1 << 13;
constexpr int kMostRecordedPairs = 1 << 9;
// Before crowded files are compared again. That costs about a fiftieth of a core.
constexpr auto kPauseForEachRow = 1us;
constexpr Duration kShortestPause = 10s;

struct Candidate {
  DataFile file;  // Without a mask.
  Bounds bounds;
  const Comparison* record = nullptr;  // Of its part, if it has one.
  bool is_new = false;
  bool is_sought = false;  // All its values are compared.
  // Of integers. For other types, these enclose everything.
  int64_t min = INT64_MIN;
  int64_t max = INT64_MAX;
};

// The values that one probe compares, and the files that may have them.
struct Slice {
  int64_t min = INT64_MIN;
  int64_t max = INT64_MAX;
  std::vector<DataFile> files;
  std::vector<DataFile> sought;
};

bool MayShare(const Candidate& one, const Candidate& other) {
  const auto is_below = [](const Bounds& low, const Bounds& high) {
    return low.Has(Bounds::kOnlyNulls) ||
           (low.Has(Bounds::kHasMax) && high.Has(Bounds::kHasMin) && low.max.view() < high.min.view());
  };
  return one.min <= other.max && other.min <= one.max && !is_below(one.bounds, other.bounds) &&
         !is_below(other.bounds, one.bounds);
}

bool Knows(const SharedValues& shared, const DataFile& entry, Instant now) {
  const auto found = shared.files.find(catalog::DataId(entry));
  return found != shared.files.end() && (!found->second.is_crowded || now < shared.expiry);
}

std::vector<Candidate> CandidatesOf(const catalog::Table& table, const Column& column) {
  const duckdb::LogicalType type = embedded::ParseType(column.type());
  auto bounds = catalog::BoundsOfFiles(table, {}, column.id());
  std::vector<Candidate> all;
  for (const catalog::LiveFile& live : table.Prune({})) {
    Candidate& one = all.emplace_back(catalog::Unmasked(live.file), bounds[live.file.id()]);
    const auto read = [&](Bounds::Fact fact, const catalog::Key& key, int64_t& bound) {
      if (!type.IsIntegral() || !IsIntegerOrDate(type) || !one.bounds.Has(fact)) return;
      if (const auto value = embedded::FromOrderKey(key.view(), type)) bound = value->GetValue<int64_t>();
    };
    read(Bounds::kHasMin, one.bounds.min, one.min);
    read(Bounds::kHasMax, one.bounds.max, one.max);
  }
  std::ranges::stable_sort(all, {}, &Candidate::min);
  return all;
}

const Comparison* RecordOf(const catalog::DerivedSet& set, const DataFile& file, const Column& column) {
  const catalog::DerivedPart* part = set.PartOf(file);
  if (part == nullptr) return nullptr;
  const auto& records = FactsOf(*part).comparisons();
  const auto found = std::ranges::find(records, column.id(), &Comparison::counted_id);
  return found == records.end() ? nullptr : &*found;
}

void AddSharer(FileId one, FileId other, SharedValues& shared) {
  std::vector<FileId>& others = shared.files.at(one).others;
  if (other != one && !std::ranges::contains(others, other)) others.push_back(other);
}

// False unless the part of `source` tells whether the two share a value.
bool Recall(const Candidate& source, const Candidate& other, SharedValues& shared) {
  if (source.record == nullptr || !std::ranges::binary_search(source.record->others(), other.file.id())) return false;
  for (const Comparison::Pair& pair : source.record->sharing()) {
    if (pair.source() != source.file.id() || pair.other() != other.file.id()) continue;
    AddSharer(pair.source(), pair.other(), shared);
    AddSharer(pair.other(), pair.source(), shared);
  }
  return true;
}

// The files of each pair that is not known yet, and whose bounds meet. One of each pair is then sought.
std::vector<const Candidate*> Suspects(std::vector<Candidate>& all, SharedValues& shared) {
  std::set<const Candidate*> suspects;
  for (Candidate& one : all | std::views::filter(&Candidate::is_new)) {
    for (Candidate& other : all) {
      if (other.min > one.max) break;
      // Of two new files, the smaller is sought in the larger.
      if (&other == &one || (other.is_new && other.file.row_count() < one.file.row_count())) continue;
      if (!MayShare(one, other) || Recall(one, other, shared) || Recall(other, one, shared)) continue;
      one.is_sought = true;
      suspects.insert({&one, &other});
    }
  }
  return {std::from_range, suspects};
}

// They enclose all values of the sought files. No file is cut into many, since each slice reads all of its column.
std::vector<Slice> SlicesOf(const std::vector<const Candidate*>& suspects) {
  constexpr uint64_t kMostSlicesOfFile = 16;
  const auto span = [](int64_t from, int64_t to) { return static_cast<uint64_t>(to) - static_cast<uint64_t>(from); };
  std::vector<Slice> slices;
  uint64_t rows = 0;
  for (const Candidate* one : suspects) {
    if (!one->is_sought) continue;
    if (slices.empty() ||
        (rows >= kNewRowsOfSlice && span(slices.back().min, one->min) > span(one->min, one->max) / kMostSlicesOfFile)) {
      const int64_t max = slices.empty() ? one->max : slices.back().max;
      if (!slices.empty()) slices.back().max = std::min(max, one->min - 1);
      slices.push_back({one->min, max});
      rows = 0;
    }
    slices.back().max = std::max(slices.back().max, one->max);
    rows += one->file.row_count();
  }
  for (Slice& slice : slices) {
    for (const Candidate* one : suspects) {
      if (one->max < slice.min || one->min > slice.max) continue;
      slice.files.push_back(one->file);
      if (one->is_sought) slice.sought.push_back(one->file);
    }
  }
  return slices;
}

// For each set of files that store one value, gives minus the number of such values, and then the files.
Probe ProbeOf(const Slice& slice, const Column& column) {
  static metrics::Counter sought("summary_sought_files_total", "Files whose counted values were looked for in others");
  sought.Add(slice.sought.size());
  const std::string within = slice.min == INT64_MIN && slice.max == INT64_MAX
                                 ? "c0 IS NOT NULL"
                                 : fmt::format("c0 BETWEEN {} AND {}", slice.min, slice.max);
  Probe probe{
      .inputs = {ProbeInput(slice.files, {column, HiddenColumn(kFileColumn)}), ProbeInput(slice.sought, {column})}};
  const bool seeks =
      probe.inputs[1].estimated_rows() <= std::min(kMostSoughtRows, probe.inputs[0].estimated_rows() / 2);
  probe.text =
      fmt::format(R"(
      SELECT list_prepend(-count(*), files) FROM (
        SELECT list_sort(list(c1)) AS files FROM (
          SELECT DISTINCT c0, c1 FROM varve_changed_files(0) WHERE {0} AND c0 IN (
            SELECT c0 FROM varve_changed_files(0) WHERE {0} {1} GROUP BY c0 HAVING min(c1) < max(c1) LIMIT {2}))
        GROUP BY c0)
      GROUP BY files QUALIFY sum(len(files)) OVER (ROWS UNBOUNDED PRECEDING) - len(files) < {3})",
                  within, seeks ? "AND c0 IN (FROM varve_changed_files(1))" : "", kMostSharedValues, kMostListedFiles);
  probe.text = fmt::format("SELECT unnest(flatten(list(files))) FROM ({}) AS sets(files)", probe.text);
  return probe;
}

// False if the probe met a limit.
bool AddSets(const ProbeAnswer& answer, SharedValues& shared) {
  const auto numbers = answer | std::views::transform(duckdb::BigIntValue::Get) | std::ranges::to<std::vector>();
  auto sets = std::views::chunk_by(numbers, [](int64_t, int64_t next) { return next >= 0; });
  int64_t values = 0;
  size_t pairs = 0;
  for (const auto set : sets) {
    values -= set.front();
    pairs += (set.size() - 1) * (set.size() - 1);
  }
  if (values >= kMostSharedValues || pairs >= kMostListedFiles) return false;
  for (const auto set : sets) {
    for (const FileId one : set | std::views::drop(1)) {
      for (const FileId other : set | std::views::drop(1)) AddSharer(one, other, shared);
    }
  }
  return true;
}

// What the best of the findings knows of the candidates. The others are marked as new, and share nothing so far.
SharedValues TakeOver(const Findings& findings, std::vector<Candidate>& all, Instant now) {
  const auto known_rows = [&](const auto& finding) {
    uint64_t rows = 0;
    for (const Candidate& one : all) {
      // A crowded file counts half, so that a finding from before a bad load wins once that is taken back.
      for (const Instant time : {now, Instant::max()})
        rows += Knows(*finding, one.file, time) ? one.file.row_count() : 0;
    }
    return rows;
  };
  const auto base =
      findings.empty() ? std::make_shared<const SharedValues>() : std::ranges::max(findings, {}, known_rows);
  SharedValues shared{.expiry = now < base->expiry ? base->expiry : Instant::max()};
  for (Candidate& one : all) {
    one.is_new = !Knows(*base, one.file, now);
    shared.files[one.file.id()] = one.is_new ? SharedValues::OfFile() : base->files.at(one.file.id());
  }
  for (auto& file : shared.files | std::views::values)
    std::erase_if(file.others, [&](FileId other) { return !shared.files.contains(other); });
  return shared;
}

}  // namespace

std::shared_ptr<const SharedValues> FindSharedValues(Probes& probes, const catalog::Table& table,
                                                     const catalog::DerivedSet& set, const Column& column,
                                                     const std::vector<const DataFile*>& files) {
  const std::string subject = fmt::format("sharing {} {}", table.definition().id, NameOfProbed(column));
  const auto kept = probes.Find<Findings>(subject);
  Findings findings = kept ? *kept : Findings();
  const Instant began = Now();
  // One in which none of them is crowded comes first.
  for (const Instant time : {Instant::max(), began}) {
    for (const auto& finding : findings) {
      const auto is_known = [&](const DataFile* file) { return Knows(*finding, *file, time); };
      if (std::ranges::all_of(files | std::views::reverse, is_known)) return finding;
    }
  }

  std::vector<Candidate> all = CandidatesOf(table, column);
  SharedValues shared = TakeOver(findings, all, began);
  for (Candidate& one : all) one.record = RecordOf(set, one.file, column);
  bool is_answered = true;
  for (const Slice& slice : SlicesOf(Suspects(all, shared))) {
    constexpr auto kIds = std::views::transform(&DataFile::id);
    const auto question =
        fmt::format("{} {} {} {} {}", subject, slice.min, slice.max, slice.files | kIds, slice.sought | kIds);
    const auto answer = is_answered ? probes.Ask(question, [&] { return ProbeOf(slice, column); }) : nullptr;
    is_answered = answer != nullptr;
    if (answer && AddSets(*answer, shared)) continue;
    uint64_t rows = 0;
    for (const DataFile& file : slice.files) shared.files.at(file.id()).is_crowded = true;
    for (const Candidate& one : all) rows += shared.files.at(one.file.id()).is_crowded ? one.file.row_count() : 0;
    shared.expiry = began + kShortestPause + std::chrono::duration_cast<Duration>(rows * kPauseForEachRow);
  }
  if (!is_answered) return std::make_shared<const SharedValues>(std::move(shared));

  constexpr size_t kBytesOfFile = 100;
  const memory::WorkingFor everyone(memory::kNobody);
  findings.resize(std::min(findings.size(), kMostFindings - 1));
  const auto next = std::make_shared<Findings>(1, std::make_shared<const SharedValues>(shared));
  next->append_range(findings);
  probes.Keep(subject, next, next->size() * all.size() * kBytesOfFile);
  return next->front();
}

Comparison CompareWithOthers(Probes& probes, const catalog::Table& table, const catalog::DerivedSet& set,
                             const Column& column, const std::vector<const DataFile*>& sources) {
  const std::vector<Candidate> all = CandidatesOf(table, column);
  std::vector<const DataFile*> files;
  std::map<FileId, const Candidate*> own;
  for (const DataFile* source : sources) own[catalog::DataId(*source)] = nullptr;
  for (const Candidate& one : all) {
    files.push_back(&one.file);
    if (own.contains(one.file.id())) own[one.file.id()] = &one;
  }
  const auto shared = FindSharedValues(probes, table, set, column, files);
  Comparison record;
  record.set_counted_id(column.id());
  for (const Candidate& other : all) {
    const SharedValues::OfFile& found = shared->files.at(other.file.id());
    const auto meets = [&](const auto& source) { return MayShare(*source.second, other); };
    if (found.is_crowded || std::ranges::none_of(own, meets)) continue;
    if (record.others_size() >= kMostRecordedFiles || record.sharing_size() >= kMostRecordedPairs) break;
    record.add_others(other.file.id());
    for (const FileId source : found.others) {
      if (!own.contains(source)) continue;
      Comparison::Pair& pair = *record.add_sharing();
      pair.set_source(source);
      pair.set_other(other.file.id());
    }
  }
  std::ranges::sort(*record.mutable_others());
  return record;
}

}  // namespace varve::sql
