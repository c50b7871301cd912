// to_char, to_date and to_timestamp. Their templates become calls of strftime and strptime when they are bound.

#include "sql/pg_catalog/time_templates.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/parser/parsed_data/create_scalar_function_info.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "embedded/instance.h"

namespace varve::sql::pg {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Value;
using Input = duckdb::FunctionBindExpressionInput;
using Bound = duckdb::unique_ptr<duckdb::Expression>;

constexpr size_t kLongestTemplate = 200;
constexpr int kLongestName = 9;  // September, Wednesday.

struct Pattern {
  std::string_view name;
  std::string_view code;  // For strftime, or a function's name. Empty for a pattern that we lack.
  enum Kind { kNumber, kWord, kPaddedWord, kFraction, kFunction } kind = kNumber;
  bool readable = true;
};

// A name comes before those that it starts with.
constexpr auto kPatterns = std::to_array<Pattern>({
    {"Y,YYY"},
    {"YYYY", "%Y"},
    {"YYY"},
    {"YY", "%y", Pattern::kNumber, false},
    {"IYYY", "%G", Pattern::kNumber, false},
    {"IW", "%V", Pattern::kNumber, false},
    {"IDDD"},
    {"ID", "%u", Pattern::kNumber, false},
    {"MONTH", "%B", Pattern::kPaddedWord},
    {"MON", "%b", Pattern::kWord},
    {"MM", "%m"},
    {"DAY", "%A", Pattern::kPaddedWord},
    {"DY", "%a", Pattern::kWord},
    {"DDD", "%j"},
    {"DD", "%d"},
    {"HH24", "%H"},
    {"HH12", "%I"},
    {"HH", "%I"},
    {"MI", "%M"},
    {"SSSS"},
    {"SS", "%S"},
    {"MS", "%g", Pattern::kFraction},
    {"US", "%f", Pattern::kFraction},
    {"AM", "%p", Pattern::kWord},
    {"PM", "%p", Pattern::kWord},
    {"Q", "quarter", Pattern::kFunction, false},
    // clang-format off
    {"A.M."}, {"P.M."}, {"A.D."}, {"B.C."}, {"AD"}, {"BC"}, {"CC"}, {"FF"}, {"FX"}, {"OF"}, {"RM"}, {"TH"}, {"TM"},
    {"TZ"}, {"SP"}, {"D"}, {"I"}, {"J"}, {"W"}, {"Y"},
    // clang-format on
});

// A pattern as it was spelled, or else plain text.
struct Piece {
  const Pattern* pattern = nullptr;
  std::string text;
  bool trimmed = false;  // By FM.
};

[[noreturn]] void Refuse(const std::string& what) {
  embedded::ThrowThroughDuckDb(Error(sqlstate::kNotSupported, "{} is not supported; see strftime and strptime", what));
}

// PostgreSQL knows a pattern in upper and in lower case, and a name also with a capital.
bool StartsWith(std::string_view text, const Pattern& pattern) {
  std::string lower = absl::AsciiStrToLower(pattern.name);
  if (text.starts_with(pattern.name) || text.starts_with(lower)) return true;
  lower[0] = pattern.name[0];
  return (pattern.kind == Pattern::kPaddedWord || lower == "Mon" || lower == "Dy") && text.starts_with(lower);
}

std::vector<Piece> Split(std::string_view text) {
  if (text.size() > kLongestTemplate) Refuse(fmt::format("a template of more than {} bytes", kLongestTemplate));
  std::vector<Piece> pieces;
  for (bool quoted = false; !text.empty();) {
    if (absl::ConsumePrefix(&text, "\"")) {
      quoted = !quoted;
      continue;
    }
    const bool trimmed = !quoted && (absl::ConsumePrefix(&text, "FM") || absl::ConsumePrefix(&text, "fm"));
    const auto* pattern = std::ranges::find_if(kPatterns, std::bind_front(StartsWith, text));
    if (!quoted && pattern != kPatterns.end()) {
      if (pattern->code.empty()) Refuse(fmt::format("the template pattern {}", pattern->name));
      pieces.push_back({pattern, std::string(text.substr(0, pattern->name.size())), trimmed});
      text.remove_prefix(pattern->name.size());
    } else if (!text.empty()) {
      if (text.starts_with("\\\"") || (quoted && text.size() > 1 && text[0] == '\\')) text.remove_prefix(1);
      if (pieces.empty() || pieces.back().pattern) pieces.emplace_back();
      pieces.back().text += text[0];
      text.remove_prefix(1);
    }
  }
  return pieces;
}

Bound Constant(const Value& value) { return duckdb::make_uniq<duckdb::BoundConstantExpression>(value); }

Bound Cast(Input& input, Bound value, const LogicalType& type) {
  return duckdb::BoundCastExpression::AddCastToType(input.context, std::move(value), type);
}

Bound Call(Input& input, std::string_view name, auto... arguments) {
  duckdb::vector<Bound> children;
  (children.push_back(std::move(arguments)), ...);
  duckdb::ErrorData error;
  Bound call = duckdb::FunctionBinder(input.context)
                   .BindScalarFunction(DEFAULT_SCHEMA, std::string(name), std::move(children), error);
  if (!call) error.Throw();
  return call;
}

Value TemplateOf(Input& input) {
  const duckdb::Expression& argument = *input.children.at(1);
  if (argument.HasParameter()) throw duckdb::ParameterNotResolvedException();
  if (!argument.IsFoldable()) Refuse("a template that is no constant");
  return duckdb::ExpressionExecutor::EvaluateScalar(input.context, argument);
}

Bound Write(Input& input, const Piece& piece, Bound time) {
  const Pattern& pattern = *piece.pattern;
  if (pattern.kind == Pattern::kFunction) {
    return Cast(input, Call(input, pattern.code, std::move(time)), LogicalType::VARCHAR);
  }
  Bound text = Call(input, "strftime", std::move(time), Constant(std::string(pattern.code)));
  if (pattern.kind == Pattern::kNumber && piece.trimmed) {
    return Call(input, "regexp_replace", std::move(text), Constant("^0+(.)"), Constant("\\1"));
  }
  if (pattern.kind == Pattern::kNumber || pattern.kind == Pattern::kFraction) return text;
  if (absl::ascii_islower(piece.text[0])) text = Call(input, "lower", std::move(text));
  if (absl::ascii_isupper(piece.text[1])) text = Call(input, "upper", std::move(text));
  if (pattern.kind == Pattern::kWord || piece.trimmed) return text;
  return Call(input, "rpad", std::move(text), Constant(Value::INTEGER(kLongestName)), Constant(" "));
}

Bound ToChar(Input& input) {
  Bound& time = input.children.at(0);
  const Value text = TemplateOf(input);
  if (time->return_type.id() == LogicalTypeId::UNKNOWN) throw duckdb::ParameterNotResolvedException();
  const std::array times = {LogicalTypeId::DATE,         LogicalTypeId::TIMESTAMP,     LogicalTypeId::TIMESTAMP_TZ,
                            LogicalTypeId::TIMESTAMP_MS, LogicalTypeId::TIMESTAMP_SEC, LogicalTypeId::TIMESTAMP_NS};
  if (!std::ranges::contains(times, time->return_type.id())) Refuse("to_char of " + time->return_type.ToString());
  if (time->IsVolatile()) Refuse("to_char of a volatile expression");
  if (text.IsNull() || text.ToString().empty()) return Constant(Value(LogicalType::VARCHAR));
  // Empty, but NULL for NULL and for infinity.
  Bound result = Call(input, "repeat", Constant(""), Call(input, "month", time->Copy()));
  for (const Piece& piece : Split(text.ToString())) {
    result =
        Call(input, "||", std::move(result), piece.pattern ? Write(input, piece, time->Copy()) : Constant(piece.text));
  }
  return result;
}

template <LogicalTypeId kType>
Bound Read(Input& input) {
  const Value text = TemplateOf(input);
  if (text.IsNull()) return Constant(Value(LogicalType(kType)));
  std::string format;
  for (const Piece& piece : Split(text.ToString())) {
    if (piece.pattern && !piece.pattern->readable) Refuse("reading the template pattern " + piece.text);
    format += piece.pattern ? std::string(piece.pattern->code) : duckdb::StringUtil::Replace(piece.text, "%", "%%");
  }
  // strptime would supply 1900, and PostgreSQL 1 BC.
  if (!format.contains("%Y")) Refuse("reading by a template without YYYY");
  return Cast(input, Call(input, "strptime", std::move(input.children.at(0)), Constant(format)), kType);
}

}  // namespace

void InstallTimeTemplates(duckdb::ClientContext& connection) {
  const auto add = [&](const char* name, const LogicalType& from, const LogicalType& to,
                       duckdb::function_bind_expression_t bind) {
    duckdb::ScalarFunction function(name, {from, LogicalType::VARCHAR}, to, nullptr);
    function.bind_expression = bind;
    duckdb::CreateScalarFunctionInfo info(function);
    info.on_conflict = duckdb::OnCreateConflict::ALTER_ON_CONFLICT;
    duckdb::Catalog::GetSystemCatalog(connection)
        .CreateFunction(duckdb::CatalogTransaction::GetSystemTransaction(*connection.db), info);
  };
  add("to_char", LogicalType::ANY, LogicalType::VARCHAR, ToChar);
  add("to_date", LogicalType::VARCHAR, LogicalType::DATE, Read<LogicalTypeId::DATE>);
  add("to_timestamp", LogicalType::VARCHAR, LogicalType::TIMESTAMP_TZ, Read<LogicalTypeId::TIMESTAMP_TZ>);
}

}  // namespace varve::sql::pg
