#include "sql/parameters/signature.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/tableref/list.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/subquery/flatten_dependent_join.hpp>

#include <ranges>

#include "base/fallback.h"
#include "base/text.h"
#include "embedded/instance.h"
#include "pgtypes/dimensions.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"
#include "sql/bind/dialect_scope.h"
#include "sql/bind/sized_text.h"
#include "sql/dialect/results.h"
#include "sql/dialect/syntax.h"
#include "sql/dialect/text_lengths.h"
#include "sql/logical/plan_tree.h"
#include "sql/logical/statement_state.h"
#include "sql/parameters/first_use.h"
#include "sql/parameters/kind_of_text.h"
#include "sql/parameters/text_read_as_bytes.h"
#include "sql/parameters/use_order.h"
#include "sql/parse/parameter_uses.h"
#include "sql/parse/trees.h"
#include "sql/pg_catalog/oid_columns.h"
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
  if (parameter == nullptr || SlotOf(**parameter, slots)->type) return;
  auto& element = (*parameter)->Cast<duckdb::ParameterExpression>();
  DropAny(expression);
  element.identifier += FirstUseTyping::kElement;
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

// With WITHIN GROUP, the fraction is the only argument, and so not where the overloads have it.
void TypePercentile(const ExpressionPointer& expression, Slots& slots) {
  const auto* call = dialect::AsCall(expression, {"quantile_cont", "quantile_disc"});
  // The dialect may have put a call of its own around it.
  while (call != nullptr && call->children.size() == 1) {
    if (Slot* slot = SlotOf(*call->children.front(), slots); slot && !slot->type) slot->type = LogicalType::DOUBLE;
    call = dynamic_cast<const duckdb::FunctionExpression*>(call->children.front().get());
  }
}

// A coalesce that leaves the names of result columns as they were.
class NamedAsBefore : public duckdb::OperatorExpression {
 public:
  NamedAsBefore(ExpressionPointer value, ExpressionPointer other)
      : OperatorExpression(duckdb::ExpressionType::OPERATOR_COALESCE, std::move(value), std::move(other)) {}
  std::string ToString() const override { return children[0]->ToString(); }
  ExpressionPointer Copy() const override {
    return duckdb::make_uniq<NamedAsBefore>(children[0]->Copy(), children[1]->Copy());
  }
};

// These macros first make a list of the new element alone, which would be text. In coalesce($1, list[1]), it is not.
void PairWithElement(const ExpressionPointer& expression) {
  auto* call = dialect::AsCall(expression,
                               {"array_append", "list_append", "array_prepend", "list_prepend", "pg_prepend_quoted"});
  if (call == nullptr || call->children.size() != 2) return;
  const size_t place = call->function_name.contains("prepend") ? 0 : 1;
  ExpressionPointer& element = call->children[place];
  if (element->GetExpressionClass() != ExpressionClass::PARAMETER) return;
  element = duckdb::make_uniq<NamedAsBefore>(
      std::move(element),
      dialect::MakeCall("list_extract", call->children[1 - place]->Copy(), dialect::MakeConstant(1)));
}

// The binder would take $1 in "time - $1" for a time.
void PairWithDistance(const ExpressionPointer& expression) {
  using enum duckdb::WindowBoundary;
  auto* window = dynamic_cast<duckdb::WindowExpression*>(expression.get());
  if (window == nullptr || window->orders.size() != 1) return;
  for (auto [boundary, offset] : {std::pair(window->start, &window->start_expr), {window->end, &window->end_expr}}) {
    const bool is_range = boundary == EXPR_PRECEDING_RANGE || boundary == EXPR_FOLLOWING_RANGE;
    if (!is_range || (*offset)->GetExpressionClass() != ExpressionClass::PARAMETER) continue;
    *offset = duckdb::make_uniq<NamedAsBefore>(
        std::move(*offset), dialect::MakeCall(dialect::kDistanceOf, window->orders[0].expression->Copy()));
  }
}

// These are macros or rewrites, whose first use of an operand says nothing about its type.
void TypeOperandsOfRewrites(const ExpressionPointer& expression, Slots& slots) {
  const auto give = [&](const ExpressionPointer& operand, const LogicalType& type) {
    if (Slot* slot = SlotOf(*operand, slots); slot && !slot->type) slot->type = type;
  };
  if (const auto* call = dialect::AsCall(expression, {"width_bucket"}); call && call->children.size() == 4) {
    for (const auto& number : call->children | std::views::take(3)) give(number, LogicalType::DECIMAL(38, 10));
    give(call->children[3], LogicalType::INTEGER);
  }
  // As in x LIKE ANY($1).
  if (const auto* any = dialect::AsCall(expression, {"pg_any_true", "pg_all_true"}); any && !any->children.empty()) {
    if (const auto* tests = dialect::AsCall(any->children[0], {"list_transform"}); tests && !tests->children.empty())
      give(tests->children[0], LogicalType::LIST(LogicalType::VARCHAR));
  }
}

