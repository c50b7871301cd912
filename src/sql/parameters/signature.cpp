// DuckDB infers a parameter's type where a cast or a comparison dictates it, and otherwise puts off binding until it
// has values. PostgreSQL's clients want the types first, so we bind again with guesses and then with sample values.

#include "sql/parameters/signature.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/bound_parameter_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <fmt/format.h>

#include <array>
#include <ranges>
#include <set>

#include "base/text.h"
#include "embedded/instance.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"
#include "sql/bind/dialect_scope.h"
#include "sql/dialect/syntax.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/statement_state.h"
#include "sql/parameters/text_read_as_bytes.h"
#include "sql/parse/parameter_uses.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using duckdb::ExpressionClass;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::ParsedExpression;
using ExpressionPointer = SyntaxVisitor::Expression;

constexpr int kMaxAttempts = 96;

struct Slot {
  std::optional<LogicalType> type;
  // Bound as this constant, for functions that need one. Without a type, it is a string literal.
  std::optional<duckdb::Value> sample;
  bool list = false;  // Seen in x = ANY($n), and bound as one of its elements.
  bool is_operand = false;
};
using Slots = std::vector<Slot>;

// Gives a parameter its type and leaves the names of result columns as they were.
class SilentCast : public duckdb::CastExpression {
 public:
  using CastExpression::CastExpression;
  std::string ToString() const override { return child->ToString(); }
  ExpressionPointer Copy() const override {
    auto copy = duckdb::make_uniq<SilentCast>(cast_type, child->Copy());
    copy->SetAlias(GetAlias());
    return copy;
  }
};

Slot* SlotOf(const ParsedExpression& expression, Slots& slots) {
  if (expression.GetExpressionClass() != ExpressionClass::PARAMETER) return nullptr;
  return &slots.at(std::stoul(expression.Cast<duckdb::ParameterExpression>().identifier) - 1);
}

// In x = ANY($n) nothing would tell the elements' type; in x = $n, x does.
void CompareWithElement(ExpressionPointer& expression, Slots& slots) {
  ExpressionPointer* parameter = ParameterOfAny(*expression);
  if (parameter == nullptr) return;
  Slot& slot = *SlotOf(**parameter, slots);
  if (slot.type && !slot.list) return;
  slot.list = true;
  auto& any = expression->Cast<duckdb::SubqueryExpression>();
  ReplaceKeepingName(expression, [&] {
    return duckdb::make_uniq<duckdb::ComparisonExpression>(any.comparison_type, std::move(any.child),
                                                           std::move(*parameter));
  });
}

