#include "load/values/respell.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "embedded/date_format.h"
#include "load/support/vector_leaves.h"
#include "load/values/number_marks.h"
#include "pgtypes/datetime.h"
#include "pgtypes/nested_text.h"
#include "pgtypes/truth.h"

namespace varve::load {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr size_t kYearDigits = 4;

[[noreturn]] void FailSpelling() { throw Error(sqlstate::kInvalidText, "malformed value"); }

// With the month's name and a full year, the order of the parts leaves no doubt.
std::optional<std::string> RespellNamedMonth(std::string_view text) {
  static const auto kFormats = [] {
    std::vector<embedded::DateFormat> formats;
    for (const std::string date : {"%d %b %Y", "%d %B %Y", "%d-%b-%Y", "%b %d, %Y", "%B %d, %Y"}) {
      for (const char* time : {"", " %H:%M:%S", " %H:%M"}) formats.emplace_back(date + time);
    }
    return formats;
  }();
  for (const embedded::DateFormat& format : kFormats) {
    if (auto iso = format.ToIso(text)) return iso;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> RespellOne(std::string_view text, const LogicalType& type) {
  if (type.id() == LogicalTypeId::BLOB) {
    if (!text.contains('\\')) return std::nullopt;
    // DuckDB's own \x00\xFF is refused, so that no file is read half each way.
    if (auto bytes = pgtypes::FromHexOrOctalBytes(text)) return bytes;
    FailSpelling();
  }
  if (type.id() == LogicalTypeId::INTERVAL) {
    if (text.contains(" +")) return absl::StrReplaceAll(text, {{" +", " "}});
  } else if (type.id() == LogicalTypeId::BOOLEAN) {
    if (absl::StartsWithIgnoreCase(text, "o")) return std::string(pgtypes::RespellTruth(text));
    if (text.contains(' ')) return std::string(absl::StripAsciiWhitespace(text));
  } else if (type.IsTemporal()) {
    if (text.ends_with(" BC")) return pgtypes::WithInnerEra(text);
    if (!std::ranges::all_of(text.substr(0, kYearDigits), absl::ascii_isdigit)) return RespellNamedMonth(text);
  }
  return std::nullopt;
}

bool Respell(duckdb::Vector& texts, duckdb::idx_t count, const LogicalType& type, const ValueForm& form,
             duckdb::Vector& result) {
  if (type.IsNumeric() && !form.decimal_comma) {
    result.Reinterpret(texts);
    return true;
  }
  const auto dates = form.date_format.empty() ? std::nullopt : std::optional<embedded::DateFormat>(form.date_format);
  texts.Flatten(count);
  duckdb::FlatVector::SetValidity(result, duckdb::FlatVector::Validity(texts));
  duckdb::StringVector::AddHeapReference(result, texts);
  auto* out = duckdb::FlatVector::GetData<duckdb::string_t>(result);
  const auto* first = duckdb::FlatVector::GetData<duckdb::string_t>(texts);
  try {
    ForEachValue<duckdb::string_t>(texts, count, [&](const duckdb::string_t& value) {
      const std::string_view text(value.GetData(), value.GetSize());
      const auto respelled = dates                ? dates->ToIso(text)
                             : form.decimal_comma ? WithDecimalPoint(text)
                                                  : RespellOne(text, type);
      if ((dates || form.decimal_comma) && !respelled) FailSpelling();
      out[&value - first] = respelled ? duckdb::StringVector::AddString(result, *respelled) : value;
    });
  } catch (const Error&) {
    return false;
  }
  return true;
}

}  // namespace varve::load
