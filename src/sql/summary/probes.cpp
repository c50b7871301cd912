#include "sql/summary/probes.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/fallback.h"
#include "base/metrics.h"
#include "base/text.h"
#include "catalog/files/file_bounds.h"
#include "catalog/files/masked_file.h"
#include "embedded/column_type.h"
#include "sql/hidden_columns.h"
#include "sql/kernels/pipeline.h"
#include "sql/summary/expression_text.h"
#include "sql/syntax/quoted_name.h"

namespace varve::sql {
namespace {

using File = Probes::File;
using Column = Probes::Column;

constexpr uint64_t kMostRowsToDigest = 1 << 22;
// The digest of such a file is kept by itself, so that a change of its table costs only the changed rows.
constexpr uint64_t kRowsOfLargeFile = 1 << 15;
constexpr size_t kMostTouchedValues = 4096;

File Except(File entry, const File& other) {
  *entry.mutable_except() = other;
  return entry;
}

}  // namespace

std::string NameOfProbed(const Column& column) {
  return fmt::format("{} {} {} {:?}", column.id(), column.type(), column.has_absent_value(), column.absent_value());
}

pb::TableScan ProbeInput(const std::vector<File>& files, const std::vector<Column>& columns) {
  pb::TableScan scan;
  scan.mutable_columns()->Assign(columns.begin(), columns.end());
  scan.mutable_files()->Assign(files.begin(), files.end());
  for (const File& file : files) scan.set_estimated_rows(scan.estimated_rows() + file.row_count());
  return scan;
}

// The tables of a look-up and its further ones, with the columns that those read.
struct Probes::LookedUp {
  struct Table {
    const SummaryLookUp* look_up = nullptr;
    std::vector<File> files;
    std::vector<Column> columns;
  };

  // False if one is missing or too large.
  bool Add(const SummaryLookUp& look_up, const FindTable& find) {
    const auto table = find(look_up);
    if (!table || table->definition().kind != catalog::pb::TABLE || table->row_count() > kMostRowsToDigest)
      return false;
    std::set<std::string> names(look_up.columns().begin(), look_up.columns().end());
    names.insert(look_up.key());
    for (const SummaryLookUp& next : look_up.further()) names.insert(next.from());
    Table& added = tables.emplace_back(&look_up);
    for (const Column& column : table->definition().columns) {
      if (names.contains(Lowercase(column.name()))) added.columns.push_back(column);
      if (tables.size() == 1 && Lowercase(column.name()) == look_up.key()) key = embedded::ParseType(column.type());
    }
    for (catalog::LiveFile& live : table->Prune({})) added.files.push_back(std::move(live.file));
    return added.columns.size() == names.size() &&
           std::ranges::all_of(look_up.further(), [&](const auto& next) { return Add(next, find); });
  }

