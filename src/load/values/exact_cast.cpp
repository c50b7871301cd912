#include "load/values/exact_cast.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <ranges>
#include <vector>

#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "embedded/jsonb.h"
#include "embedded/text_length.h"
#include "embedded/time_places.h"
#include "load/support/bound_argument.h"
#include "load/support/names.h"
#include "load/support/session.h"
#include "load/support/vector_leaves.h"
#include "load/values/parquet_values.h"
#include "load/values/plain_text.h"
#include "load/values/respell.h"
#include "load/values/text_loss.h"
#include "pgtypes/nested_text.h"

namespace varve::load {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LeafForm, kind, zone, is_julian, scale, origin)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ValueForm, date_format, decimal_comma, leaves, writer_zone, has_old_lists)

namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Vector;

constexpr const char* kFunctionName = "varve_cast_exactly";
constexpr const char* kEmptyAsNullName = "varve_empty_as_null";
constexpr const char* kPlacesName = "varve_places";
constexpr const char* kOfFileName = "varve_of_file";
constexpr const char* kIsAmongName = "varve_is_among";
constexpr std::string_view kRepeatedKey = "a map has a key twice";
constexpr size_t kMaxShownCharacters = 100;

bool TryCast(duckdb::ClientContext& context, Vector& from, Vector& to, duckdb::idx_t count) {
  std::string error;
  try {
    duckdb::VectorOperations::TryCast(context, from, to, count, &error);
    return error.empty();
  } catch (const duckdb::OutOfMemoryException&) {
    throw;
  } catch (const duckdb::Exception&) {
    return false;  // Some casts throw even when they are only tried.
  }
}

std::string NotValid(const LogicalType& type, const ValueForm& form) {
  std::string hint;
  if (!form.date_format.empty()) {
    hint = " in the format " + form.date_format;
  } else if (type.IsNumeric() && form.decimal_comma) {
    hint = " (mind its range, and write numbers as 1.234,5 or 1234,5)";
  } else if (type.IsNumeric()) {
    hint = " (mind its range, and write numbers as 1234.5, or as 1.234,5 with --decimal-comma, DECIMAL_COMMA in COPY)";
  } else if (type.id() == LogicalTypeId::BLOB) {
    hint = " (write \\x and then only hex digits)";
  } else if (type.IsTemporal()) {
    hint = fmt::format(" ({}; write times as HH:MM:SS)", kDateAdvice);
  }
  return fmt::format("is not a valid {}{}", type.ToString(), hint);
}

bool MayExceed(const LogicalType& type) {
  return duckdb::TypeVisitor::Contains(type, [](const LogicalType& part) {
    using enum LogicalTypeId;
    return std::ranges::contains(std::array{TIME, TIME_NS, DECIMAL}, part.id());
  });
}

bool IsText(const LogicalType& type) { return type.id() == LogicalTypeId::VARCHAR; }

std::string_view FindTextLoss(Vector& texts, duckdb::idx_t count, const LogicalType& type) {
  const TextLoss judge = TextLossFor(type);
  std::string_view loss;
  if (judge == nullptr) return loss;
  texts.Flatten(count);
  ForEachValue<duckdb::string_t>(texts, count, [&](const duckdb::string_t& text) {
    if (loss.empty()) loss = judge({text.GetData(), text.GetSize()}, type);
  });
  return loss;
}

// `pieces` has the nesting of `type`, and texts for its scalars.
std::string_view FindNestedTextLoss(Vector& pieces, duckdb::idx_t count, const LogicalType& type) {
  std::vector<LogicalType> leaf_types;
  duckdb::TypeVisitor::Contains(type, [&](const LogicalType& part) {
    if (!part.IsNested()) leaf_types.push_back(part);
    return false;
  });
  std::string_view loss;
  size_t next_leaf = 0;
  ForEachLeaf(pieces, count, [&](Vector& leaf, duckdb::idx_t leaf_count) {
    if (loss.empty()) loss = FindTextLoss(leaf, leaf_count, leaf_types.at(next_leaf++));
  });
  return loss;
}

bool CastsBack(duckdb::ClientContext& context, Vector& from, Vector& to, duckdb::idx_t count) {
  Vector back(from.GetType(), count);
  if (!TryCast(context, to, back, count)) return false;
  duckdb::SelectionVector same(count);
  return duckdb::VectorOperations::NotDistinctFrom(from, back, nullptr, count, &same, nullptr) == count;
}

