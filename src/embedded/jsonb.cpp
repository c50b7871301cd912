#include "embedded/jsonb.h"

#include <duckdb/function/function_binder.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/collation_binding.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <nlohmann/json.hpp>

#include <map>

#include "embedded/instance.h"
#include "embedded/json_text.h"

namespace varve::embedded {
namespace {

using duckdb::LogicalType;
using duckdb::string_t;
using json::Kind;

constexpr const char* kName = "JSONB";
constexpr int kGreatestExponent = 1000;

// Its value is 0.digits times ten to the `point`. The digits start with no zero, so zero has none.
struct Number {
  explicit Number(std::string_view text) : is_negative(absl::ConsumePrefix(&text, "-")) {
    const std::string_view mantissa = text.substr(0, text.find_first_of("eE"));
    int exponent = 0;
    if (mantissa != text && (!absl::SimpleAtoi(text.substr(mantissa.size() + 1), &exponent) ||
                             exponent < -kGreatestExponent || exponent > kGreatestExponent)) {
      throw Error(sqlstate::kOutOfRange, "the exponent of {:.60} is out of range for jsonb", text);
    }
    std::ranges::remove_copy(mantissa, std::back_inserter(digits), '.');
    const size_t zeros = std::min(digits.find_first_not_of('0'), digits.size());
    digits.erase(0, zeros);
    point = static_cast<int64_t>(std::min(mantissa.find('.'), mantissa.size()) - zeros) + exponent;
    is_negative = is_negative && !digits.empty();
  }

  // With all the places that were written, and no exponent.
  std::string Text() const {
    const int64_t whole = std::max<int64_t>(point, 1);
    std::string text = std::string(whole - point, '0') + digits;
    if (std::ssize(text) > whole) {
      text.insert(whole, ".");
    } else {
      text.resize(digits.empty() ? 1 : whole, '0');
    }
    return is_negative ? '-' + text : text;
  }

  std::string Key() const {
    if (digits.empty()) return "1";
    std::string key = fmt::format("{:010x}{}.", point + UINT32_MAX, digits.substr(0, digits.find_last_not_of('0') + 1));
    if (is_negative) std::ranges::transform(key, key.begin(), std::bit_not<char>());
    return (is_negative ? '0' : '2') + key;
  }

