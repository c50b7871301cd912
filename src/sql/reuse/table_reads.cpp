#include "sql/reuse/table_reads.h"

#include <algorithm>

#include "base/bounded_map.h"
#include "base/crypto.h"
#include "base/error.h"
#include "catalog/access/policies.h"
#include "catalog/tables/definition.h"
#include "catalog/tables/view_ties.h"
#include "sql/reuse/coarse_bounds.h"

namespace varve::sql {
namespace {

using catalog::Table;
using catalog::TableDefinition;

constexpr size_t kSharedDefinitionBytes = 8 << 20;

std::string DigestOf(const std::vector<catalog::LiveFile>& files) {
  std::vector<uint64_t> words;
  for (const catalog::LiveFile& live : files) {
    words.insert(words.end(), {live.file.id(), live.file.birth_version(), static_cast<uint64_t>(live.match)});
  }
  return Sha256({reinterpret_cast<const char*>(words.data()), words.size() * sizeof(uint64_t)});
}

std::string DigestOf(const catalog::FileCount& count) { return fmt::format("{} {}", count.rows, count.sure_rows); }

bool AreAlike(const TableDefinition& a, const TableDefinition& b) {
  return a.id == b.id && a.view_query == b.view_query && catalog::HaveSameSources(a, b) &&
         std::ranges::equal(a.columns, b.columns, catalog::SameColumn) && catalog::HaveSameRule(a, b) &&
         a.options.is_lent() == b.options.is_lent();
}

// Thousands of plans and results rest on the same few definitions.
std::shared_ptr<const TableDefinition> Shared(const TableDefinition& definition) {
  static BoundedMap<catalog::TableId, TableDefinition> latest(kSharedDefinitionBytes);
  // Users of different rules would push out each other's.
  const uint64_t key =
      definition.id ^ ((2 * definition.options.row_rule().ByteSizeLong() + definition.options.is_lent()) << 40);
  if (auto known = latest.Find(key); known && AreAlike(*known, definition)) return known;
  const auto copy = std::make_shared<const TableDefinition>(definition);
  size_t bytes = sizeof(definition) + definition.view_query.size();
  for (const catalog::pb::Column& column : definition.columns) bytes += column.SpaceUsedLong();
  latest.Insert(key, copy, bytes);
  return copy;
}

// The number of distinct values is only ever an estimate.
bool ProveTheSame(const catalog::pb::ColumnStats& a, const catalog::pb::ColumnStats& b) {
  const auto facts = [](const catalog::pb::ColumnStats& stats) {
    return std::tuple(stats.has_min(), std::string_view(stats.min()), stats.has_max(), std::string_view(stats.max()),
                      stats.has_null_count() && stats.null_count() == 0);
  };
  return facts(a) == facts(b);
}

size_t BytesOf(const catalog::Predicate& predicate) {
  size_t bytes = sizeof(predicate);
  for (const auto& bound : {&predicate.lower, &predicate.upper}) bytes += *bound ? (*bound)->key.size() : 0;
  for (const catalog::Predicate& child : predicate.children) bytes += BytesOf(child);
  return bytes;
}

}  // namespace

bool TableReads::Lookup::Holds(const std::shared_ptr<const Table>& table, const ContentFinder& content_of) const {
  if (table == nullptr || !definition) return table == nullptr && !definition;
  const std::optional<catalog::Version> change = table->last_change();
  if (!change || !AreAlike(table->definition(), *definition)) return false;
  const auto has_changed = [&](const Content& content) {
    return !content_of || content_of(table, content.columns) != content.digest;
  };
  if (std::ranges::any_of(contents, [&](const Content& one) { return one.columns.empty() && has_changed(one); }))
    return false;
  if (*change == checked_change.value) return true;
  for (const auto& [column, summary] : summaries) {
    if (!ProveTheSame(summary, CoarseSummary(*table, column))) return false;
  }
  for (const Pruning& pruning : prunings) {
    if (pruning.ask(*table, pruning.predicate) != pruning.answer) return false;
  }
  if (std::ranges::any_of(contents, has_changed)) return false;
  checked_change.value = *change;
  return true;
}

bool TableReads::has_tables() const { return std::ranges::any_of(lookups_, &Lookup::is_table); }

std::vector<catalog::TableId> TableReads::TablesAt(catalog::Version version) const {
  std::vector<catalog::TableId> tables;
  for (const Lookup& lookup : lookups_) {
    if (lookup.is_table() && lookup.at.value_or(version) == version) tables.push_back(lookup.definition->id);
  }
  return tables;
}

size_t TableReads::bytes() const {
  size_t bytes = 0;
  for (const Lookup& lookup : lookups_) {
    bytes += sizeof(lookup);
    for (const auto& [column, summary] : lookup.summaries) bytes += summary.SpaceUsedLong();
    for (const Pruning& pruning : lookup.prunings) bytes += sizeof(pruning) + BytesOf(pruning.predicate);
    for (const Content& content : lookup.contents)
      bytes += sizeof(content) + 2 * std::span(content.columns).size_bytes();
  }
  return bytes;
}

TableReads TableReads::WithoutFiles() const {
  TableReads reads = *this;
  for (Lookup& lookup : reads.lookups_) {
    lookup.prunings.clear();
    lookup.contents.clear();
  }
  return reads;
}

class RecordingSnapshot::RecordingTable : public Table, public WatchedContent {
 public:
  RecordingTable(std::shared_ptr<const Table> table, std::shared_ptr<std::optional<TableReads>> reads, size_t lookup,
                 const bool& exact_bounds)
      : table_(std::move(table)), reads_(std::move(reads)), lookup_(lookup), exact_bounds_(exact_bounds) {}