// A Parquet file's maps may repeat a key, though a MAP must not.
bool HasRepeatedKey(Vector& values, duckdb::idx_t count) {
  const LogicalType& type = values.GetType();
  if (!duckdb::TypeVisitor::Contains(type, LogicalTypeId::MAP)) return false;
  values.Flatten(count);
  if (type.InternalType() == duckdb::PhysicalType::STRUCT) {
    return std::ranges::any_of(duckdb::StructVector::GetEntries(values),
                               [&](const auto& field) { return HasRepeatedKey(*field, count); });
  }
  if (type.id() == LogicalTypeId::ARRAY) {
    return HasRepeatedKey(duckdb::ArrayVector::GetEntry(values), count * duckdb::ArrayType::GetSize(type));
  }
  return (type.id() == LogicalTypeId::MAP &&
          duckdb::MapVector::CheckMapValidity(values, count) == duckdb::MapInvalidReason::DUPLICATE_KEY) ||
         HasRepeatedKey(duckdb::ListVector::GetEntry(values), duckdb::ListVector::GetListSize(values));
}

// DuckDB takes a struct whose first field has no name for one without any, and casts it by position, also back.
bool HasNamelessField(const LogicalType& type) {
  return duckdb::TypeVisitor::Contains(type, [](const LogicalType& part) {
    return part.id() == LogicalTypeId::STRUCT &&
           std::ranges::contains(duckdb::StructType::GetChildTypes(part) | std::views::keys, "");
  });
}

// The cast takes every number but 0 for true.
bool HasNumberBeyondBoolean(Vector& jsons, duckdb::idx_t count) {
  bool has_one = false;
  jsons.Flatten(count);
  ForEachValue<duckdb::string_t>(jsons, count, [&](const duckdb::string_t& json) {
    const std::string_view text = absl::StripAsciiWhitespace({json.GetData(), json.GetSize()});
    has_one |= text.find_first_of("-0123456789") == 0 && text != "0" && text != "1";
  });
  return has_one;
}

// Null unless it is a list, an array or a map.
const LogicalType* ElementTypeOf(const LogicalType& type) {
  if (type.id() == LogicalTypeId::ARRAY) return &duckdb::ArrayType::GetChildType(type);
  return type.InternalType() == duckdb::PhysicalType::LIST ? &duckdb::ListType::GetChildType(type) : nullptr;
}

// A cast would make texts of the inner lists, and those would even cast back.
bool HasMoreDimensions(const LogicalType& from, const LogicalType& to) {
  if (from.id() == LogicalTypeId::STRUCT && to.id() == LogicalTypeId::STRUCT) {
    return std::ranges::any_of(duckdb::StructType::GetChildTypes(from), [&](const auto& given) {
      const auto wanted = FindField(given.first, to);
      return wanted && HasMoreDimensions(given.second, duckdb::StructType::GetChildType(to, *wanted));
    });
  }
  const LogicalType* given = ElementTypeOf(from);
  const LogicalType* wanted = ElementTypeOf(to);
  if (!given || !wanted) return false;
  return (given->id() == LogicalTypeId::LIST && *wanted == LogicalType::VARCHAR) || HasMoreDimensions(*given, *wanted);
}

// Some writers do not mark their strings as such. A cast would turn their bytes into escapes.
std::optional<std::string> CastBytesAsText(duckdb::ClientContext& context, Vector& from, Vector& to,
                                           duckdb::idx_t count) {
  from.Flatten(count);
  bool valid = true;
  ForEachValue<duckdb::string_t>(from, count, [&](const duckdb::string_t& bytes) {
    valid = valid && duckdb::Value::StringIsValid(bytes.GetData(), bytes.GetSize());
  });
  if (!valid) return "is not UTF-8 text";
  Vector texts(LogicalType::VARCHAR, nullptr);
  texts.Reinterpret(from);
  return TryCastExactly(context, texts, to, count);
}

std::optional<std::string> Unfit(const LogicalType& type, std::string_view loss) {
  return loss.empty() ? std::nullopt : std::optional(fmt::format("does not fit {}: {}", type.ToString(), loss));
}