// What is between two bounds is used twice.
void CountBothComparisons(const ParsedExpression& expression, Slots& slots) {
  const auto* between = dynamic_cast<const duckdb::BetweenExpression*>(&expression);
  const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&expression);
  Slot* slot = between ? SlotOf(*between->input, slots) : nullptr;
  if (call && !call->children.empty() && dialect::WrittenName(call->function_name) == "between symmetric")
    slot = SlotOf(*call->children[0], slots);
  if (slot) ++slot->written_uses;
}

void NoteChoices(const ExpressionPointer& expression, Slots& slots) {
  if (!IsChoice(*expression)) return;
  duckdb::ParsedExpressionIterator::EnumerateChildren(std::as_const(*expression), [&](const ParsedExpression& part) {
    if (Slot* slot = SlotOf(part, slots)) slot->is_chosen = true;
  });
}

// The binder would compute LIMIT $1 - 5 from a sample, and refuse the result. It leaves a subquery alone.
void PutOffLimits(duckdb::QueryNode& query) {
  for (const auto& modifier : query.modifiers) {
    auto* limit = dynamic_cast<duckdb::LimitModifier*>(modifier.get());
    if (limit == nullptr) continue;
    for (ExpressionPointer* count : {&limit->limit, &limit->offset}) {
      if (!*count || (*count)->GetExpressionClass() == ExpressionClass::PARAMETER || !(*count)->HasParameter())
        continue;
      auto select = duckdb::make_uniq<duckdb::SelectNode>();
      select->select_list.push_back(std::move(*count));
      select->from_table = duckdb::make_uniq<duckdb::EmptyTableRef>();
      auto later = duckdb::make_uniq<duckdb::SubqueryExpression>();
      later->subquery_type = duckdb::SubqueryType::SCALAR;
      later->subquery = duckdb::make_uniq<duckdb::SelectStatement>();
      later->subquery->node = std::move(select);
      *count = std::move(later);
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
  const bool is_write = statement.type != duckdb::StatementType::SELECT_STATEMENT;
  std::set<const ParsedExpression*> operands;
  NumberUses(statement);
  const auto in_expression = [&](ExpressionPointer& expression) {
    if (present) FillOpenVersions(*expression, slots, *present);
    CompareWithElement(expression, slots);
    if (IsArithmetic(*expression)) NoteArithmetic(*expression, slots);
    NoteIfAllAreParameters(*expression, slots);
    TypePercentile(expression, slots);
    PairWithElement(expression);
    PairWithDistance(expression);
    TypeOperandsOfRewrites(expression, slots);
    duckdb::ParsedExpressionIterator::EnumerateChildren(std::as_const(*expression), [&](const ParsedExpression& part) {
      Slot* slot = SlotOf(part, slots);
      if (slot) operands.insert(&part);
      if (slot && expression->GetExpressionClass() == ExpressionClass::COMPARISON) ++slot->compared_uses;
    });
    CountBothComparisons(*expression, slots);
    NoteChoices(expression, slots);
    if (Slot* slot = SlotOf(*expression, slots)) {
      ++slot->written_uses;
      const bool is_bare = operands.erase(expression.get()) == 0;
      if (is_bare && is_write) slot->stored_uses.insert(expression->GetQueryLocation().GetIndex());
      slot->is_chosen |= is_bare && !is_write;
    }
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
  auto* insert = dynamic_cast<duckdb::InsertStatement*>(&statement);
  auto* query = insert ? insert->select_statement.get() : dynamic_cast<duckdb::SelectStatement*>(&statement);
  if (query) VisitNodes(*query, PutOffLimits);
}

// Text that passes through VALUES or a subquery only to be cast to BLOB would have its escapes read. It is bytes.
bool TypeBytes(const TextReadAsBytes& casts, Slots& slots) {
  bool any = false;
  for (size_t i = 0; casts.any && i < slots.size(); ++i) {
    if (!casts.constants.contains(FirstUseTyping::Placeholder(i))) continue;
    slots[i].type = LogicalType::BLOB;
    any = true;
  }
  return any;
}

BoundQuery BindAndType(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement, Slots& slots) {
  const auto scope = DialectScope(connection);
  FirstUseTyping typing(connection, slots);
  const auto bind = [&] {
    try {
      return typing.BindStatement(statement, false);
    } catch (const Error& error) {
      // As in generate_series(0, $1 - 1). A fraction will get this error when it is sent.
      if (!error.code().starts_with("42") || std::ranges::none_of(slots, &Slot::takes_fraction)) throw;
      return typing.BindStatement(statement, true);
    }
  };
  const Slots before = slots;
  BoundQuery bound = bind();
  if (std::ranges::none_of(slots, &Slot::was_typed_late)) return bound;
  // As in SELECT $1, id = $1, whose first column was taken for text. The other types may follow from that mistake.
  for (auto [slot, earlier] : std::views::zip(slots, before)) {
    if (!slot.was_typed_late) slot = earlier;
  }
  return bind();
}

// DuckDB binds a statement's parts in another order than PostgreSQL does, such as WHERE before the columns. So each use
// first gets a type by itself, and a parameter whose first one would be bound too late is given its type beforehand.
void TypeByFirstUses(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement, Slots& slots) {
  Slots apart = slots;
  for (Slot& slot : apart) slot.is_typed_apart = !slot.type && !slot.is_text && slot.written_uses > 1;
  if (std::ranges::none_of(apart, &Slot::is_typed_apart)) return;
  try {
    BindAndType(connection, statement, apart);
  } catch (const Error& error) {
    // A use may need the type that another gives. Any other mistake comes again.
    if (!IsRefusal(error)) throw;
  }
  for (auto [slot, typed] : std::views::zip(slots, apart)) {
    if (typed.typed_uses.empty() || !typed.typed_uses.front().type) continue;
    std::erase_if(typed.typed_uses, [](const Slot::Use& use) { return !use.type; });
    const auto first = std::ranges::min_element(typed.typed_uses, {}, &Slot::Use::place);
    if (first == typed.typed_uses.begin()) continue;
    slot.type = first->type;
    slot.takes_fraction = first->takes_fraction;
    slot.typed_at = first->place;
  }
}

// In cents * $1 / $2, only the sample of $1 would make $2 a numeric. It gets the type that it has beside whole numbers.
// Returns whether any has changed, and then leaves the others as in `before`.
bool TypeAsBesideWholes(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement, const Slots& before,
                        Slots& slots) {
  std::vector<size_t> numerics;
  for (size_t i = 0; i < slots.size(); ++i) {
    if (!before[i].type && slots[i].type.value_or(LogicalType()).id() == duckdb::LogicalTypeId::DECIMAL)
      numerics.push_back(i);
  }
  if (numerics.empty() || std::ranges::none_of(slots, &Slot::takes_fraction)) return false;
  Slots whole = before;
  try {
    const auto scope = DialectScope(connection);
    FirstUseTyping(connection, whole).BindStatement(statement, true);
  } catch (const Error& error) {
    if (!IsRefusal(error)) throw;
  }
  std::erase_if(numerics, [&](size_t i) {
    const LogicalType type = whole[i].type.value_or(LogicalType());
    return !type.IsIntegral() && !type.IsFloating();
  });
  if (numerics.empty()) return false;
  slots = before;
  for (const size_t i : numerics) {
    slots[i].type = whole[i].type;
    slots[i].takes_fraction = whole[i].type.value().IsIntegral();
    slots[i].typed_at = whole[i].typed_at;
  }
  return true;
}

// In (id + $1) >> 1, the sample's fraction is cut to an integer, but a whole value keeps the width of id.
void WidenAsWithWholes(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement, Slots slots,
                       std::span<LogicalType> types) {
  // 0 for what has no integers.
  const auto width = [](const LogicalType& type) {
    const LogicalType& element = pgtypes::InnermostElement(type);
    return element.IsIntegral() ? duckdb::GetTypeIdSize(element.InternalType()) : 0;
  };
  if (std::ranges::none_of(slots, &Slot::takes_fraction) || std::ranges::none_of(types, width)) return;
  try {
    const auto scope = DialectScope(connection);
    const BoundQuery bound = FirstUseTyping(connection, slots).BindStatement(statement, true);
    for (auto [type, whole] : std::views::zip(types, bound.types)) {
      if (width(type) > 0 && width(whole) > width(type)) type = whole;
    }
  } catch (const Error& error) {
    if (!IsRefusal(error)) throw;
  }
}

bool MayHaveChar(duckdb::LogicalOperator& op) {
  const TableScanData* table = AsTableScan(op);
  bool found = table && std::ranges::any_of(table->scan.columns(), &catalog::pb::Column::is_padded);
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](auto* root) {
    duckdb::ExpressionIterator::EnumerateExpression(*root, [&](duckdb::Expression& part) {
      const auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&part);
      found |= call && call->function.name == embedded::kFitTextFunction;
    });
  });
  return found || std::ranges::any_of(op.children, [](const auto& child) { return MayHaveChar(*child); });
}

