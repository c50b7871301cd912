#include "sql/summary/probes.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"
#include "base/text.h"
#include "catalog/files/masked_file.h"
#include "sql/hidden_columns.h"
#include "sql/summary/queries.h"
#include "sql/syntax/quoted_name.h"

namespace varve::sql {
namespace {

using File = Probes::File;
using Column = Probes::Column;

constexpr uint64_t kMostRowsToDigest = 1 << 22;
constexpr size_t kMostTouchedValues = 4096;

// All that decides which values a file gives for it.
std::string NameOf(const Column& column) {
  return fmt::format("{} {} {} {:?}", column.id(), column.type(), column.has_absent_value(), column.absent_value());
}

pb::TableScan Input(const std::vector<File>& files, const std::vector<Column>& columns) {
  pb::TableScan scan;
  scan.mutable_columns()->Assign(columns.begin(), columns.end());
  scan.mutable_files()->Assign(files.begin(), files.end());
  for (const File& file : files) scan.set_estimated_rows(scan.estimated_rows() + file.row_count());
  return scan;
}

File Except(File entry, const File& other) {
  *entry.mutable_except() = other;
  return entry;
}

// The tables of a look-up and its further ones, with the columns that those read.
struct LookedUp {
  // False if one is missing or too large.
  bool Add(const SummaryLookUp& look_up, const Probes::FindTable& find) {
    const auto table = find(look_up);
    if (!table || table->definition().kind != catalog::pb::TABLE || table->row_count() > kMostRowsToDigest)
      return false;
    std::set<std::string> names(look_up.columns().begin(), look_up.columns().end());
    names.insert(look_up.key());
    for (const SummaryLookUp& next : look_up.further()) names.insert(next.from());
    auto& [files, columns] = tables[&look_up];
    for (const Column& column : table->definition().columns) {
      if (!names.contains(Lowercase(column.name()))) continue;
      question += fmt::format(" {:?} {}", column.name(), NameOf(columns.emplace_back(column)));
    }
    for (catalog::LiveFile& live : table->Prune({}))
      question += fmt::format(",{}", files.emplace_back(std::move(live.file)).id());
    question += ';';
    return columns.size() == names.size() &&
           std::ranges::all_of(look_up.further(), [&](const auto& next) { return Add(next, find); });
  }

