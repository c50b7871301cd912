#include "coordinator/session/statement_kinds.h"

#include "base/text.h"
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

// Null unless it creates a table or a view.
template <typename Statement>
auto* NewNameIn(Statement& statement) {
  auto* table = std::get_if<sql::CreateTable>(&statement.body);
  auto* definition = std::get_if<sql::Definition>(&statement.body);
  auto* view = definition ? std::get_if<sql::CreateView>(&definition->action) : nullptr;
  auto* clone = definition ? std::get_if<sql::CloneTable>(&definition->action) : nullptr;
  return table ? &table->table : view ? &view->name : clone ? &clone->table : nullptr;
}

}  // namespace

bool Writes(const sql::Statement& statement) {
  return std::visit([]<typename Body>(const Body&) { return WritingStatement<Body>; }, statement.body);
}

bool DependsOnColumns(const sql::CopyIn& copy) {
  using enum pgtypes::CopyFormat::Kind;
  const bool has_lines = copy.format.kind == kText || copy.format.kind == kCsv;
  return copy.format.kind == kBinary || (has_lines && !copy.format.header && copy.columns.empty());
}

std::vector<std::string> FieldsOf(const sql::CopyIn& copy, const catalog::TableDefinition& table) {
  const bool is_binary = copy.format.kind == pgtypes::CopyFormat::Kind::kBinary;
  std::vector<std::string> fields;
  for (const catalog::pb::Column& column : table.columns) {
    const std::string name = Lowercase(column.name());
    const auto is_it = [&](const std::string& listed) { return Lowercase(listed) == name; };
    if (copy.columns.empty() || std::ranges::any_of(copy.columns, is_it))
      fields.push_back(is_binary ? fmt::format("{} {}", name, column.type()) : name);
  }
  if (!copy.columns.empty()) std::ranges::sort(fields);
  return fields;
}

bool CreatesTemporaryTable(const sql::Statement& statement) {
  // A load makes its tables if they are missing.
  if (const auto* copy = std::get_if<sql::CopyIn>(&statement.body)) {
    return catalog::IsTemporary(copy->table.schema) ||
           (copy->rejects_table && catalog::IsTemporary(copy->rejects_table->schema));
  }
  const catalog::TableName* name = NewNameIn(statement);
  return name && catalog::IsTemporary(name->schema);
}

std::optional<sql::Statement> MadeTemporaryByPath(const sql::Statement& statement, const Transaction& transaction) {
  const catalog::TableName* name = NewNameIn(statement);
  if (!name || !name->schema.empty() || !transaction.CreatesInTemporarySchema()) return std::nullopt;
  sql::Statement temporary = statement;
  NewNameIn(temporary)->schema = catalog::kTemporarySchema;
  return temporary;
}

bool TargetsTemporary(const sql::Statement& statement, const Transaction& transaction) {
  const catalog::TableName* name = std::visit([](const auto& body) { return TargetOf(body); }, statement.body);
  if (!name) return CreatesTemporaryTable(statement);
  if (!name->schema.empty()) return catalog::IsTemporary(name->schema);
  const auto candidates = transaction.Candidates(*name);
  const auto temporary = std::ranges::find_if(candidates, catalog::IsTemporary, &catalog::TableName::schema);
  const auto exists = [&](const catalog::TableName& candidate) { return transaction.Find(candidate) != nullptr; };
  return temporary != candidates.end() && exists(*temporary) && std::none_of(candidates.begin(), temporary, exists);
}

}  // namespace varve::coordinator