  const TableDefinition& definition() const override { return table_->definition(); }
  std::optional<catalog::Version> last_change() const override { return table_->last_change(); }
  // These two only guide estimates.
  uint64_t row_count() const override { return table_->row_count(); }
  uint64_t file_count() const override { return table_->file_count(); }

  catalog::pb::ColumnStats Summarize(catalog::ColumnId column) const override {
    if (exact_bounds_) return table_->Summarize(column);
    if (!*reads_) return CoarseSummary(*table_, column);
    auto& summaries = (*reads_)->lookups_[lookup_].summaries;
    if (!summaries.contains(column)) summaries.emplace(column, CoarseSummary(*table_, column));
    return summaries.at(column);
  }

  std::vector<catalog::LiveFile> Prune(const catalog::Predicate& predicate) const override {
    std::vector<catalog::LiveFile> files = table_->Prune(predicate);
    Note(predicate, [](const Table& later, const auto& same) { return DigestOf(later.Prune(same)); }, DigestOf(files));
    return files;
  }

  std::vector<catalog::LiveFile> PruneTo(const catalog::Predicate& predicate, catalog::Match match,
                                         uint64_t enough_rows) const override {
    std::vector<catalog::LiveFile> files = table_->PruneTo(predicate, match, enough_rows);
    Note(
        predicate,
        [=](const Table& later, const auto& same) { return DigestOf(later.PruneTo(same, match, enough_rows)); },
        DigestOf(files));
    return files;
  }

  catalog::FileCount Count(const catalog::Predicate& predicate) const override {
    const catalog::FileCount count = table_->Count(predicate);
    Note(predicate, [](const Table& later, const auto& same) { return DigestOf(later.Count(same)); }, DigestOf(count));
    return count;
  }

  std::shared_ptr<const Table> unwatched() const override { return Unwatched(table_); }

  void NoteContent(const TableColumns& columns, const std::string& content) const override {
    if (*reads_) (*reads_)->lookups_[lookup_].contents.push_back({columns, content});
    if (const auto* next = dynamic_cast<const WatchedContent*>(table_.get())) next->NoteContent(columns, content);
  }

  const catalog::TableFiles& files() const override {
    reads_->reset();
    return table_->files();
  }

  bool Confirm(const TableReads::Lookup& lookup) const {
    if (!lookup.Holds(table_)) return false;
    if (*reads_) (*reads_)->lookups_[lookup_].summaries.insert_range(lookup.summaries);
    return true;
  }