  std::string question;
  std::map<const SummaryLookUp*, std::pair<std::vector<File>, std::vector<Column>>> tables;
};

}  // namespace

std::shared_ptr<const ProbeAnswer> Probes::Ask(const std::string& question, const std::function<Probe()>& probe) {
  static metrics::Counter probes("summary_probes_total", "Queries that found out where a summary holds");
  if (auto known = answers_.by_question_.Find(question)) return known;
  {
    std::unique_lock lock(answers_.mutex_);
    const bool is_free =
        answers_.answered_.wait_for(lock, cancel_ ? cancel_->token() : std::stop_token(), deadline_ - Now(),
                                    [&] { return !answers_.under_way_.contains(question); });
    if (auto known = answers_.by_question_.Find(question); known || !is_free || Now() >= deadline_) return known;
    answers_.under_way_.insert(question);
  }
  const absl::Cleanup end = [&] {
    const std::lock_guard lock(answers_.mutex_);
    answers_.under_way_.erase(question);
    answers_.answered_.notify_all();
  };
  try {
    probes.Add();
    const ProbeAnswer own = run_(probe());
    const memory::WorkingFor shared(memory::kNobody);
    const auto answer = std::make_shared<const ProbeAnswer>(own);
    Keep(question, answer);
    return answer;
  } catch (const Error& error) {
    if (cancel_) cancel_->ThrowIfCanceled();
    if (error.code() == sqlstate::kOverloaded) throw;
    spdlog::warn("a summary cannot be checked just now: {}", error.what());
    return nullptr;
  }
}

void Probes::Keep(const std::string& question, std::shared_ptr<const ProbeAnswer> answer) {
  constexpr size_t kBytesOfEntry = 200;
  const bool is_text = answer->size() == 1 && answer->front().type() == duckdb::LogicalType::VARCHAR;
  const size_t bytes = (is_text ? answer->front().ToString().size() : 0) + kBytesOfEntry + 2 * question.size() +
                       std::span(*answer).size_bytes();
  answers_.by_question_.Insert(question, std::move(answer), bytes);
}

std::shared_ptr<const ProbeAnswer> Probes::AskOfTables(const std::string& question, const SummaryLookUp& look_up,
                                                       const FindTable& find,
                                                       const std::function<std::string(const TableText&)>& query) {
  LookedUp found{.question = question + look_up.SerializeAsString()};
  if (!found.Add(look_up, find)) return nullptr;
  return Ask(found.question, [&] {
    Probe probe;
    probe.text = query([&](const SummaryLookUp& one) {
      const auto& [files, columns] = found.tables.at(&one);
      probe.inputs.push_back(Input(files, columns));
      const auto names = columns | std::views::transform(&Column::name) | std::views::transform(QuotedName);
      return fmt::format("(FROM (FROM varve_changed_files({})) AS input({}))", probe.inputs.size() - 1,
                         fmt::join(names, ", "));
    });
    return probe;
  });
}

std::optional<std::string> Probes::Digest(const SummaryLookUp& look_up, const FindTable& find) {
  const auto answer =
      AskOfTables("digest ", look_up, find, [&](const TableText& text) { return DigestQuery(look_up, text); });
  return answer && !answer->at(0).IsNull() ? std::optional(answer->at(0).ToString()) : std::nullopt;
}

std::shared_ptr<const ProbeAnswer> Probes::Members(const SummaryLookUp& look_up, const FindTable& find,
                                                   const std::set<int>& buckets) {
  return AskOfTables(fmt::format("members {} ", buckets), look_up, find,
                     [&](const TableText& text) { return MembersQuery(look_up, text, buckets); });
}

std::optional<std::vector<const File*>> Probes::Sharing(const File& file, const std::vector<const File*>& others,
                                                        const Column& column) {
  // One entry lists all files that this one has been compared with, each as its ID, negated if they share nothing.
  const std::string subject = fmt::format("sharing {} {}", catalog::DataId(file), NameOf(column));
  static const auto kNone = std::make_shared<const ProbeAnswer>();
  std::shared_ptr<const ProbeAnswer> compared = answers_.by_question_.Find(subject);
  if (!compared) compared = kNone;
  const auto ids = *compared | std::views::transform(duckdb::BigIntValue::Get) | std::ranges::to<std::vector>();
  const auto id_of = [](const File& one) { return static_cast<int64_t>(catalog::DataId(one)); };
  std::vector<const File*> sharing;
  std::vector<const File*> unknown;
  for (const File* other : others) {
    if (std::ranges::contains(ids, -id_of(*other))) continue;
    (std::ranges::contains(ids, id_of(*other)) ? sharing : unknown).push_back(other);
  }
  if (unknown.empty()) return sharing;

  std::vector<File> files;
  files.reserve(unknown.size());
  for (const File* other : unknown) files.push_back(catalog::Unmasked(*other));
  const auto found = Ask(fmt::format("{} with {}", subject, files | std::views::transform(id_of)), [&] {
    return Probe{"SELECT DISTINCT c1 FROM varve_changed_files(0) WHERE c0 IN (FROM varve_changed_files(1))",
                 {Input(files, {column, HiddenColumn(kFileColumn)}), Input({catalog::Unmasked(file)}, {column})}};
  });
  if (!found) return std::nullopt;
  constexpr ptrdiff_t kMostCompared = 512;
  const memory::WorkingFor shared(memory::kNobody);
  auto all =
      std::make_shared<ProbeAnswer>(compared->end() - std::min(std::ssize(*compared), kMostCompared), compared->end());
  for (const File* other : unknown) {
    const bool shares = std::ranges::contains(*found, id_of(*other), duckdb::BigIntValue::Get);
    if (shares) sharing.push_back(other);
    all->push_back(duckdb::Value::BIGINT(shares ? id_of(*other) : -id_of(*other)));
  }
  Keep(subject, std::move(all));
  return sharing;
}

std::optional<Probes::Touched> Probes::SharedRows(const File& file, const File& other, const Column& column,
                                                  const Column& key) {
  return AskForRows(
      fmt::format("shared {} {} {}", catalog::DataId(file), catalog::DataId(other), NameOf(column)), file, key, [&] {
        return Probe{"SELECT c0 FROM varve_changed_files(0) WHERE c1 IN (FROM varve_changed_files(1))",
                     {Input({catalog::Unmasked(file)}, {key, column}), Input({catalog::Unmasked(other)}, {column})}};
      });
}

std::optional<Probes::Touched> Probes::DeletedRows(const File& before, const File& now, const Column& key) {
  if (now.row_count() > before.row_count()) return std::nullopt;
  // After a restore, or in a clone, a mask need not hold all positions of an earlier one.
  if (before.has_mask()) {
    const auto revived = Ask(fmt::format("revived {} {}", before.id(), now.id()), [&] {
      return Probe{"FROM varve_changed_files(0) LIMIT 1", {Input({Except(now, before)}, {HiddenColumn(kRowColumn)})}};
    });
    if (!revived || !revived->empty()) return std::nullopt;
  }
  return AskForRows(fmt::format("deleted {} {}", before.id(), now.id()), now, key,
                    [&] { return Probe{"FROM varve_changed_files(0)", {Input({Except(before, now)}, {key})}}; });
}

std::optional<Probes::Touched> Probes::AskForRows(const std::string& question, const File& file, const Column& key,
                                                  const std::function<Probe()>& keys) {
  // The number of rows comes first, and then the values.
  const auto answer = Ask(question + " by " + NameOf(key), [&] {
    Probe probe = keys();
    probe.text = fmt::format(
        "SELECT unnest(list_prepend(coalesce(sum(n), 0)::BIGINT, list(({})::BIGINT))) FROM ("
        "SELECT c0, count(*) AS n FROM varve_changed_files({}) AS stored SEMI JOIN (SELECT DISTINCT c0 AS wanted FROM "
        "({})) "
        "ON c0 IS NOT DISTINCT FROM wanted GROUP BY c0 LIMIT {})",
        key.type() == "DATE" ? "CASE WHEN isfinite(c0) THEN c0 - DATE '1970-01-01' END" : "c0", probe.inputs.size(),
        probe.text, kMostTouchedValues);
    probe.inputs.push_back(Input({catalog::Unmasked(file)}, {key}));
    return probe;
  });
  if (!answer || answer->size() > kMostTouchedValues || std::ranges::any_of(*answer, &duckdb::Value::IsNull))
    return std::nullopt;
  return Touched{
      *answer | std::views::drop(1) | std::views::transform(duckdb::BigIntValue::Get) | std::ranges::to<std::vector>(),
      answer->at(0).GetValue<uint64_t>()};
}

}  // namespace varve::sql
