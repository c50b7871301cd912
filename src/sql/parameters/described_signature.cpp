#include "sql/parameters/described_signature.h"

#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/expression/parameter_expression.hpp>

#include <set>

#include "base/error.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"
#include "sql/dialect/syntax.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

namespace oid = pgtypes::oid;
using Types = std::vector<pgtypes::TypeOid>;

// Each try binds the statement, and a long one can have thousands of operands that must be whole.
constexpr int kMaxTries = 128;

// The plan does not show a division that binding has already computed, as in LIMIT.
std::set<size_t> ParametersInDivisions(const ParsedQuery& query) {
  std::set<size_t> found;
  const SyntaxVisitor collector{.before_children = [&](SyntaxVisitor::Expression& part) {
    const auto* parameter = dynamic_cast<duckdb::ParameterExpression*>(part.get());
    if (parameter) found.insert(std::stoul(parameter->identifier) - 1);
  }};
  SyntaxVisitor{.before_children = [&](SyntaxVisitor::Expression& expression) {
    if (dialect::AsCall(expression, {"//", "divide"})) collector.Visit(expression);
  }}.Visit(*query.statement->Copy());
  return found;
}

std::set<size_t> ParametersInArithmetic(const ParsedQuery& query) {
  std::set<size_t> found;
  SyntaxVisitor{.before_children = [&](SyntaxVisitor::Expression& expression) {
    const auto* call = dynamic_cast<duckdb::FunctionExpression*>(expression.get());
    if (!call || !call->is_operator) return;
    for (const SyntaxVisitor::Expression& operand : call->children) {
      const auto* parameter = dynamic_cast<duckdb::ParameterExpression*>(operand.get());
      if (parameter) found.insert(std::stoul(parameter->identifier) - 1);
    }
  }}.Visit(*query.statement->Copy());
  return found;
}

Error Unclear(size_t operand, std::string_view reason) {
  return {sqlstate::kIndeterminateType,
          "${0} may be a whole number or a fraction, {1}; write ${0}::int or ${0}::numeric", operand + 1, reason};
}

class Widening {
 public:
  Widening(duckdb::ClientContext& connection, const ParsedQuery& query, std::span<const pgtypes::TypeOid> declared)
      : connection_(connection),
        query_(query),
        types_(declared.begin(), declared.end()),
        signature_(InferSignature(connection, query, declared)) {
    types_.resize(signature_.parameters.size());
  }

  Signature Run() && {
    std::vector<size_t> operands;
    for (size_t i = 0; i < types_.size(); ++i) {
      const auto& [type, is_operand] = signature_.parameters[i];
      if (is_operand && type && type->IsIntegral() && !pgtypes::TypeOfOid(types_[i])) operands.push_back(i);
    }
    if (operands.empty()) return std::move(signature_);
    const std::set<size_t> divided = ParametersInDivisions(query_);
    for (const size_t i : divided) {
      if (std::erase(operands, i) > 0) KeepWhole(i);
    }
    // Apart, since a function's arguments must often be whole, and would use up the tries.
    in_arithmetic_ = ParametersInArithmetic(query_);
    const auto others = std::ranges::stable_partition(operands, [&](size_t i) { return in_arithmetic_.contains(i); });
    Widen({operands.begin(), others.begin()});
    Widen(others);
    return std::move(signature_);
  }

 private:
  // All at once, or else by halves. A numeric would keep its remainder under //, and its scale in a median.
  void Widen(std::span<const size_t> operands) {
    if (operands.empty()) return;
    if (++tries_ > kMaxTries) {
      if (in_arithmetic_.contains(operands.front())) throw Unclear(operands.front(), "among too many to try");
      return;
    }
    std::optional<Signature> widened = Try(operands, oid::kNumeric);
    const bool divides_alike = widened && widened->whole_divisions == signature_.whole_divisions;
    if (divides_alike && widened->decimal_medians == signature_.decimal_medians) {
      for (const size_t i : operands) types_[i] = oid::kNumeric;
      signature_ = *std::move(widened);
    } else if (operands.size() > 1) {
      Widen(operands.first(operands.size() / 2));
      Widen(operands.subspan(operands.size() / 2));
    } else if (divides_alike) {
      Declare(operands.front(), oid::kFloat8);
    } else if (widened && in_arithmetic_.contains(operands.front())) {
      throw Unclear(operands.front(), "which decides what a later // does");
    } else {
      KeepWhole(operands.front());
    }
  }

  // Beside a sum it is a HUGEINT, which clients know as numeric.
  void KeepWhole(size_t operand) {
    const auto& type = signature_.parameters[operand].type;
    if (type && pgtypes::OidOf(*type) == oid::kNumeric && ++tries_ <= kMaxTries) Declare(operand, oid::kInt8);
  }

  void Declare(size_t operand, pgtypes::TypeOid type) {
    std::optional<Signature> declared = Try({&operand, 1}, type);
    if (!declared) return;
    types_[operand] = type;
    signature_ = *std::move(declared);
  }

  std::optional<Signature> Try(std::span<const size_t> operands, pgtypes::TypeOid type) const {
    Types types = types_;
    for (const size_t i : operands) types[i] = type;
    try {
      return InferSignature(connection_, query_, types);
    } catch (const Error& error) {
      if (!error.code().starts_with("42") && !error.code().starts_with("22")) throw;
      return std::nullopt;
    }
  }

  duckdb::ClientContext& connection_;
  const ParsedQuery& query_;
  Types types_;
  Signature signature_;  // With types_.
  std::set<size_t> in_arithmetic_;
  int tries_ = 0;
};

}  // namespace

Signature SignatureToDescribe(duckdb::ClientContext& connection, const ParsedQuery& query,
                              std::span<const pgtypes::TypeOid> declared) {
  return Widening(connection, query, declared).Run();
}

}  // namespace varve::sql
