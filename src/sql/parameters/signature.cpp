#include "sql/parameters/signature.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/tableref/list.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/bound_parameter_map.hpp>

#include <ranges>

#include "base/text.h"
#include "embedded/instance.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"
#include "sql/bind/dialect_scope.h"
#include "sql/dialect/syntax.h"
#include "sql/logical/statement_state.h"
#include "sql/parameters/first_use.h"
#include "sql/parameters/text_read_as_bytes.h"
#include "sql/parse/parameter_uses.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using duckdb::ExpressionClass;
using duckdb::LogicalType;
using duckdb::ParsedExpression;
using ExpressionPointer = SyntaxVisitor::Expression;
using Slots = std::vector<Slot>;

Slot* SlotOf(const ParsedExpression& expression, Slots& slots) {
  if (expression.GetExpressionClass() != ExpressionClass::PARAMETER) return nullptr;
  return &slots.at(std::stoul(expression.Cast<duckdb::ParameterExpression>().identifier) - 1);
}

// In x = ANY($n) nothing would tell the elements' type; in x = $n, x does.
void CompareWithElement(ExpressionPointer& expression, Slots& slots) {
  ExpressionPointer* parameter = ParameterOfAny(*expression);
  if (parameter == nullptr) return;
  Slot& slot = *SlotOf(**parameter, slots);
  if (slot.type && !slot.is_list) return;
  slot.is_list = true;
  auto& any = expression->Cast<duckdb::SubqueryExpression>();
  ReplaceKeepingName(expression, [&] {
    return duckdb::make_uniq<duckdb::ComparisonExpression>(any.comparison_type, std::move(any.child),
                                                           std::move(*parameter));
  });
}

// Which version a parameter will name is unknown, so the present one stands in.
void DropOpenAtClause(duckdb::TableRef& table, Slots& slots) {
  if (table.type != duckdb::TableReferenceType::BASE_TABLE) return;
  auto& at = table.Cast<duckdb::BaseTableRef>().at_clause;
  if (!at || !at->ExpressionMutable()->HasParameter()) return;
  if (Slot* slot = SlotOf(*at->ExpressionMutable(), slots); slot != nullptr && !slot->type) {
    slot->type = Lowercase(at->Unit()) == "version" ? LogicalType::BIGINT : LogicalType::TIMESTAMP_TZ;
  }
  at.reset();
}

void FillOpenVersions(ParsedExpression& expression, Slots& slots, catalog::Version present) {
  duckdb::FunctionExpression* changes = AsTableChanges(expression);
  if (!changes || !changes->HasParameter()) return;
  for (ExpressionPointer& version : changes->children | std::views::drop(1)) {
    if (Slot* slot = SlotOf(*version, slots); slot != nullptr && !slot->type) slot->type = LogicalType::BIGINT;
    version = duckdb::make_uniq<duckdb::ConstantExpression>(duckdb::Value::BIGINT(static_cast<int64_t>(present)));
  }
}

bool IsArithmetic(const ParsedExpression& expression) {
  const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&expression);
  const std::string_view name = call ? dialect::WrittenName(call->function_name) : "";
  return !name.empty() && name.find_first_not_of("+-*/%^") == std::string_view::npos;
}

// Also through coalesce, CASE and the like. A cast says what is meant, and further arithmetic has its own turn.
void NoteArithmetic(const ParsedExpression& expression, Slots& slots) {
  duckdb::ParsedExpressionIterator::EnumerateChildren(expression, [&](const ParsedExpression& part) {
    if (Slot* slot = SlotOf(part, slots)) slot->is_in_arithmetic = true;
    const ExpressionClass kind = part.GetExpressionClass();
    if (kind != ExpressionClass::CAST && kind != ExpressionClass::COMPARISON && !IsArithmetic(part))
      NoteArithmetic(part, slots);
  });
}

void NoteIfAllAreParameters(const ParsedExpression& expression, Slots& slots) {
  std::vector<Slot*> parts;
  duckdb::ParsedExpressionIterator::EnumerateChildren(
      expression, [&](const ParsedExpression& part) { parts.push_back(SlotOf(part, slots)); });
  if (parts.size() < 2 || std::ranges::contains(parts, nullptr)) return;
  for (Slot* slot : parts) slot->meets_only_parameters = true;
}

// Aggregates and table functions read their constants before any cast, so their overloads must tell what is a number.
template <typename Entry>
void TypeByOverloads(duckdb::ClientContext& connection, const std::string& name,
                     const duckdb::vector<ExpressionPointer>& arguments, Slots& slots) {
  for (size_t position = 0; position < arguments.size(); ++position) {
    Slot* slot = SlotOf(*arguments[position], slots);
    if (slot == nullptr || slot->type) continue;
    const auto entry = duckdb::Catalog::GetSystemCatalog(connection)
                           .GetEntry(connection, Entry::Type, DEFAULT_SCHEMA, std::string(dialect::WrittenName(name)),
                                     duckdb::OnEntryNotFound::RETURN_NULL);
    if (!entry || entry->type != Entry::Type) return;
    std::set<duckdb::LogicalTypeId> taken;
    for (const auto& overload : entry->template Cast<Entry>().functions.functions) {
      if (position < overload.arguments.size()) taken.insert(overload.arguments[position].id());
    }
    if (taken.contains(LogicalType::VARCHAR) || taken.contains(LogicalType::ANY)) continue;
    for (const duckdb::LogicalTypeId number : {LogicalType::BIGINT, LogicalType::FLOAT, LogicalType::DOUBLE}) {
      if (taken.contains(number)) slot->type = number;
    }
  }
}