// The slots have their types by now.
void NoteKindsOfElements(duckdb::ClientContext& connection, const ParsedQuery& query, Slots& slots,
                         std::optional<catalog::Version> present) {
  const auto bind = [&](const duckdb::SQLStatement& tree) {
    const auto statement = tree.Copy();
    Slots typed = slots;
    for (Slot& slot : typed) slot.written_uses = 0;
    Survey(connection, *statement, typed, present);
    BoundQuery bound = BindAndType(connection, *statement, typed);
    const auto scope = DialectScope(connection);
    bound.plan = duckdb::FlattenDependentJoins::DecorrelateIndependent(*bound.binder, std::move(bound.plan));
    FollowTextLengths(bound, *statement);
    return bound;
  };
  std::set<size_t> arrays;
  for (size_t i = 0; i < slots.size(); ++i) {
    if (!slots[i].is_declared && slots[i].type == LogicalType::LIST(LogicalType::VARCHAR)) arrays.insert(i);
  }
  if (arrays.empty()) return;
  for (const auto& [i, kind] : KindsOfElements(query, arrays, bind)) {
    slots[i].kind_of_elements = kind;
    slots[i].has_doubtful_kind = !kind;
  }
}

}  // namespace

pgtypes::TypeOid Signature::Parameter::oid() const {
  if (kind_of_elements) return dialect::OidOfText(*kind_of_elements, type.value());
  return takes_fraction ? pgtypes::oid::kNumeric : type.transform(pgtypes::OidOf).value_or(pgtypes::kTextOid);
}