std::optional<std::string> CastNestedText(duckdb::ClientContext& context, Vector& from, Vector& to,
                                          duckdb::idx_t count) {
  const LogicalType type = to.GetType();
  from.Flatten(count);
  const auto* texts = duckdb::FlatVector::GetData<duckdb::string_t>(from);
  const pgtypes::RespellLeaf respell = RespellOne;
  const auto as_read = [](const LogicalType& part) {
    return part.IsNested() || part.IsJSONType() ? part : LogicalType::VARCHAR;
  };
  Vector pieces(duckdb::TypeVisitor::VisitReplace(type, as_read), count);
  try {
    for (duckdb::idx_t row = 0; row < count; ++row) {
      if (duckdb::FlatVector::IsNull(from, row)) {
        duckdb::FlatVector::SetNull(pieces, row, true);
      } else {
        pgtypes::ReadNestedText({texts[row].GetData(), texts[row].GetSize()}, type, respell, pieces, row);
      }
    }
  } catch (const Error& error) {
    if (error.code().starts_with("53")) throw;
    return Unfit(type, error.what());
  }
  if (!TryCast(context, pieces, to, count)) return NotValid(type, {});
  return Unfit(type, HasRepeatedKey(to, count) ? kRepeatedKey : FindNestedTextLoss(pieces, count, type));
}

std::optional<std::string> CastText(duckdb::ClientContext& context, Vector& from, Vector& to, duckdb::idx_t count,
                                    const ValueForm& form) {
  from.Flatten(count);
  if (form.date_format.empty() && !form.decimal_comma && CastPlainTexts(from, to, count)) return std::nullopt;
  const LogicalType type = to.GetType();
  if (type.IsJSONType()) {  // The cast would refuse deep values that a table may hold.
    to.Reinterpret(from);
    return Unfit(type, FindTextLoss(from, count, type));
  }
  Vector texts(LogicalType::VARCHAR, count);
  if (!Respell(from, count, type, form, texts) || !TryCast(context, texts, to, count)) {
    return NotValid(type, form);
  }
  return Unfit(type, FindTextLoss(texts, count, type));
}

// As in PostgreSQL, only text and json have a cast to jsonb. Any other value becomes what a json column would get.
std::optional<std::string> CastThroughJson(duckdb::ClientContext& context, Vector& from, Vector& to,
                                           duckdb::idx_t count) {
  Vector jsons(LogicalType::JSON(), count);
  if (auto problem = TryCastExactly(context, from, jsons, count)) return problem;
  return TryCast(context, jsons, to, count) ? std::nullopt : std::optional(NotValid(to.GetType(), {}));
}

duckdb::ScalarFunction CastFunction() {
  const auto run = [](duckdb::DataChunk& arguments, duckdb::ExpressionState& state, Vector& result) {
    const ValueForm& form = Bound<ValueForm>::Of(state);
    embedded::FromDuckDb([&] {
      if (const auto problem = TryCastExactly(state.GetContext(), arguments.data[0], result, arguments.size(), form)) {
        throw Error(sqlstate::kInvalidText, "a value {}", *problem);
      }
    });
  };
  const auto bind = [](duckdb::ClientContext& context, duckdb::ScalarFunction& function,
                       Arguments& arguments) -> duckdb::unique_ptr<duckdb::FunctionData> {
    auto form = nlohmann::json::parse(TakeLast(context, function, arguments).ToString()).get<ValueForm>();
    function.return_type = embedded::ParseType(TakeLast(context, function, arguments).ToString());
    return duckdb::make_uniq<Bound<ValueForm>>(std::move(form));
  };
  duckdb::ScalarFunction function(kFunctionName, {LogicalType::ANY, LogicalType::VARCHAR, LogicalType::VARCHAR},
                                  LogicalType::ANY, run, bind);
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  return function;
}

