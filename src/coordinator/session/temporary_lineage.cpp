#include "coordinator/session/temporary_lineage.h"

#include <ranges>

#include "base/text.h"
#include "catalog/names.h"

namespace varve::coordinator {
namespace {

using Rows = TemporaryLineage::Rows;

void Add(Rows& to, const Rows& more) {
  to.newest = std::max(to.newest, more.newest);
  to.is_doubtful |= more.is_doubtful;
}

// The temporary table whose rows it changes. No operation need tell that, as rows may be held or none may match.
std::shared_ptr<const catalog::Table> TargetOf(const Transaction& transaction, const sql::Statement& statement) {
  return std::visit(
      [&]<typename Body>(const Body& body) -> std::shared_ptr<const catalog::Table> {
        if constexpr (std::same_as<Body, sql::Insert> || std::same_as<Body, sql::Change> ||
                      std::same_as<Body, sql::CopyIn> || std::same_as<Body, sql::Truncate>) {
          const std::vector<catalog::TableName> names = transaction.Candidates(body.table);
          return !names.empty() && catalog::IsTemporary(names.front().schema) ? transaction.Find(names.front())
                                                                              : nullptr;
        } else {
          return nullptr;
        }
      },
      statement.body);
}

// Of the one that it replaces, or empty.
std::string NameOfNewTable(const sql::Statement& statement) {
  const auto* create = std::get_if<sql::CreateTable>(&statement.body);
  return create && catalog::IsTemporary(create->table.schema) ? Lowercase(create->table.name) : "";
}

uint64_t CountRows(catalog::Snapshot& snapshot, const Transaction& transaction, const std::string& name) {
  const auto table =
      snapshot.FindTable(transaction.Candidates({catalog::kTemporarySchema, name}).front(), snapshot.now());
  return table ? table->row_count() : 0;
}

}  // namespace

bool TemporaryLineage::Has(const std::string& name, Try one) const {
  const auto turn = turns_.find(one);
  const auto span = committed_.find(name);
  if (turn == turns_.end() || span == committed_.end() || span->second.is_unknown || span->second.last < turn->second)
    return false;
  if (WasDiscarded(name, turn->second)) return false;
  // The rows that it discarded are back, whatever it did to the table before that.
  const bool discards = RowsOf(name).are_fresh && !staged_.copied.contains(name);
  if (discards && span->second.has_earlier && span->second.first == turn->second) return false;
  return (span->second.first <= turn->second && !span->second.has_earlier) || staged_.used.contains(name);
}

bool TemporaryLineage::IsSetBack(const std::string& name, Try one) const {
  const auto turn = turns_.find(one);
  const auto span = committed_.find(name);
  if (turn == turns_.end() || span == committed_.end()) return false;
  return span->second.has_earlier || (span->second.last > 0 && span->second.last < turn->second);
}

bool TemporaryLineage::WasDiscarded(const std::string& name, Turn turn) const {
  const auto found = discarded_.find(name);
  if (found == discarded_.end() || !found->second.contains(turn)) return false;
  return !amendments_.contains({name, turn}) || (committed_.contains(name) && committed_.at(name).has_earlier);
}

bool TemporaryLineage::Refills(const std::string& name, const Write& write) const {
  if (!write.repeats || !Knows(*write.repeats) || RowsOf(name).are_fresh) return false;
  const Turn turn = turns_.at(*write.repeats);
  return WasDiscarded(name, turn) && !amendments_.contains({name, turn});
}

bool TemporaryLineage::AnyHas(Try one) const {
  return std::ranges::any_of(committed_, [&](const auto& table) { return Has(table.first, one); });
}

Rows TemporaryLineage::RowsOf(const std::string& name) const {
  if (const auto found = staged_.tables.find(name); found != staged_.tables.end()) return found->second;
  const auto found = committed_.find(name);
  return {found == committed_.end() ? 0 : found->second.last};
}

Rows TemporaryLineage::Use(const std::string& name, const Write& write) {
  Rows rows = RowsOf(name);
  if (!rows.are_fresh) {
    staged_.used.insert(name);
    rows.is_doubtful |= write.repeats && committed_.contains(name) && committed_.at(name).is_unknown;
  }
  if (!write.repeats || !Knows(*write.repeats)) return rows;
  const Turn turn = turns_.at(*write.repeats);
  rows.is_doubtful |= rows.newest >= turn && !WasDiscarded(name, turn);
  return rows;
}

Rows TemporaryLineage::SourcesOf(const Transaction& transaction, const Write& write, const std::string& own_name) {
  Rows sources;
  for (const catalog::TableId id : write.tables_read) {
    const auto fate = id == 0 ? std::nullopt : transaction.committed().FateOf(id, transaction.version());
    if (fate && catalog::IsTemporary(fate->name.schema)) {
      const std::string name = Lowercase(fate->name.name);
      if (!RowsOf(name).are_fresh) (name == own_name ? staged_.rewritten : staged_.copied).insert(name);
      // The rows beside its own are not those that its first try found. Cleaning its own may leave them alone.
      const bool cleans =
          name == own_name && std::holds_alternative<sql::Change>(write.statement.body) &&
          (write.outcome == Outcome::kSame || CountRows(transaction.committed(), transaction, name) == 0);
      if (!cleans && Refills(name, write)) {
        sources.is_doubtful |= !found_empty_.contains({name, turns_.at(*write.repeats)}) ||
                               CountRows(transaction.committed(), transaction, name) > 0;
      }
      Add(sources, Use(name, write));
    } else {
      if (id == 0) Add(sources, staged_.new_tables);
      sources.is_doubtful |= staged_.doubts_lasting_tables;
    }
  }
  return sources;
}

void TemporaryLineage::Note(const Transaction& transaction, const Write& write) {
  const auto target = TargetOf(transaction, write.statement);
  const auto* changes = std::get_if<sql::Change>(&write.statement.body);
  const bool empties = changes ? changes->deletes_all : std::holds_alternative<sql::Truncate>(write.statement.body);
  if (target && empties && write.outcome != Outcome::kFailed) {
    staged_.tables[Lowercase(target->definition().name.name)] = {.are_fresh = true};
    return;
  }
  const std::string own_name = target ? Lowercase(target->definition().name.name) : NameOfNewTable(write.statement);
  if (target && !changes) staged_.filled.insert(own_name);
  Rows sources = SourcesOf(transaction, write, own_name);
  // Another session's table may well have other rows to delete or update.
  sources.is_doubtful |=
      write.outcome == Outcome::kFailed || (write.outcome == Outcome::kOtherCount && !(target && changes));

  bool writes_temporary = false;
  const auto set = [&](const std::string& name, const Rows& rows, bool is_new) {
    staged_.tables[Lowercase(name)] = rows;
    if (is_new) Add(staged_.new_tables, rows);
    writes_temporary = true;
  };
  for (const catalog::pb::Operation& operation : transaction.operations() | std::views::drop(write.first_operation)) {
    const catalog::pb::TableRef& table = operation.table();
    if (!catalog::IsTemporary(table.schema()) || table.name().empty()) continue;
    Rows rows{.are_fresh = true};
    if (operation.has_create_table() || operation.has_clone()) {
      Add(rows, sources);
    } else if (!operation.has_drop_table()) {
      rows = Use(Lowercase(table.name()), write);
    }
    if (const auto& source = operation.clone().source(); catalog::IsTemporary(source.schema())) {
      staged_.copied.insert(Lowercase(source.name()));
      Add(rows, Use(Lowercase(source.name()), write));
    }
    set(table.name(), rows, table.id() == 0);
    if (operation.has_rename()) staged_.copied.insert(Lowercase(table.name()));
    if (operation.has_rename()) set(operation.rename().name(), {rows.newest, true, rows.is_doubtful}, false);
  }
  if (target) {
    const catalog::TableDefinition& table = target->definition();
    Rows rows = Use(Lowercase(table.name.name), write);
    Add(rows, sources);
    set(table.name.name, rows, table.id == 0);
  }
  staged_.doubts_lasting_tables |= sources.is_doubtful && !writes_temporary;
}

TemporaryLineage::Effect TemporaryLineage::EffectOn(const std::string& name, const Staged& staged,
                                                    const Transaction& transaction) {
  const bool is_copied = staged.copied.contains(name);
  const bool is_rewritten = staged.rewritten.contains(name);
  const auto rows = staged.tables.find(name);
  if (rows == staged.tables.end()) return Effect::kTakes;
  if (!is_copied && !is_rewritten) return rows->second.are_fresh ? Effect::kDiscards : Effect::kNone;
  const uint64_t before = CountRows(transaction.committed(), transaction, name);
  const uint64_t after = CountRows(*transaction.snapshot(), transaction, name);
  if (!is_copied && before > 0 && after == 0) return Effect::kDiscards;
  if (rows->second.are_fresh || (is_copied && is_rewritten && before > 0)) return Effect::kTakes;
  if (staged.filled.contains(name) || after > before) return Effect::kNone;
  return is_copied ? Effect::kTakes : Effect::kAmends;
}

void TemporaryLineage::Commit(const Transaction& transaction, std::optional<Try> one, Ending ending) {
  const bool is_certain = ending == Ending::kCommitted;
  const Turn next = turns_.size() + 1;
  const Turn own = one ? turns_.try_emplace(*one, next).first->second : 0;
  const Staged staged = std::exchange(staged_, {});
  for (auto& [name, span] : committed_) {
    if (!staged.tables.contains(name) && !staged.copied.contains(name)) continue;
    const Effect effect = EffectOn(name, staged, transaction);
    if (effect == Effect::kTakes && one) span.unread.clear();
    if (effect == Effect::kDiscards && is_certain && !span.unread.empty()) discarded_[name].merge(span.unread);
  }
  for (const auto& [name, rows] : staged.tables) {
    const Effect effect = EffectOn(name, staged, transaction);
    const bool has_read = staged.rewritten.contains(name);
    if (own == next && staged.copied.contains(name) && CountRows(transaction.committed(), transaction, name) == 0)
      found_empty_.emplace(name, own);
    if (const auto turns = discarded_.find(name); turns != discarded_.end()) turns->second.erase(own);
    // A new table tells by itself whether it was made.
    const catalog::TableName table = transaction.Candidates({catalog::kTemporarySchema, name}).front();
    if (ending == Ending::kRepeatOpen && transaction.committed().FindTable(table, transaction.version())) {
      committed_[name].is_unknown = true;
      continue;
    }
    // A stand-in has nothing, so that the next repeat may replace it.
    if (rows.is_doubtful || (is_certain && !transaction.Find({catalog::kTemporarySchema, name}))) {
      committed_.erase(name);
      continue;
    }
    Span& span = committed_[name];
    if ((rows.are_fresh || effect == Effect::kDiscards) && is_certain) span = {.first = one ? own : next};
    span.has_earlier |= one && own < span.first;
    const bool is_emptied = effect == Effect::kDiscards && has_read && is_certain;
    // A repeat's rows are kept only if they are its first try's, whatever later requests went into their sources.
    span.last = std::max(span.last, one || is_emptied ? own : rows.newest);
    if (!one || effect == Effect::kTakes || (effect == Effect::kAmends && span.unread.empty())) continue;
    if (effect == Effect::kAmends || (effect == Effect::kDiscards && has_read)) amendments_.emplace(name, own);
    (is_emptied ? discarded_[name] : span.unread).insert(own);
  }
}

}  // namespace varve::coordinator
