#include "sql/dialect/numbers/column_scales.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/parser/postgres_spellings.hpp>
#include <duckdb/parser/written_values.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>

#include "embedded/numeric_type.h"
#include "pgtypes/dimensions.h"
#include "sql/dialect/column_facts.h"
#include "sql/dialect/numbers/lost_places.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/results.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ExpressionClass;
using duckdb::LogicalOperator;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr int kInferredWidth = embedded::kMostDigits - 1;

// Where a decimal's scale comes from.
enum class Scale : uint8_t {
  kIncidental,  // From constants or integers.
  kComputed,
  kDeclared,  // By a table or a cast.
  kWidest,    // From a type that was declared with 38 digits, and may need them all.
};

Scale OfAlternatives(Scale one, Scale other) {
  return one == other || std::max(one, other) == Scale::kWidest ? std::max(one, other) : Scale::kComputed;
}

Scale OfDeclared(const LogicalType& type) {
  const auto is_widest = [](const LogicalType& part) {
    return KindOf(part) == Kind::kNumeric && DigitsOf(part).all() >= embedded::kMostDigits &&
           !embedded::IsNumericType(part);
  };
  return duckdb::TypeVisitor::Contains(type, is_widest) ? Scale::kWidest : Scale::kDeclared;
}

// Such as a year, which is an integer under its cast.
bool IsFieldOfTime(const duckdb::Expression& number) {
  return AnyOperand(number, [](const duckdb::Expression& operand) {
    return operand.return_type.IsTemporal() ||
           (KindOf(operand.return_type) == Kind::kInteger && IsFieldOfTime(operand));
  });
}

// Whether it has the scale or precision of its operands in PostgreSQL, if they all have the same.
bool KeepsDeclaredType(const duckdb::Expression& value) {
  return value.GetExpressionClass() == ExpressionClass::BOUND_CASE ||
         value.GetExpressionType() == duckdb::ExpressionType::OPERATOR_COALESCE ||
         Calls(value, {"least", "greatest", "list_value"});
}

class ScaleFinder : public ColumnFacts<Scale> {
  Scale OfStored(const LogicalType&) const override { return Scale::kDeclared; }
  Scale OfEither(Scale one, Scale other) const override { return OfAlternatives(one, other); }

  Scale Of(const duckdb::Expression& expression) const override {
    const bool is_wide_integer = pgtypes::InnermostElement(expression.return_type).id() == LogicalTypeId::HUGEINT;
    if (!is_wide_integer && !duckdb::TypeVisitor::Contains(expression.return_type, LogicalTypeId::DECIMAL))
      return Scale::kIncidental;
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
      const Scale scale =
          OfColumn(expression.Cast<duckdb::BoundColumnRefExpression>().binding).value_or(Scale::kDeclared);
      return scale == Scale::kDeclared ? OfDeclared(expression.return_type) : scale;
    }
    if (IsWrittenCast(expression)) return OfDeclared(expression.return_type);
    // An array of columns with one declared type has that type, as has a choice among them.
    const auto is_undeclared = [&](const duckdb::Expression& operand) {
      return operand.return_type != LogicalType::BOOLEAN && Of(operand) != Scale::kDeclared;
    };
    if (KeepsDeclaredType(expression) && !AnyOperand(expression, is_undeclared)) return Scale::kDeclared;
    const bool is_whole_constant =
        is_wide_integer && expression.GetExpressionClass() == ExpressionClass::BOUND_CONSTANT;
    if (IsFieldOfTime(expression) || is_whole_constant) return Scale::kComputed;
    // The sum of bigints is a numeric too.
    const bool aggregates =
        expression.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE || expression.IsWindow();
    Scale scale = Scale::kIncidental;
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const duckdb::Expression& operand) {
      const bool sums_bigints = is_wide_integer && aggregates && operand.return_type.id() == LogicalTypeId::BIGINT;
      scale = OfAlternatives(scale, sums_bigints ? Scale::kComputed : Of(operand));
    });
    const bool computes = expression.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION && !is_wide_integer &&
                          !expression.IsFoldable();
    return computes ? OfAlternatives(scale, Scale::kComputed) : scale;
  }
};