duckdb::ScalarFunction OfFileFunction() {
  // A chunk's rows come from one file.
  const auto run = [](duckdb::DataChunk& arguments, duckdb::ExpressionState& state, Vector& result) {
    if (arguments.size() == 0) return;
    const auto file = arguments.GetValue(0, 0).GetValue<uint64_t>();
    result.Reference(
        duckdb::ListValue::GetChildren(Bound<duckdb::Value>::Of(state)).at(file).DefaultCastAs(LogicalType::VARCHAR));
  };
  const auto bind = [](duckdb::ClientContext& context, duckdb::ScalarFunction& function,
                       Arguments& arguments) -> duckdb::unique_ptr<duckdb::FunctionData> {
    return duckdb::make_uniq<Bound<duckdb::Value>>(TakeLast(context, function, arguments));
  };
  return {
      kOfFileName, {LogicalType::UBIGINT, LogicalType::LIST(LogicalType::VARCHAR)}, LogicalType::VARCHAR, run, bind};
}

duckdb::ScalarFunction IsAmongFunction() {
  using Sorted = std::vector<int64_t>;
  const auto run = [](duckdb::DataChunk& arguments, duckdb::ExpressionState& state, Vector& result) {
    const Sorted& sorted = Bound<Sorted>::Of(state);
    duckdb::UnaryExecutor::Execute<int64_t, bool>(arguments.data[0], result, arguments.size(), [&](int64_t number) {
      return std::ranges::binary_search(sorted, number);
    });
  };
  const auto bind = [](duckdb::ClientContext& context, duckdb::ScalarFunction& function,
                       Arguments& arguments) -> duckdb::unique_ptr<duckdb::FunctionData> {
    return duckdb::make_uniq<Bound<Sorted>>(
        nlohmann::json::parse(TakeLast(context, function, arguments).ToString()).get<Sorted>());
  };
  return {kIsAmongName, {LogicalType::BIGINT, LogicalType::VARCHAR}, LogicalType::BOOLEAN, run, bind};
}

}  // namespace

std::optional<std::string> TryCastExactly(duckdb::ClientContext& context, Vector& from, Vector& to, duckdb::idx_t count,
                                          const ValueForm& form) {
  if (count == 0) return std::nullopt;  // A vector without room has no buffer.
  const LogicalType type = to.GetType();
  if (HasValueBeyondType(from, count)) return fmt::format("is beyond its own type, {}", from.GetType().ToString());
  if (!form.leaves.empty()) {
    auto read = ReadLeaves(context, from, count, form, type);
    return read ? TryCastExactly(context, *read, to, count) : std::optional(read.error());
  }
  if (HasRepeatedKey(from, count)) return Unfit(type, kRepeatedKey);
  if (from.GetType() == type) {
    to.Reference(from);
    return std::nullopt;
  }
  if (from.GetType() == LogicalType::BLOB && IsText(type)) return CastBytesAsText(context, from, to, count);
  if (IsText(from.GetType()) && type.IsNested()) return CastNestedText(context, from, to, count);
  if (from.GetType() == LogicalType::VARCHAR) return CastText(context, from, to, count, form);
  if (embedded::IsJsonb(type)) return CastThroughJson(context, from, to, count);
  if (HasNamelessField(from.GetType()) && duckdb::VectorOperations::HasNotNull(from, count))
    return Unfit(type, "one of its fields has no name");
  if (!TryCast(context, from, to, count)) return NotValid(type, {});
  if (HasMoreDimensions(from.GetType(), type) && duckdb::VectorOperations::HasNotNull(from, count))
    return Unfit(type, "it has more dimensions");
  if (from.GetType().IsJSONType() && type == LogicalType::BOOLEAN && HasNumberBeyondBoolean(from, count))
    return NotValid(type, {});
  if (from.GetType().IsJSONType()) return Unfit(type, FindTextLoss(from, count, type));
  const bool same = from.GetType() == LogicalType::SQLNULL || CastsBack(context, from, to, count);
  return Unfit(type, same ? "" : "it would change");
}