  std::vector<Table> tables;
  duckdb::LogicalType key;  // Of the first.
};

std::shared_ptr<const ProbeAnswer> Probes::Ask(const std::string& question, const std::function<Probe()>& probe) {
  static metrics::Counter probes("summary_probes_total", "Queries that found out where a summary holds");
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
    const ProbeAnswer own = run_(probe());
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

std::shared_ptr<const std::string> Probes::OfLookUp(std::string subject, const SummaryLookUp& look_up,
                                                    const FindTable& find,
                                                    const std::function<std::optional<std::string>(LookedUp&)>& make) {
  const auto add_versions = [&](this const auto& self, const SummaryLookUp& one) -> bool {
    const auto table = find(one);
    const std::optional<std::string> version = table ? NameOfVersion(*table) : std::nullopt;
    subject += version.value_or("");
    return version && std::ranges::all_of(one.further(), self);
  };
  const bool has_versions = add_versions(look_up);
  subject += ';' + look_up.SerializeAsString();
  if (auto known = has_versions ? Find<std::string>(subject) : nullptr) return known;
  LookedUp found;
  const std::optional<std::string> text = found.Add(look_up, find) ? make(found) : std::nullopt;
  if (!text) return nullptr;
  const memory::WorkingFor shared(memory::kNobody);
  auto kept = std::make_shared<const std::string>(*text);
  if (has_versions) Keep(subject, kept, kept->size());
  return kept;
}

std::shared_ptr<const ProbeAnswer> Probes::AskOfTables(const std::string& question, const LookedUp& found,
                                                       const std::function<std::string(const TableText&)>& query) {
  std::string whole = question + found.tables[0].look_up->SerializeAsString();
  for (const LookedUp::Table& table : found.tables) {
    for (const Column& column : table.columns) whole += fmt::format(" {:?} {}", column.name(), NameOfProbed(column));
    for (const File& file : table.files) whole += fmt::format(",{}-{}", file.id(), file.except().id());
    whole += ';';
  }
  return Ask(whole, [&] {
    Probe probe;
    probe.text = query([&](const SummaryLookUp& one) {
      const LookedUp::Table& table = *std::ranges::find(found.tables, &one, &LookedUp::Table::look_up);
      probe.inputs.push_back(ProbeInput(table.files, table.columns));
      const auto names = table.columns | std::views::transform(&Column::name) | std::views::transform(QuotedName);
      return fmt::format("(FROM (FROM varve_changed_files({})) AS input({}))", probe.inputs.size() - 1,
                         fmt::join(names, ", "));
    });
    return probe;
  });
}

bool Probes::IsUnique(const SummaryLookUp& look_up, const FindTable& find, bool with_columns) {
  const std::string key = with_columns ? "(member, class)" : "member";
  return OfLookUp("is_unique " + key, look_up, find, [&](const LookedUp& found) {
           const auto answer = AskOfTables("unique " + key, found, [&](const TableText& text) {
             return fmt::format("SELECT count(*) = count(DISTINCT {}) FROM ({})", key, ClassesQuery(look_up, text));
           });
           return answer && answer->at(0).GetValue<bool>() ? std::optional<std::string>("") : std::nullopt;
         }) != nullptr;
}

std::shared_ptr<const std::string> Probes::Digest(const Column& from, const SummaryLookUp& look_up,
                                                  const FindTable& find) {
  return OfLookUp("digest " + from.type(), look_up, find, [&](LookedUp& found) -> std::optional<std::string> {
    // Cells are grouped by the values' equality and digests by their text, so both must make the same classes. This
    // also keeps a stored summary from being read if it looks up a column of another type.
    for (const Column& column : found.tables | std::views::transform(&LookedUp::Table::columns) | std::views::join) {
      if (!kernels::EqualsByBytes(embedded::ParseType(column.type()))) return std::nullopt;
    }
    if (!CompareAsTheyAre(embedded::ParseType(from.type()), found.key) || !IsUnique(look_up, find)) return std::nullopt;
    // The masked rows of a large file are in two pieces, and so in none.
    std::vector<std::vector<File>> pieces(1);
    for (const File& entry : found.tables[0].files) {
      if (catalog::StoredRows(entry) < kRowsOfLargeFile) {
        pieces[0].push_back(entry);
        continue;
      }
      pieces.push_back({catalog::Unmasked(entry)});
      if (entry.has_mask()) pieces[0].push_back(Except(catalog::Unmasked(entry), entry));
    }
    std::string digest = EmptyDigest(found.key);
    for (std::vector<File>& piece : pieces) {
      if (piece.empty()) continue;
      found.tables[0].files = std::move(piece);
      const auto numbers =
          AskOfTables("entries ", found, [&](const TableText& text) { return DigestQuery(look_up, found.key, text); });
      if (!numbers) return std::nullopt;
      AddToDigest(digest, *numbers);
    }
    return digest;
  });
}

std::shared_ptr<const ProbeAnswer> Probes::Members(const SummaryLookUp& look_up, const FindTable& find,
                                                   const std::vector<int64_t>& classes) {
  LookedUp found;
  if (!found.Add(look_up, find)) return nullptr;
  return AskOfTables(fmt::format("members {} ", classes), found,
                     [&](const TableText& text) { return MembersQuery(look_up, text, classes); });
}

std::optional<Probes::Touched> Probes::SharedRows(const File& file, const File& other, const Column& column,
                                                  const Column& key) {
  return AskForRows(
      fmt::format("shared {} {} {}", catalog::DataId(file), catalog::DataId(other), NameOfProbed(column)), key, [&] {
        return Probe{
            "SELECT c0 FROM varve_changed_files(1) WHERE c1 IN (FROM varve_changed_files(0))",
            {ProbeInput({catalog::Unmasked(other)}, {column}), ProbeInput({catalog::Unmasked(file)}, {key, column})}};
      });
}

std::optional<Probes::Touched> Probes::RowsWith(const catalog::DerivedPart& part, const Column& column,
                                                const std::vector<int64_t>& values, const Column& key) {
  const auto ids = part.stored.sources() | std::views::transform(catalog::DataId) | std::ranges::to<std::vector>();
  const std::string_view sources(reinterpret_cast<const char*>(ids.data()), std::span(ids).size_bytes());
  return AskForRows(fmt::format("with {} {} {} {}", values, NameOfProbed(column), ids.size(), sources), key, [&] {
    const auto files =
        part.stored.sources() | std::views::transform(catalog::Unmasked) | std::ranges::to<std::vector>();
    return Probe{
        "SELECT c0 FROM varve_changed_files(0) WHERE " + AmongText("c1", embedded::ParseType(column.type()), values),
        {ProbeInput(files, {key, column})}};
  });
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

// After a restore, or in a clone, a mask need not hold all positions of an earlier one.
bool Probes::HasOnlyLostRows(const File& before, const File& now) {
  if (!before.has_mask() || before.id() == now.id()) return true;
  if (now.row_count() > before.row_count()) return false;
  const auto revived = Ask(fmt::format("revived {} {}", before.id(), now.id()), [&] {
    return Probe{"FROM varve_changed_files(0) LIMIT 1",
                 {ProbeInput({Except(now, before)}, {HiddenColumn(kRowColumn)})}};
  });
  return revived && revived->empty();
}

std::optional<Probes::Touched> Probes::DeletedRows(const File& before, const File& now, const Column& key) {
  if (!HasOnlyLostRows(before, now)) return std::nullopt;
  return AskForRows(fmt::format("deleted {} {}", before.id(), now.id()), key, [&] {
    return Probe{"FROM varve_changed_files(0)",
                 {ProbeInput({Except(before, now)}, {key}), ProbeInput({catalog::Unmasked(now)}, {key})}};
  });
}

std::optional<Probes::Touched> Probes::AskForRows(const std::string& question, const Column& key,
                                                  const std::function<Probe()>& keys) {
  // The number of rows comes first, and then the values.
  const auto answer = Ask(question + " by " + NameOfProbed(key), [&] {
    Probe probe = keys();
    probe.text = fmt::format(
        "SELECT unnest(list_prepend(coalesce(sum(n), 0)::BIGINT, list({}))) FROM ("
        "SELECT c0, count(*) AS n FROM varve_changed_files({}) AS stored SEMI JOIN (SELECT DISTINCT c0 AS wanted FROM "
        "({})) "
        "ON c0 IS NOT DISTINCT FROM wanted GROUP BY c0 LIMIT {})",
        IntegerText("c0", embedded::ParseType(key.type())), probe.inputs.size() - 1, probe.text, kMostTouchedValues);
    return probe;
  });
  if (!answer || answer->size() > kMostTouchedValues || std::ranges::any_of(*answer, &duckdb::Value::IsNull))
    return std::nullopt;
  return Touched{
      *answer | std::views::drop(1) | std::views::transform(duckdb::BigIntValue::Get) | std::ranges::to<std::vector>(),
      answer->at(0).GetValue<uint64_t>()};
}

}  // namespace varve::sql
