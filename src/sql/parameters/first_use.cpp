#include "sql/parameters/first_use.h"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/bound_parameter_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "embedded/instance.h"
#include "embedded/jsonb.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"
#include "sql/dialect/binding.h"
#include "sql/dialect/syntax.h"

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
  Untyped(size_t index, bool is_element)
      : BoundConstantExpression(Value(FirstUseTyping::Placeholder(index))), index(index), is_element(is_element) {}
  Bound Copy() const override {
    auto copy = make_uniq<Untyped>(index, is_element);
    copy->SetQueryLocation(GetQueryLocation());
    return copy;
  }

  const size_t index;
  const bool is_element;
};

// Unlike a bare constant, it is no literal that adapts to its use.
class Typed : public BoundCastExpression {
 public:
  explicit Typed(const Value& sample, std::optional<size_t> index = std::nullopt)
      : BoundCastExpression(make_uniq<BoundConstantExpression>(sample), sample.type(),
                            duckdb::BoundCastInfo(duckdb::DefaultCasts::NopCast)),
        index(index) {}
  Bound Copy() const override {
    auto copy = make_uniq<Typed>(child->Cast<BoundConstantExpression>().value, index);
    copy->CopyProperties(*this);
    return copy;
  }

  const std::optional<size_t> index;  // Of the parameter that has this type.
};

// A string literal, given to a function to see what that reads it as.
class Probe : public BoundConstantExpression {
 public:
  Probe() : BoundConstantExpression(Value("1")) {}
};

std::optional<size_t> PlaceOf(const duckdb::Expression& use) {
  const duckdb::optional_idx place = use.GetQueryLocation();
  return place.IsValid() ? std::optional(place.GetIndex()) : std::nullopt;
}

// Whether `target` keeps what `type` drops of a text: a code's zeros, a time of day, or JSON's spelling.
bool KeepsMore(const LogicalType& target, const LogicalType& type) {
  return dialect::IsText(target) || (type == LogicalType::DATE && target != type) ||
         (embedded::IsJsonb(type) && target.IsJSONType());
}

const Untyped* AsUntyped(const Bound& expression) { return dynamic_cast<const Untyped*>(expression.get()); }

// Whether it is a constant text that follows from a sample, and so is not what the client will send.
bool IsTextOfSample(const duckdb::Expression& value) {
  bool has_sample = false;
  const auto look = [&](this const auto& self, const duckdb::Expression& part) -> void {
    has_sample |= dynamic_cast<const Typed*>(&part) != nullptr;
    duckdb::ExpressionIterator::EnumerateChildren(part, [&](const duckdb::Expression& operand) { self(operand); });
  };
  if (dialect::IsText(value.return_type) && value.IsFoldable()) look(value);
  return has_sample;
}

// The binder makes these kinds of value meet by converting one of them. It refuses others that differ.
enum class Kind : uint8_t { kText, kBoolean, kOther };

// Empty for what adapts to its peers.
std::optional<Kind> KindOf(const duckdb::Expression& expression) {
  LogicalType type = duckdb::ExpressionBinder::GetExpressionReturnType(expression);
  while (type.id() == LogicalTypeId::LIST) type = LogicalType(duckdb::ListType::GetChildType(type));
  if (type.id() == LogicalTypeId::STRING_LITERAL || type.id() == LogicalTypeId::SQLNULL) return std::nullopt;
  if (type.id() == LogicalTypeId::VARCHAR || type.id() == LogicalTypeId::ENUM) {
    return type.IsJSONType() || embedded::IsJsonb(type) ? Kind::kOther : Kind::kText;
  }
  return type.id() == LogicalTypeId::BOOLEAN ? Kind::kBoolean : Kind::kOther;
}

// Also those of each list that is written out.
duckdb::ParameterPeers::Peers WithElements(duckdb::ParameterPeers::Peers peers) {
  for (size_t i = 0; i < peers.size(); ++i) {
    const auto* list = dynamic_cast<const duckdb::BoundFunctionExpression*>(peers[i]);
    if (list == nullptr || list->function.name != "list_value") continue;
    for (const Bound& element : list->children) peers.push_back(element.get());
  }
  return peers;
}

// DuckDB folds a function of NULL without working out its type, so NULL is the last resort.
Value SampleOf(const LogicalType& type) {
  if (type.id() == LogicalTypeId::LIST) return Value::LIST({SampleOf(duckdb::ListType::GetChildType(type))});
  for (const char* text : {"1", "0", "2000-01-01 00:00:00", "1 day", "00000000-0000-0000-0000-000000000000"}) {
    if (Value sample(text); sample.DefaultTryCastAs(type)) return sample;
  }
  return Value(type);
}