void CastIfTyped(ExpressionPointer& expression, Slots& slots) {
  const Slot* slot = SlotOf(*expression, slots);
  if (slot == nullptr || !slot->type || slot->sample) return;
  const std::string alias = expression->GetAlias();
  expression = duckdb::make_uniq<SilentCast>(*slot->type, std::move(expression));
  expression->SetAlias(alias);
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

// Writes what is known of the parameters into a statement. `present` is given unless its versions are known.
void Annotate(duckdb::SQLStatement& statement, Slots& slots, std::optional<catalog::Version> present) {
  const SyntaxVisitor visitor{.before_children =
                                  [&](ExpressionPointer& expression) {
                                    if (present) FillOpenVersions(*expression, slots, *present);
                                    CompareWithElement(expression, slots);
                                  },
                              .after_children = [&](ExpressionPointer& expression) { CastIfTyped(expression, slots); },
                              .table =
                                  [&](duckdb::TableRef& table) {
                                    if (present) DropOpenAtClause(table, slots);
                                  }};
  visitor.Visit(statement);
}

// DuckDB folds a function of NULL without working out its type, so numbers are sampled as 1.
duckdb::Value SampleOf(const LogicalType& type) {
  if (type.id() == LogicalTypeId::DECIMAL) return duckdb::Value::DECIMAL(int16_t{10}, 2, 1);
  return type.IsNumeric() ? duckdb::Value::Numeric(type, 1) : duckdb::Value(type);
}

// LogicalType::IsComplete denies this of every decimal.
bool IsKnown(const LogicalType& type) {
  return !duckdb::TypeVisitor::Contains(type, [](const LogicalType& part) {
    const bool needs_details = part.IsNested() || part.id() == LogicalTypeId::DECIMAL;
    return !part.IsValid() || part.id() == LogicalTypeId::ANY || (needs_details && !part.AuxInfo());
  });
}

void CountCall(const duckdb::Expression& part, Signature& signature) {
  constexpr std::array<std::string_view, 2> kDivisions{"//", "divide"};
  constexpr std::array<std::string_view, 3> kMedians{"median", "quantile_cont", "mad"};
  if (IsCallOf(part, kDivisions) && part.return_type.IsIntegral()) ++signature.whole_divisions;
  const duckdb::AggregateFunction* function = nullptr;
  if (const auto* call = dynamic_cast<const duckdb::BoundAggregateExpression*>(&part)) function = &call->function;
  if (const auto* call = dynamic_cast<const duckdb::BoundWindowExpression*>(&part)) function = call->aggregate.get();
  if (function && std::ranges::contains(kMedians, function->name) &&
      duckdb::TypeVisitor::Contains(part.return_type, LogicalTypeId::DECIMAL)) {
    ++signature.decimal_medians;
  }
}

void CountCalls(duckdb::LogicalOperator& plan, Signature& signature) {
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(plan, [&](auto* expression) {
    HasPart(**expression, [&](const duckdb::Expression& part) {
      CountCall(part, signature);
      return false;
    });
  });
  for (const auto& child : plan.children) CountCalls(*child, signature);
}

Slot TextSlot(bool list = false) { return {.sample = duckdb::Value("1"), .list = list}; }

// Whether its operands would bind as text too, and then mean something else.
bool ComparesOrComputes(const ParsedExpression& expression) {
  if (const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&expression)) {
    const std::string_view name = dialect::WrittenName(call->function_name);
    return call->is_operator ? name != "||" : name == "least" || name == "greatest" || name == "list_value";
  }
  const duckdb::ExpressionType type = expression.GetExpressionType();
  return expression.GetExpressionClass() == ExpressionClass::COMPARISON ||
         expression.GetExpressionClass() == ExpressionClass::BETWEEN || type == duckdb::ExpressionType::COMPARE_IN ||
         type == duckdb::ExpressionType::COMPARE_NOT_IN;
}

std::set<size_t> ParametersAsOperands(const duckdb::SQLStatement& statement) {
  std::set<size_t> found;
  SyntaxVisitor{.before_children = [&](ExpressionPointer& part) {
    if (!ComparesOrComputes(*part)) return;
    duckdb::ParsedExpressionIterator::EnumerateChildren(*part, [&](const ParsedExpression& operand) {
      const auto* parameter = dynamic_cast<const duckdb::ParameterExpression*>(&operand);
      if (parameter) found.insert(std::stoul(parameter->identifier) - 1);
    });
  }}.Visit(*statement.Copy());
  return found;
}

struct Solution {
  Slots slots;
  Signature signature;
};

class Inference {
 public:
  Inference(duckdb::ClientContext& connection, const duckdb::SQLStatement& statement,
            std::optional<catalog::Version> present)
      : connection_(connection), statement_(statement), present_(present) {}

  std::optional<Solution> Solve(const Slots& slots) {
    const auto has_null_guess = [](const Solution& solution) {
      return std::ranges::any_of(solution.slots,
                                 [](const Slot& slot) { return !slot.type && slot.sample && slot.sample->IsNull(); });
    };
    std::optional<Solution> together = Search(slots);
    if (!has_shared_a_guess_ || (together && !has_null_guess(*together))) return together;
    // In date_trunc($1, day - $2) no one guess suits both, and in format($1, day - $2) only NULL seems to.
    attempts_ = 0;
    guesses_singly_ = true;
    std::optional<Solution> singly = Search(slots);
    return !together || (singly && !has_null_guess(*singly)) ? singly : together;
  }

