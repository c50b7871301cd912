#include "sql/bind/named_objects.h"

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/parser/qualified_name.hpp>
#include <duckdb/planner/expression/list.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "base/text.h"
#include "catalog/access/users.h"
#include "catalog/names.h"
#include "embedded/instance.h"
#include "sql/bind/fixed_literals.h"
#include "sql/bind/snapshot_schema.h"
#include "sql/logical/statement_state.h"
#include "sql/search_path.h"
#include "sql/statement.h"
#include "sql/syntax/quoted_name.h"
#include "sql/syntax/tokens.h"

namespace varve::sql {
namespace {

using catalog::TableName;
using duckdb::ClientContext;

// As the whole of a quoted text, or as an element of its array.
bool Quotes(const std::string& token, const std::string& name) {
  constexpr std::string_view kAroundName = "'\"${}, ";
  for (size_t at = token.find(name, 1); at != std::string::npos; at = token.find(name, at + 1)) {
    if (kAroundName.contains(token[at - 1]) && kAroundName.contains(token[at + name.size()])) return true;
  }
  return false;
}

// current_user and settings are bound to constants too, but what is computed from them means another object for each
// reader.
std::optional<std::string> WrittenName(std::string_view reference, ClientContext& connection, const NameCast& cast,
                                       std::string_view text) {
  auto name = ConstantNameOf(reference, connection, cast.operand, cast.target);
  if (!name || name->empty()) return std::nullopt;
  const auto has_it = [lower = Lowercase(*name)](const Token& token) {
    if (token.kind != Token::Kind::kString) return false;
    const bool has_escapes = absl::ascii_tolower(token.text.front()) == 'e';
    return Quotes(Lowercase(has_escapes ? fmt::format("'{}'", TokenReader({&token, 1}, token.text).Value())
                                        : absl::StrReplaceAll(token.text, {{"''", "'"}})),
                  lower);
  };
  return std::ranges::any_of(Tokenize(text), has_it) ? name : std::nullopt;
}

// Of a table or schema. Empty for what is built in, and for a table whose schema is unknown, which no policy finds.
std::optional<TableName> WrittenObject(ClientContext& connection, const NameCast& cast, std::string_view text,
                                       const std::string& schema) {
  const bool is_schema = cast.target.GetAlias() == "regnamespace";
  const auto written = WrittenName(is_schema ? "regnamespace" : "regclass", connection, cast, text);
  if (!written) return std::nullopt;
  const auto parsed = duckdb::QualifiedName::Parse(*written);
  TableName name{parsed.schema.empty() ? schema : parsed.schema, parsed.name};
  if (is_schema) name = catalog::NameOfSchema(parsed.name);
  const std::string key = Lowercase(name.schema);
  if (key.empty() || IsReservedSchema(key) || (is_schema && key == catalog::kDefaultSchema)) return std::nullopt;
  return name;
}

// As the cast will, which finds only what the user may read.
const catalog::TableDefinition* FindListed(StatementState& state, const TableName& name) {
  const std::vector<catalog::TableDefinition>& listed = ListObjects(state);
  const auto found = std::ranges::find(listed, KeyOf(name), [](const auto& object) { return KeyOf(object.name); });
  return found == listed.end() ? nullptr : &*found;
}

[[noreturn]] void RefuseName(const TableName& name, std::string_view why) {
  const bool is_schema = name.name.empty();
  throw Error(is_schema ? sqlstate::kUndefinedSchema : sqlstate::kUndefinedTable, "a row policy needs {} \"{}\", {}",
              is_schema ? "schema" : "table", is_schema ? name.schema : catalog::DisplayName(name), why);
}

// The version by which all that the text names existed. Empty until it commits, and for a condition of 0.3.0.
std::optional<catalog::Version> DateOf(const StoredText& stored, catalog::Snapshot& snapshot) {
  if (stored.found.made_by() != 0) return stored.found.made_by();
  if (stored.view == 0) return std::nullopt;
  const auto fate = snapshot.FateOf(stored.view, snapshot.version());
  return fate ? fate->created : 0;
}

// Since when the name has meant what it means now. A table may have been replaced, which takes ADMIN on it.
catalog::Version MeantSince(const TableName& name, catalog::Snapshot& snapshot) {
  auto holder = snapshot.FindTable(name, snapshot.now());
  if (holder && holder->definition().id == 0) holder = snapshot.FindTable(name, snapshot.version());
  const auto fate = holder ? snapshot.FateOf(holder->definition().id, snapshot.version()) : std::nullopt;
  if (!fate || KeyOf(fate->name) != KeyOf(name)) return catalog::kNever;
  return name.name.empty() ? fate->created : fate->name_held_since;
}

void RequireKeptName(const StatementState& state, const TableName& name, const StoredText& stored) {
  // A kept test holds only while its tables have the same rows, so it need not rest on this too.
  const auto snapshot = Unrecorded(state.context.snapshot);
  if (const auto date = DateOf(stored, *snapshot); !date || MeantSince(name, *snapshot) <= *date) return;
  RefuseName(name, stored.view != 0 ? "which is not the one that its view named; create the view again"
                                    : "which is not the one that it named; give it its condition again");
}

// Each of them names something too.
std::vector<NameCast> BranchesOf(const NameCast& cast) {
  std::vector<NameCast> branches;
  const auto add = [&](const auto& branch) { branches.push_back({*branch, cast.target, cast.tries}); };
  if (!cast.target.HasAlias()) return branches;
  if (auto* choice = dynamic_cast<duckdb::BoundCaseExpression*>(&cast.operand)) {
    for (const duckdb::BoundCaseCheck& check : choice->case_checks) add(check.then_expr);
    add(choice->else_expr);
  } else if (cast.operand.GetExpressionType() == duckdb::ExpressionType::OPERATOR_COALESCE) {
    std::ranges::for_each(cast.operand.Cast<duckdb::BoundOperatorExpression>().children, add);
  }
  return branches;
}

void NoteRole(const catalog::Users& users, const std::string& written, catalog::pb::ViewSources& found) {
  const catalog::pb::User* role = users.Find(written);
  if (role == nullptr) role = users.Find(FoldedName(written));
  if (role == nullptr) return;
  catalog::pb::ViewSources::Role& noted = *found.add_roles();
  noted.set_written(written);
  noted.set_id(role->id());
}

}  // namespace

std::optional<TableName> TableNamedBy(ClientContext& connection, const NameCast& cast) {
  if (!cast.target.HasAlias() || cast.target.GetAlias() != "regclass") return std::nullopt;
  const auto* literal = dynamic_cast<const duckdb::BoundConstantExpression*>(&cast.operand);
  if (!literal || !IsWrittenText(*literal) || (cast.tries && !StatementState::Find(connection)->evaluates_policies))
    return std::nullopt;
  const duckdb::Value& text = literal->value;
  if (text.IsNull() || std::ranges::all_of(text.ToString(), absl::ascii_isdigit)) return std::nullopt;
  const auto name = duckdb::QualifiedName::Parse(text.ToString());
  return TableName{name.schema, name.name};
}

void Qualify(duckdb::Expression& literal, const TableName& table) {
  literal.Cast<duckdb::BoundConstantExpression>().value = QuotedName(table.schema) + "." + QuotedName(table.name);
}

void NoteNamedObject(ClientContext& connection, const NameCast& cast, std::string_view text,
                     catalog::pb::ViewSources& found) {
  StatementState& state = *StatementState::Find(connection);
  catalog::Snapshot& snapshot = *state.context.snapshot;
  for (const NameCast& branch : BranchesOf(cast)) NoteNamedObject(connection, branch, text, found);
  embedded::FromDuckDb([&] {
    if (const auto role = WrittenName("regrole", connection, cast, text)) NoteRole(*snapshot.users(), *role, found);
    const auto name = state.evaluates_policies ? WrittenObject(connection, cast, text, "") : std::nullopt;
    if (!name) return;
    const catalog::TableDefinition* object = FindListed(state, *name);
    if (!object && !cast.tries) RefuseName(*name, "which does not exist");
    // What this transaction has made, or may yet make, exists only from its commit.
    if (!object || MeantSince(*name, snapshot) > snapshot.version() || object->id == 0) {
      found.set_made_by(0);
    } else if (!found.has_made_by()) {
      found.set_made_by(snapshot.version());
    }
  });
}

void RequireSameObject(ClientContext& connection, const NameCast& cast, const StoredText& stored,
                       const std::string& schema) {
  StatementState& state = *StatementState::Find(connection);
  if (!state.evaluates_policies) return;
  for (const NameCast& branch : BranchesOf(cast)) RequireSameObject(connection, branch, stored, schema);
  embedded::FromDuckDb([&] {
    const auto role = ConstantNameOf("regrole", connection, cast.operand, cast.target);
    for (const catalog::pb::ViewSources::Role& noted : stored.found.roles()) {
      if (noted.written() == role && state.context.snapshot->users()->WasDropped(noted.id()))
        throw Error(sqlstate::kUndefinedObject, "a row policy names the role \"{}\", which was dropped", *role);
    }
    const auto name = WrittenObject(connection, cast, stored.text, schema);
    if (name && FindListed(state, *name)) RequireKeptName(state, *name, stored);
  });
}

void RequireSameSource(ClientContext& connection, const duckdb::CatalogEntry& source, const StoredText& stored) {
  const StatementState& state = *StatementState::Find(connection);
  const TableName name{source.ParentSchema().name, source.name};
  if (state.evaluates_policies && !source.internal && name.schema != kSystemSchema)
    embedded::FromDuckDb([&] { RequireKeptName(state, name, stored); });
}

}  // namespace varve::sql