// 1 for a column that has a declared scale in PostgreSQL too.
class DeclarationFinder : public ColumnFacts<int> {
  int OfStored(const LogicalType&) const override { return 0; }
  int OfEither(int one, int other) const override { return one & other; }

  Facts OfScan(duckdb::LogicalGet& scan) const override {
    Facts all;
    while (const catalog::pb::Column* column = TableColumnAt(scan, all.size()))
      all.push_back(column->keeps_places() ? 0 : 1);
    return all;
  }

  int Of(const duckdb::Expression& value) const override {
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value))
      return OfColumn(column->binding).value_or(0);
    return Calls(value, {kDeclaredPlaces}) || IsWrittenCast(value) ? 1 : 0;
  }
};

bool IsCoarseTime(const LogicalType& type) {
  return type.id() == LogicalTypeId::TIMESTAMP_SEC || type.id() == LogicalTypeId::TIMESTAMP_MS;
}

// 1 for a timestamp that has a declared precision in PostgreSQL too: a table's, a cast's, or a choice among only those.
class PrecisionFinder : public ColumnFacts<int> {
  int OfStored(const LogicalType&) const override { return 1; }
  int OfEither(int one, int other) const override { return one & other; }

  int Of(const duckdb::Expression& value) const override {
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value))
      return OfColumn(column->binding).value_or(1);
    // A cast that the binder adds has its operand's place in the text.
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value))
      return cast->GetQueryLocation() != cast->child->GetQueryLocation() ? 1 : 0;
    return KeepsDeclaredType(value) && !AnyOperand(value,
                                                   [&](const duckdb::Expression& operand) {
                                                     return IsCoarseTime(operand.return_type) && Of(operand) == 0;
                                                   })
               ? 1
               : 0;
  }
};

LogicalType WithElements(const LogicalType& type, const LogicalType& element) {
  if (type.id() != LogicalTypeId::LIST) return element;
  return LogicalType::LIST(WithElements(duckdb::ListType::GetChildType(type), element));
}

// An array has no inferred scale, since its casts refuse no rounding.
LogicalType TypeOfNumerics(const LogicalType& number, Scale scale, bool is_in_array) {
  if (scale >= Scale::kDeclared || embedded::IsNumericType(number)) return number;
  if (number.IsIntegral() && scale != Scale::kComputed) return number;
  const int places = DigitsOf(number).places;
  const bool is_open = (scale == Scale::kIncidental || is_in_array) && places <= embedded::kNumericPlaces;
  return is_open ? embedded::NumericType() : LogicalType::DECIMAL(std::max(kInferredWidth, places), places);
}

[[noreturn]] void ThrowWouldRound(const std::string& value, int places) {
  throw duckdb::OutOfRangeException(
      "%s has more places than NUMERIC(37, %d), the type of a column that a query made; round the value, or give the "
      "column a type with more places",
      value, places);
}

void PassUnrounded(duckdb::DataChunk& arguments, duckdb::ExpressionState&, duckdb::Vector& result) {
  duckdb::Vector& values = arguments.data[0];
  if (values.GetType().id() == LogicalTypeId::VARCHAR) {
    duckdb::BinaryExecutor::Execute<duckdb::string_t, int32_t, duckdb::string_t>(
        values, arguments.data[1], result, arguments.size(), [&](duckdb::string_t text, int places) {
          const duckdb::WrittenNumber number(text.GetString());
          const duckdb::Value exact = number.IsValid() ? number.Exact() : duckdb::Value();
          if (exact.type().id() == LogicalTypeId::DECIMAL && Trimmed(DecimalOf(exact)).places > places)
            ThrowWouldRound(exact.ToString(), places);
          return duckdb::StringVector::AddString(result, text);
        });
    return;
  }
  const int scale = duckdb::DecimalType::GetScale(values.GetType());
  duckdb::BinaryExecutor::Execute<duckdb::hugeint_t, int32_t, duckdb::hugeint_t>(
      values, arguments.data[1], result, arguments.size(), [&](duckdb::hugeint_t digits, int places) {
        const Decimal number = Trimmed({ToInt128(digits), scale});
        if (number.places <= places) return digits;
        ThrowWouldRound(ValueOfDecimal(number).ToString(), places);
      });
}

}  // namespace