bool HasValueBeyondType(Vector& values, duckdb::idx_t count) {
  if (!MayExceed(values.GetType())) return false;
  bool is_beyond = false;
  ForEachLeaf(values, count, [&](Vector& leaf, duckdb::idx_t size) {
    const auto require_between = [&]<typename T>(T least, T most) {
      ForEachValue<T>(leaf, size, [&](T value) { is_beyond |= value < least || value > most; });
    };
    const LogicalType& type = leaf.GetType();
    if (type.id() == LogicalTypeId::TIME) return require_between(int64_t{0}, duckdb::Interval::MICROS_PER_DAY);
    if (type.id() == LogicalTypeId::TIME_NS) return require_between(int64_t{0}, duckdb::Interval::NANOS_PER_DAY);
    if (type.id() != LogicalTypeId::DECIMAL) return;
    const duckdb::hugeint_t most = duckdb::Hugeint::POWERS_OF_TEN[duckdb::DecimalType::GetWidth(type)] - 1;
    const auto low = static_cast<int64_t>(most.lower);
    switch (type.InternalType()) {
      case duckdb::PhysicalType::INT16:
        return require_between(static_cast<int16_t>(-low), static_cast<int16_t>(low));
      case duckdb::PhysicalType::INT32:
        return require_between(static_cast<int32_t>(-low), static_cast<int32_t>(low));
      case duckdb::PhysicalType::INT64:
        return require_between(-low, low);
      default:
        return require_between(-most, most);
    }
  });
  return is_beyond;
}

bool NeedsCheck(const LogicalType& type) {
  return MayExceed(type) || duckdb::TypeVisitor::Contains(type, LogicalTypeId::MAP);
}

void EmptyAsNull(Vector& texts, duckdb::idx_t count, Vector& result) {
  result.Reference(texts);
  result.Flatten(count);
  const auto* values = duckdb::FlatVector::GetData<duckdb::string_t>(result);
  duckdb::ValidityMask validity;
  validity.Copy(duckdb::FlatVector::Validity(result), count);
  for (duckdb::idx_t row = 0; row < count; ++row) {
    if (values[row].Empty()) validity.SetInvalid(row);
  }
  duckdb::FlatVector::SetValidity(result, validity);
}

std::string Shown(const std::string& text) {
  return fmt::format("\"{:.{}}{}\"", text, kMaxShownCharacters, text.size() > kMaxShownCharacters ? "..." : "");
}

void RegisterExactCast(duckdb::DatabaseInstance& database) {
  embedded::InstallJsonb(database);
  duckdb::ExtensionLoader loader(database, "varve");
  const auto empty_as_null = [](duckdb::DataChunk& arguments, duckdb::ExpressionState&, Vector& result) {
    EmptyAsNull(arguments.data[0], arguments.size(), result);
  };
  loader.RegisterFunction(
      duckdb::ScalarFunction(kEmptyAsNullName, {LogicalType::VARCHAR}, LogicalType::VARCHAR, empty_as_null));
  const auto places = [](duckdb::DataChunk& arguments, duckdb::ExpressionState&, Vector& result) {
    duckdb::UnaryExecutor::Execute<duckdb::string_t, int32_t>(
        arguments.data[0], result, arguments.size(),
        [](const duckdb::string_t& text) { return catalog::PlacesOfText({text.GetData(), text.GetSize()}); });
  };
  loader.RegisterFunction(duckdb::ScalarFunction(kPlacesName, {LogicalType::VARCHAR}, LogicalType::INTEGER, places));
  loader.RegisterFunction(CastFunction());
  loader.RegisterFunction(embedded::FitTextFunction());
  loader.RegisterFunction(embedded::UnroundedTimeFunction());
  loader.RegisterFunction(OfFileFunction());
  loader.RegisterFunction(IsAmongFunction());
}

std::string EmptyAsNullSql(const std::string& text) { return fmt::format("{}({})", kEmptyAsNullName, text); }

std::string PlacesSql(const std::string& text) { return fmt::format("{}({})", kPlacesName, text); }

std::string ExactCastSql(const std::string& expression, const std::string& type, const ValueForm& form) {
  const std::string json = nlohmann::json(form).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return fmt::format("{}({}, {}, {})", kFunctionName, expression, Literal(type), Literal(json));
}

std::string IsAmongSql(const std::string& number, std::span<const uint64_t> sorted) {
  return fmt::format("{}({}, '[{}]')", kIsAmongName, number, fmt::join(sorted, ","));
}

std::string OfFileSql(std::span<const duckdb::Value> values) {
  const auto spell = [](const duckdb::Value& value) { return value.IsNull() ? "NULL" : Literal(value.ToString()); };
  return fmt::format("{}(file_index, [{}])", kOfFileName, fmt::join(values | std::views::transform(spell), ", "));
}

}  // namespace varve::load