  std::optional<Solution> Search(Slots slots) {
    if (++attempts_ > kMaxAttempts) return std::nullopt;
    std::vector<size_t> met;
    if (auto signature = Attempt(slots, met)) return Solution{std::move(slots), *std::move(signature)};

    std::vector<size_t> open = met;
    std::erase_if(open, [&](size_t i) { return slots[i].type.has_value(); });
    if (open.empty()) {
      for (const size_t i : met) slots[i].sample = SampleOf(*slots[i].type);
      return met.empty() ? std::nullopt : Search(std::move(slots));
    }
    has_shared_a_guess_ |= open.size() > 1;
    if (guesses_singly_) open = {std::ranges::max(open)};
    // NULL suits the functions that look at their text, such as date_trunc. It comes last, as it suits any other too.
    for (const Slot& guess : {TextSlot(), Slot{LogicalType::DECIMAL(18, 3)}, Slot{LogicalType::INTEGER},
                              Slot{.sample = duckdb::Value(LogicalType::VARCHAR)}}) {
      for (const size_t i : open) slots[i] = {guess.type, guess.sample, slots[i].list};
      if (auto solution = Search(slots)) {
        if (guess.type && open.size() > 1) TakeBackGuess(open, *solution);
        return solution;
      }
    }
    return std::nullopt;
  }

  // A parameter in VALUES or a subquery is text, whose cast to BLOB would read escapes in it. If nothing needs it as
  // text, it is bytes.
  void TypeBytes(std::span<const pgtypes::TypeOid> declared, Solution& solution) {
    if (!casts_.any) return;
    const auto marker = [](size_t i) { return fmt::format("parameter {} as text", i); };
    Slots slots = solution.slots;
    for (size_t i = 0; i < slots.size(); ++i) {
      const bool is_open = i >= declared.size() || pgtypes::oid::IsOpen(declared[i]);
      if (is_open && !slots[i].type && !slots[i].list) slots[i].sample = duckdb::Value(marker(i));
    }
    std::vector<size_t> met;
    if (!Attempt(slots, met)) return;
    const TextReadAsBytes as_text = casts_;
    slots = solution.slots;
    for (size_t i = 0; i < slots.size(); ++i) {
      if (as_text.constants.contains(marker(i))) slots[i] = {LogicalType::BLOB};
    }
    std::optional<Signature> signature = Attempt(slots, met);
    if (signature && signature->types == solution.signature.types &&
        casts_.casts_from_bytes == as_text.casts_from_bytes) {
      solution = {std::move(slots), *std::move(signature)};
    }
  }

  Error failure() const {
    return failure_.value_or(Error(sqlstate::kIndeterminateType, "the type of a parameter is unclear; give it a cast"));
  }

 private:
  // All that were open got the number that perhaps only one needed, as in concat($1, day - $2). The others become text,
  // or what a later use makes them.
  void TakeBackGuess(std::span<const size_t> guessed, Solution& solution) {
    Slots learned = solution.slots;
    for (const size_t i : guessed) learned[i] = {.list = learned[i].list};
    std::vector<size_t> met;
    Attempt(learned, met);

    Slots slots = solution.slots;
    const std::set<size_t> operands = ParametersAsOperands(statement_);
    std::vector<size_t> doubtful;
    for (const size_t i : guessed) {
      if (learned[i].type ? learned[i].type->IsNumeric() : operands.contains(i)) continue;
      slots[i] = learned[i].type ? learned[i] : TextSlot(learned[i].list);
      doubtful.push_back(i);
    }
    if (doubtful.empty()) return;
    if (auto signature = Attempt(slots, met)) {
      solution = {std::move(slots), *std::move(signature)};
    } else if (doubtful.size() > 1) {
      TakeBackGuess(std::span(doubtful).first(doubtful.size() / 2), solution);
      TakeBackGuess(std::span(doubtful).subspan(doubtful.size() / 2), solution);
    }
  }

