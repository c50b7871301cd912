#include "coordinator/session/statement_kinds.h"

#include "base/overloaded.h"
#include "catalog/names.h"
#include "coordinator/write/writes.h"

namespace varve::coordinator {
namespace {

// The existing object that a write changes, or null.
template <typename Body>
const catalog::TableName* TargetOf(const Body& body) {
  if constexpr (std::same_as<Body, sql::Definition>) {
    return std::visit([](const auto& action) { return TargetOf(action); }, body.action);
  } else if constexpr (std::same_as<Body, sql::Rename>) {
    return &body.from;
  } else if constexpr (std::same_as<Body, sql::DropView>) {
    return &body.name;
  } else if constexpr (std::same_as<Body, sql::SetComment>) {
    return &body.object;
  } else if constexpr (requires { body.table; }) {
    constexpr bool kIsNew = std::same_as<Body, sql::CreateTable> || std::same_as<Body, sql::CloneTable> ||
                            std::same_as<Body, sql::UndropTable>;
    return kIsNew ? nullptr : &body.table;
  } else {
    return nullptr;
  }
}

}  // namespace

const sql::Query* QueryOf(const sql::Statement& statement) {
  return std::visit<const sql::Query*>(
      Overloaded{
          [](const sql::Query& query) { return &query; }, [](const sql::Explain& explain) { return &explain.query; },
          [](const sql::DeclareCursor& declare) { return &declare.query; },
          [](const sql::CopyOut& copy) { return &copy.query; }, [](const sql::Insert& insert) { return &insert.rows; },
          [](const sql::Change& change) { return &change.rows; },
          [](const sql::CreateTable& create) { return create.as ? &*create.as : nullptr; },
          [](const sql::Definition& definition) { return definition.query(); }, [](const auto&) { return nullptr; }},
      statement.body);
}

bool Writes(const sql::Statement& statement) {
  return std::visit([]<typename Body>(const Body&) { return WritingStatement<Body>; }, statement.body);
}

bool CommitsOrRollsBack(const sql::Statement& statement) {
  const auto* savepoint = std::get_if<sql::Savepoint>(&statement.body);
  return std::holds_alternative<sql::Commit>(statement.body) || std::holds_alternative<sql::Rollback>(statement.body) ||
         (savepoint && savepoint->verb == sql::Savepoint::Verb::kRollBackTo);
}

bool CreatesTemporaryTable(const sql::Statement& statement) {
  const auto is_temporary = [](const auto* create) { return create && catalog::IsTemporary(create->table.schema); };
  const auto* definition = std::get_if<sql::Definition>(&statement.body);
  if (const auto* view = definition ? std::get_if<sql::CreateView>(&definition->action) : nullptr) {
    return catalog::IsTemporary(view->name.schema);
  }
  return definition ? is_temporary(std::get_if<sql::CloneTable>(&definition->action))
                    : is_temporary(std::get_if<sql::CreateTable>(&statement.body));
}

bool TargetsTemporary(const sql::Statement& statement, const Transaction& transaction) {
  const catalog::TableName* name = std::visit([](const auto& body) { return TargetOf(body); }, statement.body);
  if (!name) return CreatesTemporaryTable(statement);
  return catalog::IsTemporary(name->schema) ||
         std::ranges::any_of(transaction.Candidates(*name), [&](const catalog::TableName& candidate) {
           return catalog::IsTemporary(candidate.schema) && transaction.Find(candidate);
         });
}

}  // namespace varve::coordinator