  bool is_negative;
  std::string digits;
  int64_t point = 0;
};

std::string Respell(std::string_view value, int depth) {
  const Kind kind = json::KindOf(value);
  if (kind == Kind::kNumber) return Number(value).Text();
  if (kind == Kind::kString && value.contains('\\')) {
    const std::string text = json::Unquote(value);
    if (text.contains('\0')) throw Error("22P05", "jsonb cannot hold the character \\u0000");
    return json::Quote(text);
  }
  if (kind < Kind::kArray) return std::string(value);
  // Shorter keys come first, and the last of equal keys counts.
  std::map<std::pair<size_t, std::string>, std::pair<std::string, std::string>> ordered;
  std::vector<json::Member> members = json::MembersOf(value);
  for (const auto& [key, member] : members) {
    std::string name = key.empty() ? "" : json::Unquote(key);
    const size_t rank = key.empty() ? ordered.size() : name.size();
    ordered[{rank, std::move(name)}] = {key.empty() ? "" : Respell(key, depth), Respell(member, json::Deeper(depth))};
  }
  members.clear();
  for (const auto& [key, member] : ordered | std::views::values) members.push_back({key, member});
  return json::Join(kind, members);
}

void AppendKey(std::string& key, std::string_view value, int depth) {
  const Kind kind = json::KindOf(value);
  key += static_cast<char>(kind);
  if (kind == Kind::kString) (key += json::Unquote(value)) += '\0';
  if (kind == Kind::kNumber) key += Number(value).Key();
  if (kind == Kind::kBoolean) key += value.front();
  if (kind < Kind::kArray) return;
  const std::vector<json::Member> members = json::MembersOf(value);
  key += fmt::format("{:08x}", members.size());
  for (const json::Member& member : members) {
    if (kind == Kind::kObject) AppendKey(key, member.key, json::Deeper(depth));
    AppendKey(key, member.value, json::Deeper(depth));
  }
}

duckdb::ScalarFunction KeyFunction() {
  const auto run = [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
    std::string key;
    duckdb::UnaryExecutor::Execute<string_t, string_t>(input.data[0], result, input.size(), [&](const string_t& text) {
      const std::string_view value(text.GetData(), text.GetSize());
      key.clear();
      // PostgreSQL puts an empty array before everything, unless it is inside something.
      if (value != "[]") FromDuckDb([&] { AppendKey(key, value, 0); });
      return duckdb::StringVector::AddStringOrBlob(result, key);
    });
  };
  return {"varve_jsonb_key", {JsonbType()}, LogicalType::BLOB, run};
}

bool CompareByKey(duckdb::ClientContext& connection, duckdb::unique_ptr<duckdb::Expression>& value,
                  const LogicalType& type, duckdb::CollationType use) {
  if (!IsJsonb(type) || use != duckdb::CollationType::ALL_COLLATIONS) return false;
  duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> arguments;
  arguments.push_back(std::move(value));
  value = duckdb::FunctionBinder(connection).BindScalarFunction(KeyFunction(), std::move(arguments));
  return true;
}

bool CastText(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t count, duckdb::CastParameters& parameters) {
  bool are_all_valid = true;
  const auto cast = [&](const string_t& text, duckdb::ValidityMask& validity, duckdb::idx_t row) {
    try {
      return duckdb::StringVector::AddStringOrBlob(result, AsJsonb({text.GetData(), text.GetSize()}));
    } catch (const Error& error) {
      if (parameters.error_message == nullptr || error.code().starts_with("53")) ThrowThroughDuckDb(error);
      *parameters.error_message = error.what();
      are_all_valid = false;
      validity.SetInvalid(row);
      return string_t();
    }
  };
  duckdb::UnaryExecutor::ExecuteWithNulls<string_t, string_t>(source, result, count, cast);
  return are_all_valid;
}

}  // namespace

LogicalType JsonbType() {
  LogicalType type = LogicalType::VARCHAR;
  type.SetAlias(kName);
  return type;
}

bool IsJsonb(const LogicalType& type) { return type.HasAlias() && type.GetAlias() == kName; }

std::string AsJsonb(std::string_view text) {
  // The parser would pass over a byte order mark, and stop at a zero.
  if (text.starts_with('\xEF') || text.contains('\0') || !nlohmann::json::accept(text)) {
    throw Error(sqlstate::kInvalidText, "\"{:.60}\" is not valid JSON", text);
  }
  return Respell(absl::StripAsciiWhitespace(text), 0);
}

void InstallJsonb(duckdb::DatabaseInstance& database) {
  constexpr int64_t kImplicit = 1;
  duckdb::ExtensionLoader loader(database, "varve");
  loader.RegisterType(kName, JsonbType());
  loader.RegisterFunction(KeyFunction());
  database.config.GetCollationBinding().RegisterCollation(duckdb::CollationCallback(CompareByKey));
  loader.RegisterCastFunction(JsonbType(), LogicalType::JSON(), duckdb::DefaultCasts::ReinterpretCast, kImplicit);
  loader.RegisterCastFunction(LogicalType::JSON(), JsonbType(), CastText);
  // Any other type would get its cast to text, which gives no JSON.
  const LogicalType any = LogicalType::ANY;
  auto sources = LogicalType::AllTypes();
  std::erase_if(sources, std::mem_fn(&LogicalType::IsNested));
  sources.insert(sources.end(), {LogicalType::LIST(any), LogicalType::ARRAY(any, {}), LogicalType::MAP(any, any),
                                 LogicalType::STRUCT({{"any", any}})});
  for (const LogicalType& source : sources) {
    const bool is_text = source == LogicalType::VARCHAR;
    loader.RegisterCastFunction(source, JsonbType(), is_text ? CastText : duckdb::DefaultCasts::TryVectorNullCast);
  }
}

}  // namespace varve::embedded