  // Learns what it can even if it fails, and lists in `met` the unsampled parameters that the binder reached.
  std::optional<Signature> Attempt(Slots& slots, std::vector<size_t>& met) {
    const auto statement = statement_.Copy();
    Annotate(*statement, slots, present_);
    ParameterValues samples;
    for (size_t i = 0; i < slots.size(); ++i) {
      if (slots[i].sample) samples.emplace(std::to_string(i + 1), *slots[i].sample);
    }
    duckdb::BoundParameterMap parameters(samples);
    std::optional<Signature> signature = TryBind(*statement, parameters, slots);

    bool has_learned = false;
    for (const auto& [number, data] : parameters.GetParameters()) {
      Slot& slot = slots[met.emplace_back(std::stoul(number) - 1)];
      if (slot.type || !IsKnown(data->return_type)) continue;
      has_learned = true;
      slot.type = LogicalType::NormalizeType(data->return_type);
      slot.is_operand = data->GetValue().type().IsNumeric();  // See written-values-stay-exact.patch.
    }
    // Each use of a repeated parameter went by its own type, so far.
    if (has_learned && parameters.rebind) return Attempt(slots, met);
    if (!signature || !std::ranges::all_of(signature->types, IsKnown)) return std::nullopt;
    for (const Slot& slot : slots) {
      signature->parameters.push_back(
          {slot.list ? LogicalType::LIST(slot.type.value_or(LogicalType::VARCHAR)) : slot.type, slot.is_operand});
    }
    return signature;
  }

  std::optional<Signature> TryBind(duckdb::SQLStatement& statement, duckdb::BoundParameterMap& parameters,
                                   const Slots& slots) {
    const bool may_have_bytes =
        std::ranges::any_of(slots, [](const Slot& slot) { return !slot.type || slot.type == LogicalType::BLOB; });
    const auto scope = DialectScope(connection_);
    const auto binder = duckdb::Binder::CreateBinder(connection_);
    binder->parameters = &parameters;
    try {
      duckdb::BoundStatement bound = binder->Bind(statement);
      if (may_have_bytes && bound.plan) casts_ = FindTextReadAsBytes(*bound.plan);
      Signature signature{.names = std::move(bound.names), .types = std::move(bound.types)};
      if (!slots.empty() && bound.plan) CountCalls(*bound.plan, signature);
      return signature;
    } catch (const duckdb::Exception&) {
      const Error error = embedded::CurrentDuckDbError();
      // A cancel or a lack of memory says nothing about a guess.
      if (error.code().starts_with("57") || error.code().starts_with("53")) throw;
      if (!failure_ && error.code() != sqlstate::kIndeterminateType) failure_ = error;
      return std::nullopt;
    }
  }

  duckdb::ClientContext& connection_;
  const duckdb::SQLStatement& statement_;
  const std::optional<catalog::Version> present_;
  int attempts_ = 0;
  bool has_shared_a_guess_ = false;
  bool guesses_singly_ = false;
  TextReadAsBytes casts_;         // Of the last plan.
  std::optional<Error> failure_;  // The first, which owes least to our guesses.
};

}  // namespace

Signature InferSignature(duckdb::ClientContext& connection, const ParsedQuery& query,
                         std::span<const pgtypes::TypeOid> declared, const ParameterValues& versions) {
  Slots slots(std::max(query.parameter_count, declared.size()));
  for (size_t i = 0; i < declared.size(); ++i) {
    // Text may stand for anything, as a string literal does.
    if (const auto type = pgtypes::TypeOfOid(declared[i]); type != LogicalType::VARCHAR) slots[i].type = type;
  }
  for (const auto& [i, type] : query.time_parameters) {
    if (i >= declared.size() || pgtypes::oid::IsOpen(declared[i])) slots.at(i).type = type;
  }
  for (const auto& [number, version] : versions) slots.at(std::stoul(number) - 1).sample = version.GetValue();
  const bool has_open_versions = versions.empty() && !query.version_parameters.empty();
  const StatementContext& context = StatementState::Find(connection)->context;
  Inference inference(
      connection, *query.statement,
      has_open_versions ? std::optional(context.as_of.value_or(context.snapshot->version())) : std::nullopt);
  std::optional<Solution> solution = inference.Solve(slots);
  if (!solution) throw inference.failure();
  inference.TypeBytes(declared, *solution);
  return std::move(solution->signature);
}

}  // namespace varve::sql
