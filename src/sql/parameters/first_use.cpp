#include "sql/parameters/first_use.h"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/list.hpp>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "embedded/instance.h"

namespace varve::sql {
namespace {

using duckdb::BoundCastExpression;
using duckdb::BoundConstantExpression;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::make_uniq;
using duckdb::Value;
using Bound = duckdb::unique_ptr<duckdb::Expression>;

class Untyped : public BoundConstantExpression {
 public:
  explicit Untyped(size_t index) : BoundConstantExpression(Value(FirstUseTyping::Placeholder(index))), index(index) {}
  Bound Copy() const override { return make_uniq<Untyped>(index); }

  const size_t index;
};

const Untyped* AsUntyped(const Bound& expression) { return dynamic_cast<const Untyped*>(expression.get()); }

// DuckDB folds a function of NULL without working out its type, so NULL is the last resort.
Value SampleOf(const LogicalType& type) {
  if (type.id() == LogicalTypeId::LIST) return Value::LIST({SampleOf(duckdb::ListType::GetChildType(type))});
  for (const char* text : {"1", "0", "2000-01-01 00:00:00", "1 day"}) {
    if (Value sample(text); sample.DefaultTryCastAs(type)) return sample;
  }
  return Value(type);
}

// Without places, so that // can tell it from a decimal that the statement has of its own.
Value SampleNumber() { return Value::DECIMAL(int16_t{1}, 1, 0); }

// Unlike a bare constant, it is no literal that adapts to its use.
Bound Typed(const Value& sample) {
  return make_uniq<BoundCastExpression>(make_uniq<BoundConstantExpression>(sample), sample.type(),
                                        duckdb::BoundCastInfo(duckdb::DefaultCasts::NopCast));
}

}  // namespace

// Asks a function what it takes. Its overloads would not tell, since many decide only when they are bound.
class FirstUseTyping::Call {
 public:
  Call(duckdb::Binder& binder, duckdb::ScalarFunctionCatalogEntry& function, const duckdb::vector<Bound>& arguments)
      : binder_(binder), function_(function), arguments_(arguments) {}

  // Empty if the function refuses. By default no argument is replaced.
  std::optional<LogicalType> ResultWith(size_t position = SIZE_MAX, const Value& sample = Value()) const {
    duckdb::vector<Bound> copies;
    for (const Bound& argument : arguments_) {
      const bool is_constant = argument->IsFoldable();
      copies.push_back(copies.size() == position ? Typed(sample)
                       : AsUntyped(argument)     ? make_uniq<BoundConstantExpression>(Value("1"))
                       : is_constant ? argument->Copy()
                                     : make_uniq<duckdb::BoundReferenceExpression>(argument->return_type, 0));
    }
    try {
      duckdb::ErrorData refusal;
      const Bound result =
          duckdb::FunctionBinder(binder_).BindScalarFunction(function_, std::move(copies), refusal, false, &binder_);
      return result ? std::optional(result->return_type) : std::nullopt;
    } catch (const duckdb::Exception&) {
      const Error error = embedded::CurrentDuckDbError();
      // A cancel or a lack of memory says nothing about the sample.
      if (error.code().starts_with("57") || error.code().starts_with("53")) throw;
      return std::nullopt;
    }
  }

  // In PostgreSQL's order of preference: text, the type of another argument, and then the commonest of each kind.
  std::vector<Value> Samples() const {
    std::vector<Value> samples = {Value("day"), Value("UTC")};
    for (const Bound& other : arguments_) {
      const LogicalType& type = other->return_type;
      if (type.id() == LogicalTypeId::VARCHAR || type.id() == LogicalTypeId::SQLNULL) continue;
      // || would take text beside these too, and make text of them.
      samples.insert(type.id() == LogicalTypeId::LIST || type == LogicalType::BLOB ? samples.begin() : samples.end(),
                     SampleOf(type));
      if (type.id() == LogicalTypeId::LIST) samples.push_back(SampleOf(duckdb::ListType::GetChildType(type)));
      if (type.id() == LogicalTypeId::ARRAY) samples.push_back(SampleOf(duckdb::ArrayType::GetChildType(type)));
      if (type.id() == LogicalTypeId::MAP) samples.push_back(SampleOf(duckdb::MapType::KeyType(type)));
    }
    const bool is_operator = !absl::ascii_isalnum(function_.name.back());
    samples.push_back(is_operator ? SampleNumber() : Value::DOUBLE(1));
    for (const LogicalTypeId type : {LogicalType::INTEGER, LogicalType::TIMESTAMP_TZ, LogicalType::INTERVAL,
                                     LogicalType::BOOLEAN, LogicalType::BLOB}) {
      samples.push_back(SampleOf(type));
    }
    for (const Bound& other : arguments_) {
      if (!AsUntyped(other)) samples.push_back(SampleOf(LogicalType::LIST(other->return_type)));
    }
    samples.emplace_back(LogicalType::VARCHAR);  // For a function that looks at its text, as at a pattern's flags.
    return samples;
  }

