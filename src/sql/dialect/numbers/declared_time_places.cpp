#include "sql/dialect/numbers/declared_time_places.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "embedded/time_places.h"
#include "sql/dialect/column_facts.h"
#include "sql/dialect/numbers/place_finder.h"

namespace varve::sql::dialect {
namespace {

using duckdb::Expression;
using duckdb::LogicalType;
using embedded::kAllTimePlaces;

// Its modifiers are a NULL of the plain type, and the places.
bool HasTimePlaces(const LogicalType& declared) {
  return declared.id() == duckdb::LogicalTypeId::USER && duckdb::UserType::GetTypeName(declared) == "time(p)" &&
         duckdb::UserType::GetTypeModifiers(declared).size() == 2 &&
         duckdb::UserType::GetTypeModifiers(declared)[0].type().IsTemporal();
}

// As in PostgreSQL, a precision comes from a table or a cast, and passes a choice among values that all have it.
class TimePlacesFinder : public ColumnFacts<int> {
 public:
  // It needs a visit before it, and one after. Unlike those of ON, the keys of USING have no place in the text.
  void DoubtUnlikeKeysOfUsing(const duckdb::LogicalOperator& op) {
    for (const auto& child : op.children) DoubtUnlikeKeysOfUsing(*child);
    const auto* join = dynamic_cast<const duckdb::LogicalComparisonJoin*>(&op);
    if (join == nullptr || join->join_type == duckdb::JoinType::MARK) return;
    for (const duckdb::JoinCondition& condition : join->conditions) {
      if (condition.comparison != duckdb::ExpressionType::COMPARE_EQUAL || Of(*condition.left) == Of(*condition.right))
        continue;
      for (const Expression* side : {condition.left.get(), condition.right.get()}) {
        const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(side);
        if (column && !column->GetQueryLocation().IsValid() && Of(*column) < kAllTimePlaces)
          doubtful_.insert(column->binding);
      }
    }
  }

 private:
  int OfStored(const LogicalType&) const override { return kAllTimePlaces; }
  int OfEither(int one, int other) const override {
    if (one == other) return one;
    const bool may_agree = std::min(one, other) == kDoubtfulTimePlaces && std::max(one, other) < kAllTimePlaces;
    return may_agree ? kDoubtfulTimePlaces : kAllTimePlaces;
  }
  int OfSubset(int left, int) const override { return left; }

  Facts OfScan(duckdb::LogicalGet& scan) const override {
    Facts all;
    while (const catalog::pb::Column* column = TableColumnAt(scan, all.size()))
      all.push_back(embedded::TimePlacesOf(*column));
    return all;
  }

  int Of(const Expression& value) const override {
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value))
      return doubtful_.contains(column->binding) ? kDoubtfulTimePlaces
                                                 : OfColumn(column->binding).value_or(kAllTimePlaces);
    if (!value.return_type.IsTemporal()) return kAllTimePlaces;
    if (Calls(value, {embedded::kRoundTimeFunction}))
      return PlacesGivenBy(*value.Cast<duckdb::BoundFunctionExpression>().children.at(1));
    if (const auto* cases = dynamic_cast<const duckdb::BoundCaseExpression*>(&value);
        cases && cases->else_expr->GetAlias() == kTimeOfNullif) {
      return Of(*cases->else_expr);
    }
    // A subquery's plan chooses between its first row and an error.
    const bool chooses = value.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CASE ||
                         value.GetExpressionType() == duckdb::ExpressionType::OPERATOR_COALESCE ||
                         Calls(value, {"least", "greatest", "first"});
    if (!chooses) return kAllTimePlaces;
    std::optional<int> common;
    duckdb::ExpressionIterator::EnumerateChildren(value, [&](const Expression& choice) {
      if (choice.return_type != value.return_type || Calls(choice, {"error"})) return;
      const int places = Of(choice);
      common = OfEither(common.value_or(places), places);
    });
    return common.value_or(kAllTimePlaces);
  }

  static int PlacesGivenBy(const Expression& count) {
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&count)) return PlacesGivenBy(*cast->child);
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&count);
    if (!constant || constant->value.IsNull()) return kAllTimePlaces;
    return static_cast<int>(std::clamp<int64_t>(constant->value.GetValue<int64_t>(), 0, kAllTimePlaces));
  }

  duckdb::column_binding_set_t doubtful_;
};

}  // namespace

int DeclaredTimePlaces(const LogicalType& declared) {
  return HasTimePlaces(declared) ? duckdb::UserType::GetTypeModifiers(declared)[1].GetValue<int>() : kAllTimePlaces;
}

LogicalType WithoutTimePlaces(const LogicalType& declared) {
  return HasTimePlaces(declared) ? duckdb::UserType::GetTypeModifiers(declared)[0].type() : declared;
}

std::vector<int> FindTimePlaces(duckdb::LogicalOperator& query) {
  query.ResolveOperatorTypes();
  TimePlacesFinder finder;
  finder.Visit(query);
  finder.DoubtUnlikeKeysOfUsing(query);
  return finder.Visit(query);
}

}  // namespace varve::sql::dialect
