#include "sql/summary/probes.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fallback.h"
#include "base/metrics.h"
#include "catalog/files/file_bounds.h"
#include "catalog/files/masked_file.h"

namespace varve::sql {

std::shared_ptr<const ProbeAnswer> Probes::Ask(const Probe& probe) {
  static metrics::Counter probes("summary_probes_total", "Queries that found out where a summary holds");
  const std::string question = "answer " + NameOf(probe);
  if (auto known = Find<ProbeAnswer>(question)) return known;
  {
    std::unique_lock lock(answers_.mutex_);
    // Nobody waits for a probe that has already outlasted their patience.
    const auto running = answers_.under_way_.find(question);
    const Instant began = running == answers_.under_way_.end() ? began_ : std::min(began_, running->second);
    const bool is_free =
        answers_.answered_.wait_for(lock, cancel_ ? cancel_->token() : std::stop_token(), began + patience_ - Now(),
                                    [&] { return !answers_.under_way_.contains(question); });
    if (auto known = Find<ProbeAnswer>(question); known || !is_free || Now() >= began_ + patience_) return known;
    answers_.under_way_.emplace(question, Now());
  }
  const absl::Cleanup end = [&] {
    const std::lock_guard lock(answers_.mutex_);
    answers_.under_way_.erase(question);
    answers_.answered_.notify_all();
  };
  try {
    probes.Add();
    const ProbeAnswer own = run_(probe);
    const memory::WorkingFor shared(memory::kNobody);
    const auto answer = std::make_shared<const ProbeAnswer>(own);
    Keep(question, answer, std::span(own).size_bytes());
    return answer;
  } catch (const Error& error) {
    if (cancel_) cancel_->ThrowIfCanceled();
    if (error.code() == sqlstate::kOverloaded) throw;
    NoteFallback("checking a summary", error, Expected::kFaults);
    spdlog::warn("a summary cannot be checked just now: {}", error.what());
    return nullptr;
  }
}

void Probes::Keep(const std::string& subject, std::shared_ptr<const void> finding, size_t bytes) {
  constexpr size_t kBytesOfEntry = 200;
  answers_.by_question_.Insert(subject, std::move(finding), kBytesOfEntry + 2 * subject.size() + bytes);
}

std::optional<std::string> Probes::NameOfVersion(const catalog::Table& table) {
  const catalog::TableDefinition& definition = table.definition();
  return table.last_change().transform([&](catalog::Version version) {
    return fmt::format(" {}@{}.{}", definition.id, version, definition.columns_changed);
  });
}

bool Probes::IsUnique(const SummaryLookUp& look_up, const FindTable& find, bool with_columns) {
  const std::string key = with_columns ? "(member, class)" : "member";
  return Holds("is_unique " + key, look_up, find, [&](const TableText& text) {
    return fmt::format("SELECT count(*) = count(DISTINCT {}) FROM ({})", key, ClassesQuery(look_up, text));
  });
}

bool Probes::FindsNoNull(const SummaryLookUp& look_up, const FindTable& find) {
  return Holds("finds_no_null", look_up, find, [&](const TableText& text) { return NoNullQuery(look_up, text); });
}

bool Probes::Holds(std::string subject, const SummaryLookUp& look_up, const FindTable& find,
                   const std::function<std::string(const TableText&)>& query) {
  // Keeping the finding by the tables' versions spares listing their files.
  const auto add_versions = [&](this const auto& self, const SummaryLookUp& one) -> bool {
    const auto table = find(one);
    const std::optional<std::string> version = table ? NameOfVersion(*table) : std::nullopt;
    subject += version.value_or("");
    return version && std::ranges::all_of(one.further(), self);
  };
  const bool has_versions = add_versions(look_up);
  subject += ';' + look_up.SerializeAsString();
  if (const auto known = has_versions ? Find<bool>(subject) : nullptr) return *known;
  const LookedUpTables tables(look_up, find);
  if (!tables.are_whole()) return false;
  const auto answer = Ask(tables.ProbeOf(query));
  if (!answer) return false;
  const bool holds = answer->at(0).GetValue<bool>();
  const memory::WorkingFor shared(memory::kNobody);
  if (has_versions) Keep(subject, std::make_shared<const bool>(holds), 1);
  return holds;
}

std::shared_ptr<const Probes::BoundsByDataFile> Probes::BoundsOf(const catalog::Table& table,
                                                                 catalog::ColumnId column) {
  return OfVersion(fmt::format("bounds {}", column), table, [&] {
    auto by_entry = catalog::BoundsOfFiles(table, {}, column);
    BoundsByDataFile bounds;
    for (const catalog::LiveFile& live : table.Prune({})) bounds[catalog::DataId(live.file)] = by_entry[live.file.id()];
    return bounds;
  });
}

}  // namespace varve::sql