  // A sample of a finer type, if the result is of the same type with that. Clients cut a value to the type they are
  // told.
  Value Uncut(size_t position, const Value& sample) const {
    const auto takes_date = [&](const duckdb::ScalarFunction& overload) {
      return position < overload.arguments.size() && overload.arguments[position] == LogicalType::DATE;
    };
    const LogicalType result = ResultWith(position, sample).value();
    if (sample.type() != LogicalType::DATE && !(sample.type().IsIntegral() && result.IsFloating())) return sample;
    Value finer =
        SampleOf(sample.type().IsIntegral()                                       ? LogicalType::DOUBLE
                 : std::ranges::any_of(function_.functions.functions, takes_date) ? LogicalType::TIMESTAMP
                                                                                  : LogicalType::TIMESTAMP_TZ);
    return ResultWith(position, finer) == result ? finer : sample;
  }

 private:
  duckdb::Binder& binder_;
  duckdb::ScalarFunctionCatalogEntry& function_;
  const duckdb::vector<Bound>& arguments_;
};

std::string FirstUseTyping::Placeholder(size_t index) { return fmt::format("parameter_{}", index + 1); }

Bound FirstUseTyping::SampleFor(const Slot& slot) const {
  if (slot.takes_fraction) return Typed(SampleNumber());
  // A decimal's value has its own width and scale.
  return Typed(slot.type->id() == LogicalTypeId::DECIMAL ? Value::DECIMAL(int16_t{10}, 2, 1) : SampleOf(*slot.type));
}

Bound FirstUseTyping::Bind(const std::string& number) {
  const size_t index = std::stoul(number) - 1;
  Slot& slot = slots_.at(index);
  ++slot.uses;
  has_fractions_ |= slot.takes_fraction;
  if (slot.value) return make_uniq<BoundConstantExpression>(*slot.value);
  return slot.type ? SampleFor(slot) : make_uniq<Untyped>(index);
}

void FirstUseTyping::Settle(Bound& placeholder, const Value& sample, bool takes_fraction) {
  Slot& slot = slots_[AsUntyped(placeholder)->index];
  const std::string alias = placeholder->GetAlias();
  const bool is_text = sample.type().id() == LogicalTypeId::VARCHAR && !sample.type().HasAlias();
  if (!slot.type && !slot.is_text && !is_text) {
    slot.type = sample.type();
    has_fractions_ |= slot.takes_fraction = sample.type().IsIntegral() && !sample.type().HasAlias() && takes_fraction;
    slot.was_typed_late = slot.uses > 1;
  }
  slot.is_text |= !slot.type && !slot.meets_only_parameters;
  placeholder = slot.type ? SampleFor(slot) : Typed(sample);
  placeholder->SetAlias(alias);
}

void FirstUseTyping::BeforeCast(Bound& operand, const LogicalType& target) {
  const Untyped* parameter = AsUntyped(operand);
  if (parameter == nullptr || !target.IsValid() || target.id() == LogicalTypeId::ANY) return;
  Slot& slot = slots_[parameter->index];
  const LogicalType type = LogicalType::NormalizeType(target);
  Settle(operand, type == LogicalType::VARCHAR ? Value(parameter->value) : SampleOf(type),
         slot.is_in_arithmetic && !slot.is_list);
  slot.was_typed_late |= slot.takes_fraction;
}

void FirstUseTyping::BeforeCall(duckdb::Binder& binder, duckdb::ScalarFunctionCatalogEntry& function,
                                duckdb::vector<Bound>& arguments) {
  const Call call(binder, function, arguments);
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (!AsUntyped(arguments[i])) continue;
    const std::vector<Value> samples = call.Samples();
    const auto fit =
        std::ranges::find_if(samples, [&](const Value& one) { return call.ResultWith(i, one).has_value(); });
    if (fit == samples.end()) continue;
    Settle(arguments[i], call.Uncut(i, *fit), fit->type().IsIntegral() && call.ResultWith(i, SampleNumber()));
  }

  // In day + 7 * $1, the value will have to be whole.
  const auto is_decimal = [](const Bound& argument) { return argument->return_type.id() == LogicalTypeId::DECIMAL; };
  if (!has_fractions_ || std::ranges::none_of(arguments, is_decimal)) return;
  const bool needs_whole = !call.ResultWith();
  for (Bound& argument : arguments) {
    if (!is_decimal(argument)) continue;
    if (needs_whole || (function.name == "//" && duckdb::DecimalType::GetScale(argument->return_type) == 0)) {
      const LogicalType whole = needs_whole ? LogicalType::INTEGER : LogicalType::BIGINT;
      argument = BoundCastExpression::AddCastToType(connection_, std::move(argument), whole);
    }
  }
}

}  // namespace varve::sql