LogicalType WithNumericType(const LogicalType& declared) {
  return duckdb::TypeVisitor::VisitReplace(declared, [](const LogicalType& part) {
    return duckdb::PostgresSpellings::IsOpenNumeric(part) ? embedded::NumericType() : part;
  });
}

void ChooseColumnScales(LogicalOperator& query, duckdb::vector<LogicalType>& types) {
  query.ResolveOperatorTypes();
  const std::vector<Scale> scales = ScaleFinder().Visit(query);
  const std::vector<int> has_precision = PrecisionFinder().Visit(query);
  for (size_t i = 0; i < types.size(); ++i) {
    const LogicalType element = pgtypes::InnermostElement(types[i]);
    if (KindOf(element) == Kind::kNumeric) {
      types[i] = WithElements(types[i], TypeOfNumerics(element, scales.at(i), types[i].IsNested()));
    } else if (IsCoarseTime(element) && has_precision.at(i) == 0) {
      types[i] = WithElements(types[i], LogicalType::TIMESTAMP);
    } else if (pgtypes::InnermostElement(query.types.at(i)) == LogicalType::SQLNULL) {
      types[i] = WithNullAsText(query.types[i]);
    }
  }
}

bool HasInferredScale(const LogicalType& decimal) { return duckdb::DecimalType::GetWidth(decimal) == kInferredWidth; }

std::vector<size_t> ColumnsToKeepPlaces(LogicalOperator& query, bool with_arrays) {
  query.ResolveOperatorTypes();
  const auto declared = DeclarationFinder().Visit(query);
  std::vector<size_t> positions;
  for (const auto [i, type] : query.types | std::views::enumerate) {
    const bool is_open = embedded::IsNumericType(with_arrays ? pgtypes::InnermostElement(type) : type);
    const bool is_inferred = type.id() == LogicalTypeId::DECIMAL && HasInferredScale(type) && DigitsOf(type).places > 0;
    if (declared[i] == 0 && (is_open || is_inferred)) positions.push_back(i);
  }
  return positions;
}

void RefuseRounding(duckdb::ClientContext& connection, Bound& value, int places) {
  if (IsFloat(KindOf(value))) value = BindNumericOfFloat(std::move(value), std::max(places, embedded::kNumericPlaces));
  const bool is_finer = KindOf(value) == Kind::kNumeric && DigitsOf(value).places > places;
  if (is_finer || IsText(value->return_type)) {
    value = BindCall(connection, kUnrounded, std::move(value), BindConstant(duckdb::Value::INTEGER(places)));
  }
}

duckdb::ScalarFunction UnroundedFunction() {
  duckdb::ScalarFunction function(kUnrounded, {LogicalType::ANY, LogicalType::INTEGER}, LogicalType::ANY,
                                  PassUnrounded);
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.bind = [](duckdb::ClientContext&, duckdb::ScalarFunction& bound, Arguments& arguments) {
    const LogicalType& given = arguments[0]->return_type;
    bound.arguments[0] =
        given.id() == LogicalTypeId::DECIMAL ? WidestDecimal(DigitsOf(given).places) : LogicalType::VARCHAR;
    bound.return_type = bound.arguments[0];
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  return function;
}

}  // namespace varve::sql::dialect
