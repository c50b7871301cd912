#include "coordinator/session/temporary_lineage.h"

#include <ranges>

#include "base/text.h"
#include "catalog/names.h"

namespace varve::coordinator {
namespace {

using Try = TemporaryLineage::Try;
using Tries = TemporaryLineage::Tries;
using Rows = TemporaryLineage::Rows;

bool Contains(const Tries& tries, Try one) { return tries && tries->contains(one); }

Tries Union(const Tries& left, const Tries& right) {
  if (!left || !right || left == right) return left ? left : right;
  auto both = std::make_shared<absl::flat_hash_set<Try>>(*left);
  both->insert(right->begin(), right->end());
  return both;
}

void Add(Rows& to, const Rows& more) { to = {Union(to.tries, more.tries), to.is_doubtful || more.is_doubtful}; }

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

}  // namespace

bool TemporaryLineage::Has(const std::string& name, Try one) const {
  const auto found = committed_.find(name);
  return found != committed_.end() && Contains(found->second, one);
}

bool TemporaryLineage::AnyHas(Try one) const {
  return std::ranges::any_of(committed_, [&](const auto& table) { return Contains(table.second, one); });
}

Rows TemporaryLineage::RowsOf(const std::string& name) const {
  if (const auto found = staged_.tables.find(name); found != staged_.tables.end()) return found->second;
  const auto found = committed_.find(name);
  return {found == committed_.end() ? nullptr : found->second};
}

Rows TemporaryLineage::SourcesOf(const Transaction& transaction, const Write& write) const {
  Rows sources;
  for (const catalog::TableId id : write.tables_read) {
    const auto fate = id == 0 ? std::nullopt : transaction.committed().FateOf(id, transaction.version());
    if (fate && catalog::IsTemporary(fate->name.schema)) {
      Add(sources, RowsOf(Lowercase(fate->name.name)));
    } else {
      if (id == 0) Add(sources, staged_.new_tables);
      sources.is_doubtful |= staged_.doubts_lasting_tables;
    }
  }
  sources.is_doubtful |= write.repeats && Contains(sources.tries, *write.repeats);
  return sources;
}

void TemporaryLineage::Note(const Transaction& transaction, const Write& write) {
  const auto target = TargetOf(transaction, write.statement);
  Rows sources = SourcesOf(transaction, write);
  // Another session's table may well have other rows to delete or update.
  const bool may_count_otherwise = target && std::holds_alternative<sql::Change>(write.statement.body);
  sources.is_doubtful |=
      write.outcome == Outcome::kFailed || (write.outcome == Outcome::kOtherCount && !may_count_otherwise);

  bool writes_temporary = false;
  const auto set = [&](const std::string& name, const Rows& rows, bool is_new) {
    staged_.tables[Lowercase(name)] = rows;
    if (is_new) Add(staged_.new_tables, rows);
    writes_temporary = true;
  };
  for (const catalog::pb::Operation& operation : transaction.operations() | std::views::drop(write.first_operation)) {
    const catalog::pb::TableRef& table = operation.table();
    if (!catalog::IsTemporary(table.schema()) || table.name().empty()) continue;
    Rows rows = operation.has_create_table() || operation.has_clone() ? sources : RowsOf(Lowercase(table.name()));
    if (const auto& source = operation.clone().source(); catalog::IsTemporary(source.schema())) {
      Add(rows, RowsOf(Lowercase(source.name())));
      rows.is_doubtful |= write.repeats && Contains(rows.tries, *write.repeats);
    }
    set(table.name(), rows, table.id() == 0 && !operation.has_drop_table());
    if (operation.has_rename()) set(operation.rename().name(), rows, false);
  }
  if (target) {
    const catalog::TableDefinition& table = target->definition();
    const bool removes = std::holds_alternative<sql::Change>(write.statement.body) ||
                         std::holds_alternative<sql::Truncate>(write.statement.body);
    const bool is_emptied = removes && write.outcome != Outcome::kFailed && target->row_count() == 0;
    Rows rows = RowsOf(Lowercase(table.name.name));
    Add(rows, sources);
    set(table.name.name, is_emptied ? Rows() : rows, table.id == 0);
  }
  staged_.doubts_lasting_tables |= sources.is_doubtful && !writes_temporary;
}

void TemporaryLineage::Commit(const Transaction& transaction, std::optional<Try> one, bool is_certain) {
  const Tries own = one ? std::make_shared<const absl::flat_hash_set<Try>>(std::initializer_list<Try>{*one}) : nullptr;
  for (const auto& [name, rows] : std::exchange(staged_, {}).tables) {
    const bool remains = transaction.Find({catalog::kTemporarySchema, name}) != nullptr;
    // A stand-in has nothing, so that the next repeat may replace it.
    Tries tries = (remains || !is_certain) && !rows.is_doubtful ? Union(rows.tries, own) : nullptr;
    if (!is_certain) tries = Union(tries, RowsOf(name).tries);
    if (tries) {
      committed_[name] = std::move(tries);
    } else {
      committed_.erase(name);
    }
  }
}

}  // namespace varve::coordinator