// Without places, so that // can tell it from a decimal that the statement has of its own.
Value SampleNumber() { return Value::DECIMAL(int16_t{1}, 1, 0); }

}  // namespace

// Asks a function what it takes. Its overloads would not tell, since many decide only when they are bound.
class FirstUseTyping::Call {
 public:
  Call(duckdb::Binder& binder, duckdb::ScalarFunctionCatalogEntry& function, const duckdb::vector<Bound>& arguments)
      : binder_(binder), function_(function), arguments_(arguments) {}

  std::optional<LogicalType> ResultWith(size_t position, const Value& sample) const {
    return ResultWith(position, make_uniq<Typed>(sample));
  }

  // Empty if the function refuses. By default no argument is replaced.
  std::optional<LogicalType> ResultWith(size_t position = SIZE_MAX, Bound sample = nullptr) const {
    duckdb::vector<Bound> copies;
    for (const Bound& argument : arguments_) {
      copies.push_back(copies.size() == position ? std::exchange(sample, nullptr)
                       : AsUntyped(argument)     ? make_uniq<BoundConstantExpression>(Value("1"))
                                                 : StandInFor(*argument));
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
  std::vector<Value> Samples(size_t position) const {
    if (TakesOnlyNumeric(position)) return {SampleNumber()};
    // It would cast any sample to a document.
    if (position == 0 && function_.name.starts_with("jsonb_extract_path")) return {SampleOf(embedded::JsonbType())};
    if (position == 0 && function_.name == dialect::Replacing("jsonb_array_length"))
      return {SampleOf(embedded::JsonbType())};
    if (position == 0 && function_.name == dialect::Replacing("json_array_length"))
      return {SampleOf(LogicalType::JSON())};
    std::vector<Value> samples = {Value("day"), Value("UTC")};
    for (const Bound& other : arguments_) {
      const LogicalType& type = other->return_type;
      if (type.id() == LogicalTypeId::VARCHAR || type.id() == LogicalTypeId::SQLNULL) continue;
      // || would take text beside these too, and make text of them. But format and ROW take anything.
      const auto takes_anything = [&] {
        const LogicalTypeId result = ResultWith(position, SampleOf(type)).value_or(type).id();
        return result == LogicalTypeId::VARCHAR || result == LogicalTypeId::STRUCT;
      };
      const bool is_joined = (type.id() == LogicalTypeId::LIST || type == LogicalType::BLOB) && !takes_anything();
      samples.insert(is_joined ? samples.begin() : samples.end(), SampleOf(type));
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

  // Of an argument that is no constant only the type matters, and a subquery cannot be copied.
  static Bound StandInFor(const duckdb::Expression& argument) {
    return argument.IsFoldable() ? argument.Copy()
                                 : make_uniq<duckdb::BoundReferenceExpression>(argument.return_type, 0);
  }

  // A function may read a constant text when it is bound, as a unit, a pattern or flags. Gives other samples in the
  // places of those that it refuses, or nothing if it needs none or takes none.
  std::map<size_t, Value> TextsThatFit() const {
    std::vector<size_t> places;
    for (size_t i = 0; i < arguments_.size(); ++i) {
      if (IsTextOfSample(*arguments_[i])) places.push_back(i);
    }
    if (places.empty() || ResultWith()) return {};
    for (const Value& text : {Value("day"), Value("UTC"), Value("i"), Value(LogicalType::VARCHAR)}) {
      std::map<size_t, Value> texts;
      duckdb::vector<Bound> copies;
      for (const Bound& argument : arguments_) copies.push_back(StandInFor(*argument));
      for (const size_t place : places) copies[place] = make_uniq<Typed>(texts[place] = text);
      if (Call(binder_, function_, copies).ResultWith()) return texts;
    }
    return {};
  }

  // A sample of a finer type, if the result is of the same type with that. Clients cut a value to the type they are
  // told.
  Value Uncut(size_t position, const Value& sample) const {
    const auto takes_date = [&](const duckdb::ScalarFunction& overload) {
      return position < overload.arguments.size() && overload.arguments[position] == LogicalType::DATE;
    };
    const LogicalType result = ResultWith(position, sample).value();
    const bool is_coarse_number = sample.type().IsIntegral() || sample.type() == LogicalType::FLOAT;
    if (sample.type() != LogicalType::DATE && !(is_coarse_number && result.IsFloating())) return sample;
    Value finer =
        SampleOf(is_coarse_number                                                 ? LogicalType::DOUBLE
                 : std::ranges::any_of(function_.functions.functions, takes_date) ? LogicalType::TIMESTAMP
                                                                                  : LogicalType::TIMESTAMP_TZ);
    return ResultWith(position, finer) == result ? finer : sample;
  }

 private:
  // PostgreSQL has no such function of floats. In DuckDB's dialect, a function keeps its written name.
  bool TakesOnlyNumeric(size_t position) const {
    const std::string_view name = dialect::WrittenName(function_.name);
    return name != function_.name && arguments_.size() == 2 &&
           (name == "log" || (position == 0 && (name == "round" || name == "trunc")));
  }

  duckdb::Binder& binder_;
  duckdb::ScalarFunctionCatalogEntry& function_;
  const duckdb::vector<Bound>& arguments_;
};

// It spells a number, since a cast of other text to numeric would be described as a float. It is a pattern too.
std::string FirstUseTyping::Placeholder(size_t index) { return fmt::format("0_0_0_{}", index + 1); }

BoundQuery FirstUseTyping::BindStatement(const duckdb::SQLStatement& statement, bool as_whole) {
  as_whole_ = as_whole;
  ParameterValues none;
  duckdb::BoundParameterMap parameters(none);
  const auto binder = duckdb::Binder::CreateBinder(connection_);
  binder->parameters = &parameters;
  binder->SetCanContainNulls(true);
  duckdb::BoundStatement bound = embedded::IntoDuckDb([&] { return binder->Bind(*statement.Copy()); });
  binder->parameters = nullptr;
  return {binder, std::move(bound.plan), std::move(bound.names), std::move(bound.types)};
}

Bound FirstUseTyping::SampleFor(size_t index, bool is_element) const {
  const Slot& slot = slots_[index];
  if (slot.takes_fraction && !as_whole_) return make_uniq<Typed>(SampleNumber(), index);
  LogicalType type = slot.type.value();
  if (is_element && type.id() == LogicalTypeId::LIST) type = duckdb::ListType::GetChildType(*slot.type);
  // A decimal's value has its own width and scale.
  return make_uniq<Typed>(type.id() == LogicalTypeId::DECIMAL ? Value::DECIMAL(int16_t{10}, 2, 1) : SampleOf(type),
                          index);
}

Bound FirstUseTyping::Bind(const std::string& number) {
  const size_t index = std::stoul(number) - 1;
  const bool is_element = number.ends_with(kElement);
  Slot& slot = slots_.at(index);
  ++slot.uses;
  has_fractions_ |= slot.takes_fraction;
  if (slot.value) return make_uniq<BoundConstantExpression>(*slot.value);
  return slot.type ? SampleFor(index, is_element) : make_uniq<Untyped>(index, is_element);
}

void FirstUseTyping::Settle(Bound& placeholder, const Value& sample, bool takes_fraction) {
  const Untyped& use = *AsUntyped(placeholder);
  Slot& slot = slots_[use.index];
  const LogicalType& type = sample.type();
  Slot::Use own{PlaceOf(use).value_or(SIZE_MAX)};
  if (use.is_element || !dialect::IsText(type)) {
    own.type = use.is_element ? LogicalType::LIST(type) : type;
    // To clients, an integer of over 64 bits is a numeric in any case.
    const bool is_wide = type.id() != LogicalTypeId::DECIMAL && pgtypes::OidOf(*own.type) == pgtypes::oid::kNumeric;
    own.takes_fraction = is_wide || (own.type->IsIntegral() && !type.HasAlias() && takes_fraction);
  }
  if (slot.is_typed_apart) {
    slot.typed_uses.push_back(own);
  } else if (!slot.type && !slot.is_text && own.type) {
    slot.type = own.type;
    slot.takes_fraction = own.takes_fraction;
    has_fractions_ |= slot.takes_fraction;
    slot.was_typed_late = slot.uses > 1;
    slot.typed_at = own.place;
  }
  slot.is_text |= !slot.type && !slot.meets_only_parameters;
  Bound typed = slot.type ? SampleFor(use.index, use.is_element) : make_uniq<Typed>(sample);
  typed->SetAlias(use.GetAlias());
  placeholder = std::move(typed);
}

// In id = $1 OR code = $1, the binder would read every code as a number.
void FirstUseTyping::BeforeMeeting(const Peers& peers) {
  std::map<Kind, const duckdb::Expression*> kinds;
  std::vector<Peers> fields;
  for (const duckdb::Expression* peer : peers) {
    if (const std::optional<Kind> kind = KindOf(*peer)) kinds.emplace(*kind, peer);
    const auto* row = dynamic_cast<const duckdb::BoundFunctionExpression*>(peer);
    if (row == nullptr || row->function.name != "row") continue;
    fields.resize(std::max(fields.size(), row->children.size()));
    for (auto [field, child] : std::views::zip(fields, row->children)) field.push_back(child.get());
  }
  for (const Peers& field : fields) BeforeMeeting(field);
  if (kinds.size() < 2) return;
  for (const duckdb::Expression* peer : WithElements(peers)) {
    const auto* use = dynamic_cast<const Typed*>(peer);
    if (use == nullptr || !use->index) continue;
    const Slot& slot = slots_[*use->index];
    if (slot.is_declared || slot.written_uses < 2) continue;
    kinds.erase(KindOf(*use).value_or(Kind::kOther));
    embedded::FromDuckDb([&] {
      throw Error(kInconsistentParameter,
                  "inconsistent types deduced for parameter ${}: {} versus {}; use two parameters, or a cast",
                  *use->index + 1, slot.type.value().ToString(), kinds.begin()->second->return_type.ToString());
    });
  }
}

void FirstUseTyping::BeforeCast(Bound& operand, const LogicalType& target) {
  if (!target.IsValid() || target.id() == LogicalTypeId::ANY) return;
  const LogicalType type = LogicalType::NormalizeType(target);
  if (dynamic_cast<const Probe*>(operand.get()) && !probe_read_as_) probe_read_as_ = type;
  const Untyped* parameter = AsUntyped(operand);
  if (const auto* use = dynamic_cast<const Typed*>(operand.get()); use && use->index) {
    Slot& typed = slots_[*use->index];
    const bool is_stored_first = !typed.stored_uses.empty() && *typed.stored_uses.begin() <= typed.typed_at;
    typed.is_stored_in_two_types |= is_stored_first && KeepsMore(type, use->return_type);
  }
  if (parameter == nullptr) return;
  Slot& slot = slots_[parameter->index];
  Settle(operand, type == LogicalType::VARCHAR ? Value(parameter->value) : SampleOf(type), slot.is_in_arithmetic);
  slot.was_typed_late |= slot.takes_fraction;
}

void FirstUseTyping::BeforeCall(duckdb::Binder& binder, duckdb::ScalarFunctionCatalogEntry& function,
                                duckdb::vector<Bound>& arguments) {
  const Call call(binder, function, arguments);
  for (const auto& [place, text] : call.TextsThatFit()) arguments[place] = make_uniq<Typed>(text);
  const auto is_open = [&](const Bound& argument) {
    const auto* use = dynamic_cast<const Typed*>(argument.get());
    return AsUntyped(argument) || (use && use->index && slots_[*use->index].takes_fraction);
  };
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (!AsUntyped(arguments[i])) continue;
    const std::vector<Value> samples = call.Samples(i);
    const auto fit =
        std::ranges::find_if(samples, [&](const Value& one) { return call.ResultWith(i, one).has_value(); });
    if (fit == samples.end()) continue;
    Value sample = *fit;
    if (dialect::IsText(sample.type())) {
      // A function such as age takes text only to cast it.
      probe_read_as_.reset();
      call.ResultWith(i, make_uniq<Probe>());
      const LogicalType read = probe_read_as_.value_or(LogicalType::VARCHAR);
      if (!dialect::IsText(read) && call.ResultWith(i, SampleOf(read))) sample = SampleOf(read);
    }
    // In -$1 or $1 / $2, nothing asks for a numeric, and a whole value must stay whole.
    const bool is_open_number = sample.type().id() == LogicalTypeId::DECIMAL &&
                                slots_[AsUntyped(arguments[i])->index].is_in_arithmetic &&
                                !absl::ascii_isalnum(function.name.back()) && std::ranges::all_of(arguments, is_open);
    if (is_open_number) {
      Settle(arguments[i], Value::INTEGER(1), /*takes_fraction=*/true);
      continue;
    }
    Settle(arguments[i], call.Uncut(i, sample), sample.type().IsIntegral() && call.ResultWith(i, SampleNumber()));
  }

  // In day + 7 * $1, the value will have to be whole.
  const auto is_decimal = [](const Bound& argument) { return argument->return_type.id() == LogicalTypeId::DECIMAL; };
  if (!has_fractions_ || as_whole_ || std::ranges::none_of(arguments, is_decimal)) return;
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