 private:
  void Note(const catalog::Predicate& predicate, decltype(TableReads::Pruning::ask) ask, std::string answer) const {
    if (*reads_) (*reads_)->lookups_[lookup_].prunings.push_back({predicate, std::move(ask), std::move(answer)});
  }

  const std::shared_ptr<const Table> table_;
  const std::shared_ptr<std::optional<TableReads>> reads_;
  const size_t lookup_;
  const bool& exact_bounds_;
};

RecordingSnapshot::RecordingSnapshot(std::shared_ptr<catalog::Snapshot> snapshot, bool as_of, const bool& exact_bounds)
    : snapshot_(std::move(snapshot)),
      as_of_(as_of),
      exact_bounds_(exact_bounds),
      reads_(std::make_shared<std::optional<TableReads>>(TableReads())) {}

std::shared_ptr<const Table> RecordingSnapshot::FindTable(const catalog::TableName& name, catalog::Version at) {
  return Find(name, at, nullptr);
}

std::shared_ptr<const Table> RecordingSnapshot::FindLent(const catalog::TableName& name,
                                                         const catalog::pb::UserRef& lender) {
  return Find(name, now(), &lender);
}

std::shared_ptr<const Table> RecordingSnapshot::Find(const catalog::TableName& name, catalog::Version at,
                                                     const catalog::pb::UserRef* lender) {
  const std::tuple key(name.schema, name.name, at, lender ? std::optional(lender->id()) : std::nullopt);
  if (const auto known = found_.find(key); known != found_.end()) return known->second;
  std::optional<TableReads> reads = std::exchange(*reads_, std::nullopt);  // Stays empty if this throws.
  std::shared_ptr<const Table> table = lender ? snapshot_->FindLent(name, *lender) : snapshot_->FindTable(name, at);
  if (reads && (!table || table->last_change())) {
    TableReads::Lookup& lookup = reads->lookups_.emplace_back(name);
    if (as_of_ || at != now()) lookup.at = at;
    if (lender) lookup.lender = std::make_shared<const catalog::pb::UserRef>(*lender);
    if (table) {
      const memory::WorkingFor kept_results(memory::kNobody);
      lookup.definition = Shared(table->definition());
      lookup.checked_change.value = *table->last_change();
    }
    *reads_ = std::move(reads);
  }
  const size_t lookup = *reads_ ? (*reads_)->lookups_.size() - 1 : 0;
  if (table) table = std::make_shared<RecordingTable>(table, reads_, lookup, exact_bounds_);
  return found_[key] = table;
}

std::optional<std::vector<std::shared_ptr<const Table>>> TableReads::TablesIn(catalog::Snapshot& snapshot,
                                                                              const ContentFinder& content_of) const
    try {
  for (const auto& [time, meant] : times_) {
    if (snapshot.VersionAt(time) != meant) return std::nullopt;
  }
  for (const auto& [tag, meant] : tags_) {
    if (snapshot.VersionOfTag(tag) != meant) return std::nullopt;
  }
  std::vector<std::shared_ptr<const Table>> tables;
  for (const Lookup& lookup : lookups_) {
    const auto& table =
        tables.emplace_back(lookup.lender ? snapshot.FindLent(lookup.name, *lookup.lender)
                                          : snapshot.FindTable(lookup.name, lookup.at.value_or(snapshot.now())));
    const auto* recording = dynamic_cast<const RecordingSnapshot::RecordingTable*>(table.get());
    if (!(recording ? recording->Confirm(lookup) : lookup.Holds(table, content_of))) return std::nullopt;
  }
  return tables;
} catch (const Error&) {
  return std::nullopt;  // Running the statement gives the error in its own words.
}

catalog::Version RecordingSnapshot::VersionAt(Timestamp time) {
  const catalog::Version version = snapshot_->VersionAt(time);
  if (*reads_) (*reads_)->times_.emplace_back(time, version);
  return version;
}

catalog::Version RecordingSnapshot::VersionOfTag(const std::string& name) {
  const catalog::Version version = snapshot_->VersionOfTag(name);
  if (*reads_) (*reads_)->tags_.emplace_back(name, version);
  return version;
}

}  // namespace varve::sql
