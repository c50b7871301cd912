// Values become JSON, with PostgreSQL's spelling down to its spaces, since a cast to text or a hash would show them.

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/postgres_names.hpp>

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "embedded/json_text.h"
#include "pgtypes/row_encoder.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/json/parts.h"
#include "sql/dialect/results.h"
#include "sql/dialect/text_output.h"

namespace varve::sql::dialect {
namespace {

namespace json = embedded::json;
using duckdb::ClientContext;
using duckdb::FlatVector;
using duckdb::LogicalType;
using duckdb::Vector;
using json::Kind;
using Id = duckdb::LogicalTypeId;
using Texts = std::vector<std::string>;

constexpr const char* kObject = "pg_json_object";
constexpr const char* kArray = "pg_json_array";
constexpr const char* kArrayWithoutNulls = "pg_json_array_without_nulls";
constexpr const char* kSeparate = "pg_json_separate";
constexpr const char* kOfElements = "pg_json_of_elements";
constexpr const char* kOfMembers = "pg_json_of_members";

// `text` is what a client would be sent for it.
std::string JsonOfScalar(const LogicalType& type, std::string text) {
  if (type.id() == Id::BOOLEAN) return text == "t" ? "true" : "false";
  if (IsJson(type) || (type.IsNumeric() && !type.HasAlias() && absl::ascii_isdigit(text.back()))) return text;
  constexpr std::array kStamps{Id::TIMESTAMP, Id::TIMESTAMP_TZ, Id::TIMESTAMP_SEC, Id::TIMESTAMP_MS, Id::TIMESTAMP_NS};
  if (std::ranges::contains(kStamps, type.id()) && text.contains(' ')) {
    text[text.find(' ')] = 'T';
    const size_t minutes = text.find_last_of("+-") + 3;
    if (type.id() == Id::TIMESTAMP_TZ && text[minutes] != ':') text.insert(minutes, ":00");
  }
  return json::Quote(text);
}

Texts JsonOf(ClientContext& connection, Vector& values, size_t count) {
  Texts texts(count, "null");
  if (count == 0) return texts;
  values.Flatten(count);
  const auto fill = [&](const auto& text_of) {
    for (size_t row = 0; row < count; ++row) {
      if (!FlatVector::IsNull(values, row)) texts[row] = text_of(row);
    }
  };
  const LogicalType& type = values.GetType();
  if (type.id() == Id::LIST) {
    const Texts elements =
        JsonOf(connection, duckdb::ListVector::GetEntry(values), duckdb::ListVector::GetListSize(values));
    fill([&](size_t row) {
      const auto list = FlatVector::GetData<duckdb::list_entry_t>(values)[row];
      return fmt::format("[{}]",
                         fmt::join(elements | std::views::drop(list.offset) | std::views::take(list.length), ","));
    });
  } else if (type.id() == Id::STRUCT) {
    std::vector<std::pair<std::string, Texts>> fields;
    for (const auto& field : duckdb::StructVector::GetEntries(values)) {
      const std::string name = duckdb::WithoutRepeatMark(duckdb::StructType::GetChildName(type, fields.size()));
      fields.emplace_back(json::Quote(name.empty() ? fmt::format("f{}", fields.size() + 1) : name),
                          JsonOf(connection, *field, count));
    }
    fill([&](size_t row) {
      std::vector<json::Member> members;
      members.reserve(fields.size());
      for (const auto& [key, field] : fields) members.push_back({key, field[row]});
      return json::Join(Kind::kObject, members, "");
    });
  } else {
    Vector sent = pgtypes::EncodeAsTexts(connection, values, count);
    fill([&](size_t row) { return JsonOfScalar(type, FlatVector::GetData<duckdb::string_t>(sent)[row].GetString()); });
  }
  return texts;
}

void ToJson(duckdb::DataChunk& input, duckdb::ExpressionState& state, Vector& result) {
  const bool is_constant = input.AllConstant();
  Vector& values = input.data[0];
  const Texts texts =
      embedded::FromDuckDb([&] { return JsonOf(state.GetContext(), values, is_constant ? 1 : input.size()); });
  for (size_t row = 0; row < texts.size(); ++row) {
    FlatVector::GetData<duckdb::string_t>(result)[row] = duckdb::StringVector::AddStringOrBlob(result, texts[row]);
    FlatVector::SetNull(result, row, FlatVector::IsNull(values, row));
  }
  if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

std::string_view ValueAt(Row row, size_t i) { return row.IsNull(i) ? "null" : row.Text(i); }

std::string BuildObject(Row row) {
  if (row.size() % 2 != 0) throw Error(sqlstate::kInvalidParameter, "each key of an object needs a value");
  Texts members;
  for (size_t i = 0; i < row.size(); i += 2) {
    const std::string_view key = ValueAt(row, i);
    const Kind kind = json::KindOf(key);
    if (kind == Kind::kNull || kind >= Kind::kArray) {
      throw Error(sqlstate::kInvalidParameter, "{:.60} cannot be the key of an object", key);
    }
    members.push_back(fmt::format("{0}{1}{0} : {2}", kind == Kind::kString ? "" : "\"", key, ValueAt(row, i + 1)));
  }
  return fmt::format("{{{}}}", fmt::join(members, ", "));
}

template <bool kKeepsNulls>
std::string BuildArray(Row row) {
  std::vector<std::string_view> elements;
  for (size_t i = 0; i < row.size(); ++i) {
    if (kKeepsNulls || !row.IsNull(i)) elements.push_back(ValueAt(row, i));
  }
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

// (array, whether its elements are rows or arrays). Each of those starts a line.
std::string Separate(Row row) {
  std::string text = "[";
  for (const json::Member& element : json::MembersOf(row.Text(0))) {
    if (text.size() > 1) text += row.Get<bool>(1) && element.value != "null" ? ", \n " : ", ";
    text += element.value;
  }
  return text + ']';
}

Bound ResolveElements(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1 || arguments[0]->return_type.id() != Id::LIST) return nullptr;
  const bool are_nested = duckdb::ListType::GetChildType(arguments[0]->return_type).IsNested();
  return BindCall(connection, kSeparate, BindAsJson(connection, std::move(arguments[0])),
                  BindConstant(duckdb::Value::BOOLEAN(are_nested)));
}

// Of an array of objects that have one member each.
std::string MergeMembers(Row row) {
  const auto inside = [](const json::Member& object) { return object.value.substr(1, object.value.size() - 2); };
  return fmt::format("{{ {} }}", fmt::join(json::MembersOf(row.Text(0)) | std::views::transform(inside), ", "));
}

// Gives what makes the aggregate's result of an array, after turning the call into one of array_agg.
template <typename Call>
const char* CollectArray(Call& call) {
  auto& arguments = call.children;
  const bool is_object = call.function_name.ends_with("object_agg");
  if (arguments.size() != (is_object ? 2 : 1)) return nullptr;
  if (is_object) {
    Syntax member = duckdb::make_uniq<duckdb::FunctionExpression>("json_build_object", std::exchange(arguments, {}));
    arguments.push_back(std::move(member));
  }
  call.function_name = "array_agg";
  return is_object ? kOfMembers : kOfElements;
}

// PostgreSQL sorts distinct pairs by their keys and values, and not by their JSON.
const char* CollectSortedMembers(Syntax& expression) {
  auto& call = expression->Cast<duckdb::FunctionExpression>();
  Syntax pair = duckdb::make_uniq<duckdb::FunctionExpression>("row", std::exchange(call.children, {}));
  call.order_bys->orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, pair->Copy());
  call.children.push_back(std::move(pair));
  call.function_name = "array_agg";
  constexpr const char* kPair = "__pair";
  const auto field = [&](int64_t place) {
    return MakeCall("struct_extract_at", duckdb::make_uniq<duckdb::ColumnRefExpression>(kPair),
                    MakeConstant(duckdb::Value::BIGINT(place)));
  };
  expression = MakeTransform(std::move(expression), kPair, MakeCall("json_build_object", field(1), field(2)));
  return kOfMembers;
}

void AggregateAsArray(Syntax& expression) {
  auto* call = dynamic_cast<duckdb::FunctionExpression*>(expression.get());
  auto* window = call ? nullptr : dynamic_cast<duckdb::WindowExpression*>(expression.get());
  if (!call && !window) return;
  const std::string& name = call ? call->function_name : window->function_name;
  if (!std::ranges::contains(std::array{"json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg"}, name)) return;
  const bool is_jsonb = name.starts_with("jsonb");
  const bool has_distinct_pairs = call && call->distinct && call->order_bys->orders.empty() &&
                                  name.ends_with("object_agg") && call->children.size() == 2;
  const char* finish = has_distinct_pairs ? CollectSortedMembers(expression)
                       : call             ? CollectArray(*call)
                                          : CollectArray(*window);
  if (finish == nullptr) return;
  expression = MakeCall(finish, std::move(expression));
  if (is_jsonb) expression = duckdb::make_uniq<duckdb::CastExpression>(embedded::JsonbType(), std::move(expression));
}

Bound ResolveBuilding(const char* function, const LogicalType& type, ClientContext& connection, Arguments& arguments) {
  for (auto [place, argument] : arguments | std::views::enumerate) {
    // A key is text, in which the zeros at a number's end count.
    if (function == std::string_view(kObject) && place % 2 == 0 && argument->return_type.id() == Id::DECIMAL)
      argument = BindOutput(connection, std::move(argument));
    argument = BindAsJson(connection, std::move(argument));
  }
  return BindCast(connection, BindCall(connection, function, std::move(arguments)), type);
}

Bound ResolveConversion(const LogicalType& type, ClientContext& connection, Arguments& arguments) {
  return arguments.size() == 1 ? BindCast(connection, BindAsJson(connection, std::move(arguments[0])), type) : nullptr;
}

// PostgreSQL's json_object pairs the elements of two arrays, and DuckDB's would take them for a key and its value.
Bound ResolveObject(ClientContext& connection, Arguments& arguments) {
  const auto key = arguments.size() == 2 ? ValueOf(connection, *arguments[0]) : std::nullopt;
  if (arguments.size() == 2 && (arguments[0]->return_type.IsNested() || (key && key->ToString().starts_with('{')))) {
    throw Error(sqlstate::kNotSupported, "json_object of arrays is not supported; use json_object_agg");
  }
  return nullptr;
}

void AddBuilder(Rules& rules, const char* name, std::string (*build)(Row)) {
  auto function = ByRow(name, {}, LogicalType::JSON(), build, duckdb::FunctionNullHandling::SPECIAL_HANDLING);
  function.varargs = LogicalType::JSON();
  rules.Add(function);
}

}  // namespace

Bound BindAsJson(ClientContext& connection, Bound value) {
  const LogicalType type = duckdb::ArrayType::ConvertToList(value->return_type);
  if (IsJson(type) || type.id() == Id::SQLNULL) return BindCast(connection, std::move(value), LogicalType::JSON());
  const bool is_only_in_duckdb =
      duckdb::TypeVisitor::Contains(type, Id::MAP) || duckdb::TypeVisitor::Contains(type, Id::UNION);
  value = BindCast(connection, std::move(value), type);
  if (is_only_in_duckdb) return BindCall(connection, "to_json", std::move(value));
  if (HasLongFieldName(type)) MarkPossibleRows(*value);
  return BindCall(connection, kToJson, std::move(value));
}

void AddJsonBuilding(Rules& rules) {
  const LogicalType document = LogicalType::JSON();
  rules.Add(duckdb::ScalarFunction(kToJson, {LogicalType::ANY}, document, ToJson));
  for (const char* name : {"to_json", "row_to_json", "array_to_json"}) {
    rules.Add(Replacing(name), std::bind_front(ResolveConversion, document));
  }
  rules.Add("to_jsonb", std::bind_front(ResolveConversion, embedded::JsonbType()));

  AddBuilder(rules, kObject, BuildObject);
  AddBuilder(rules, kArray, BuildArray<true>);
  AddBuilder(rules, kArrayWithoutNulls, BuildArray<false>);
  for (const LogicalType& type : {document, embedded::JsonbType()}) {
    const std::string prefix = absl::AsciiStrToLower(type.GetAlias());
    rules.Add(prefix + "_build_object", std::bind_front(ResolveBuilding, kObject, type));
    rules.Add(prefix + "_build_array", std::bind_front(ResolveBuilding, kArray, type));
  }
  rules.Add(Replacing("json_array"), std::bind_front(ResolveBuilding, kArrayWithoutNulls, document));
  rules.Add(Replacing("json_object"), ResolveObject);
  rules.AddMacros(R"(CREATE MACRO "pg:json"(x) AS x::JSON)");

  rules.OnExpression(AggregateAsArray);
  rules.Add(kOfElements, ResolveElements);
  rules.Add(ByRow(kSeparate, {document, LogicalType::BOOLEAN}, document, &Separate));
  rules.Add(ByRow(kOfMembers, {document}, document, &MergeMembers));
}

}  // namespace varve::sql::dialect