std::optional<LogicalType> DeclaredType(pgtypes::TypeOid declared, Dialect dialect) {
  const std::optional<pgtypes::TypeOid> element = pgtypes::ElementOid(declared);
  if (dialect == Dialect::kPostgres || element.value_or(declared) != pgtypes::oid::kJsonb)
    return pgtypes::TypeOfOid(declared);
  return element ? LogicalType::LIST(LogicalType::JSON()) : LogicalType::JSON();
}

Signature InferSignature(duckdb::ClientContext& connection, const ParsedQuery& query,
                         std::span<const pgtypes::TypeOid> declared, const ParameterValues& versions) {
  Slots slots(std::max(query.parameter_count, declared.size()));
  for (const auto& [i, type] : query.cast_parameters) slots.at(i).type = type;
  for (size_t i = 0; i < declared.size(); ++i) {
    const std::optional<LogicalType> type = DeclaredType(declared[i], query.dialect);
    slots[i].is_declared = type.has_value();
    slots[i].is_text = type == LogicalType::VARCHAR;
    if (type) slots[i].type = slots[i].is_text ? std::nullopt : type;
  }
  for (const auto& [number, version] : versions) slots.at(std::stoul(number) - 1).value = version.GetValue();
  const bool has_open_versions = versions.empty() && !query.version_parameters.empty();
  const StatementContext& context = StatementState::Find(connection)->context;
  const auto statement = TreeOf(query)->Copy();
  const auto present =
      has_open_versions ? std::optional(context.as_of.value_or(context.snapshot->version())) : std::nullopt;
  Survey(connection, *statement, slots, present);

  TypeByFirstUses(connection, *statement, slots);
  const Slots before = slots;
  BoundQuery bound = BindAndType(connection, *statement, slots);
  if (TypeAsBesideWholes(connection, *statement, before, slots)) bound = BindAndType(connection, *statement, slots);
  const TextReadAsBytes casts = FindTextReadAsBytes(*bound.plan);
  if (Slots as_bytes = slots; TypeBytes(casts, as_bytes)) {
    const BoundQuery again = BindAndType(connection, *statement, as_bytes);
    if (again.types == bound.types && FindTextReadAsBytes(*again.plan).casts_from_bytes == casts.casts_from_bytes)
      slots = std::move(as_bytes);
  }

  WidenAsWithWholes(connection, *statement, slots, bound.types);
  if (query.dialect == Dialect::kPostgres && !query.makes_table)
    bound.types = dialect::WithRowsAsRecords(*bound.plan, bound.types);
  for (LogicalType& type : bound.types) {
    if (query.dialect == Dialect::kPostgres) type = dialect::WithNullAsText(type);
    type = duckdb::ExpressionBinder::ExchangeNullType(type);
  }
  pg::TypeOidColumns(query, *bound.plan, bound.types);
  Signature signature{.names = std::move(bound.names), .types = std::move(bound.types)};
  signature.may_have_char = MayHaveChar(*bound.plan);
  if (signature.may_have_char && query.dialect == Dialect::kPostgres)
    NoteKindsOfElements(connection, query, slots, present);
  signature.parameters.assign(slots.begin(), slots.end());
  for (size_t i = 0; signature.may_have_char && i < slots.size(); ++i) {
    if (slots[i].is_chosen) signature.chosen_beside_char.insert(i);
  }
  return signature;
}

}  // namespace varve::sql