// Notes what the syntax alone says of the parameters. `present` is given unless the statement's versions are known.
void Survey(duckdb::ClientContext& connection, duckdb::SQLStatement& statement, Slots& slots,
            std::optional<catalog::Version> present) {
  const auto in_aggregate = [&](const auto* call) {
    if (call)
      TypeByOverloads<duckdb::AggregateFunctionCatalogEntry>(connection, call->function_name, call->children, slots);
  };
  const auto in_expression = [&](ExpressionPointer& expression) {
    if (present) FillOpenVersions(*expression, slots, *present);
    CompareWithElement(expression, slots);
    if (IsArithmetic(*expression)) NoteArithmetic(*expression, slots);
    NoteIfAllAreParameters(*expression, slots);
    in_aggregate(dynamic_cast<duckdb::FunctionExpression*>(expression.get()));
    in_aggregate(dynamic_cast<duckdb::WindowExpression*>(expression.get()));
  };
  const auto in_table = [&](duckdb::TableRef& table) {
    if (present) DropOpenAtClause(table, slots);
    const auto* rows = dynamic_cast<duckdb::TableFunctionRef*>(&table);
    const auto* call = rows ? dynamic_cast<duckdb::FunctionExpression*>(rows->function.get()) : nullptr;
    if (call)
      TypeByOverloads<duckdb::TableFunctionCatalogEntry>(connection, call->function_name, call->children, slots);
  };
  SyntaxVisitor{.before_children = in_expression, .table = in_table}.Visit(statement);
}

// Text that passes through VALUES or a subquery only to be cast to BLOB would have its escapes read. It is bytes.
bool TypeBytes(const TextReadAsBytes& casts, Slots& slots) {
  bool any = false;
  for (size_t i = 0; casts.any && i < slots.size(); ++i) {
    if (slots[i].is_list || !casts.constants.contains(FirstUseTyping::Placeholder(i))) continue;
    slots[i].type = LogicalType::BLOB;
    any = true;
  }
  return any;
}

duckdb::BoundStatement BindAndType(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement,
                                   Slots& slots) {
  const auto scope = DialectScope(connection);
  FirstUseTyping typing(connection, slots);
  const auto bind = [&] {
    ParameterValues none;
    duckdb::BoundParameterMap parameters(none);
    const auto binder = duckdb::Binder::CreateBinder(connection);
    binder->parameters = &parameters;
    return embedded::IntoDuckDb([&] { return binder->Bind(*statement.Copy()); });
  };
  const Slots before = slots;
  duckdb::BoundStatement bound = bind();
  if (std::ranges::none_of(slots, &Slot::was_typed_late)) return bound;
  // As in SELECT $1, id = $1, whose first column was taken for text. The other types may follow from that mistake.
  for (auto [slot, earlier] : std::views::zip(slots, before)) {
    if (!slot.was_typed_late) slot = earlier;
  }
  return bind();
}

}  // namespace

Signature InferSignature(duckdb::ClientContext& connection, const ParsedQuery& query,
                         std::span<const pgtypes::TypeOid> declared, const ParameterValues& versions) {
  Slots slots(std::max(query.parameter_count, declared.size()));
  for (const auto& [i, type] : query.cast_parameters) slots.at(i).type = type;
  for (size_t i = 0; i < declared.size(); ++i) {
    const std::optional<LogicalType> type = pgtypes::TypeOfOid(declared[i]);
    slots[i].is_text = type == LogicalType::VARCHAR;
    if (type) slots[i].type = slots[i].is_text ? std::nullopt : type;
  }
  for (const auto& [number, version] : versions) slots.at(std::stoul(number) - 1).value = version.GetValue();
  const bool has_open_versions = versions.empty() && !query.version_parameters.empty();
  const StatementContext& context = StatementState::Find(connection)->context;
  const auto statement = query.statement->Copy();
  Survey(connection, *statement, slots,
         has_open_versions ? std::optional(context.as_of.value_or(context.snapshot->version())) : std::nullopt);

  duckdb::BoundStatement bound = BindAndType(connection, *statement, slots);
  const TextReadAsBytes casts = FindTextReadAsBytes(*bound.plan);
  if (Slots as_bytes = slots; TypeBytes(casts, as_bytes)) {
    const duckdb::BoundStatement again = BindAndType(connection, *statement, as_bytes);
    if (again.types == bound.types && FindTextReadAsBytes(*again.plan).casts_from_bytes == casts.casts_from_bytes)
      slots = std::move(as_bytes);
  }

  Signature signature{.names = std::move(bound.names), .types = std::move(bound.types)};
  for (const Slot& slot : slots) {
    signature.parameters.push_back(
        {slot.is_list ? LogicalType::LIST(slot.type.value_or(LogicalType::VARCHAR)) : slot.type, slot.takes_fraction});
  }
  return signature;
}

}  // namespace varve::sql
