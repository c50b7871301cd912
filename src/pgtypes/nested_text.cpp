#include "pgtypes/nested_text.h"

#include <duckdb/common/stop_point.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types/blob.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <yyjson.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <new>
#include <vector>

#include "base/error.h"
#include "pgtypes/array_text.h"
#include "pgtypes/embedded_json.h"

namespace varve::pgtypes {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Vector;
namespace yy = duckdb_yyjson;

enum class Grammar { kPostgres, kJson, kDuckDb };

[[noreturn]] void Fail(std::string_view problem) { throw Error(sqlstate::kInvalidText, "{}", problem); }

[[noreturn]] void FailSyntax() { Fail("it is written neither as JSON nor as PostgreSQL or DuckDB would"); }

bool IsSequence(const LogicalType& type) {
  return type.id() == LogicalTypeId::LIST || type.id() == LogicalTypeId::ARRAY;
}

constexpr size_t kOneByte = std::string_view("\\x00").size();

// Whether both could have written it, for different bytes.
bool IsAmbiguousBytes(std::string_view text) {
  return text.size() > kOneByte && std::ranges::none_of(text, absl::ascii_isupper) &&
         FromPostgresBytes(text).value_or("").starts_with(text.substr(0, kOneByte));
}

// DuckDB reads \x00\x66f as it does its own \x00ff.
void MendAmbiguousBytes(Vector& texts, duckdb::idx_t count, const LogicalType& type) {
  if (count == 0 || !duckdb::TypeVisitor::Contains(type, LogicalTypeId::BLOB)) return;
  texts.Flatten(count);
  if (type.id() == LogicalTypeId::STRUCT) {
    for (size_t i = 0; const auto& field : duckdb::StructVector::GetEntries(texts)) {
      MendAmbiguousBytes(*field, count, duckdb::StructType::GetChildType(type, i++));
    }
  } else if (type.id() == LogicalTypeId::ARRAY) {
    MendAmbiguousBytes(duckdb::ArrayVector::GetEntry(texts), count * duckdb::ArrayType::GetSize(type),
                       duckdb::ArrayType::GetChildType(type));
  } else if (type.InternalType() == duckdb::PhysicalType::LIST) {
    MendAmbiguousBytes(duckdb::ListVector::GetEntry(texts), duckdb::ListVector::GetListSize(texts),
                       duckdb::ListType::GetChildType(type));
  } else if (type.id() == LogicalTypeId::BLOB) {
    auto* values = duckdb::FlatVector::GetData<duckdb::string_t>(texts);
    for (duckdb::idx_t row = 0; row < count; ++row) {
      if (duckdb::FlatVector::IsNull(texts, row)) continue;
      const std::string_view text(values[row].GetData(), values[row].GetSize());
      if (!IsAmbiguousBytes(text)) continue;
      values[row] = duckdb::StringVector::AddString(texts, fmt::format("{}\\x{:02X}{}", text.substr(0, kOneByte),
                                                                       int{text[kOneByte]}, text.substr(kOneByte + 1)));
    }
  }
}

// Where one value goes.
struct Slot {
  const LogicalType& type;
  Vector& vector;
  duckdb::idx_t row = 0;

  void SetNull() const { duckdb::FlatVector::SetNull(vector, row, true); }
};

// Of a list or an array, or the entries of a map.
class Elements {
 public:
  explicit Elements(Slot whole) : whole_(whole) {
    if (!is_array()) entry() = {duckdb::ListVector::GetListSize(whole.vector), 0};
  }

  Slot Add() {
    duckdb::StopPoint();
    if (is_array()) {
      const duckdb::idx_t size = duckdb::ArrayType::GetSize(whole_.type);
      if (count_ == size) Fail("it has too many elements");
      return {duckdb::ArrayType::GetChildType(whole_.type), duckdb::ArrayVector::GetEntry(whole_.vector),
              whole_.row * size + count_++};
    }
    const duckdb::idx_t row = entry().offset + entry().length++;
    duckdb::ListVector::Reserve(whole_.vector, row + 1);
    duckdb::ListVector::SetListSize(whole_.vector, row + 1);
    return {duckdb::ListType::GetChildType(whole_.type), duckdb::ListVector::GetEntry(whole_.vector), row};
  }

  void Finish() const {
    if (is_array() && count_ < duckdb::ArrayType::GetSize(whole_.type)) Fail("it has too few elements");
  }

 private:
  bool is_array() const { return whole_.type.id() == LogicalTypeId::ARRAY; }
  duckdb::list_entry_t& entry() const {
    return duckdb::FlatVector::GetData<duckdb::list_entry_t>(whole_.vector)[whole_.row];
  }

  const Slot whole_;
  duckdb::idx_t count_ = 0;
};

// Of a struct, or of a map's entry.
class Fields {
 public:
  explicit Fields(Slot whole) : whole_(whole), given_(duckdb::StructType::GetChildCount(whole.type)) {}

  Slot Next() { return At(next_); }

  Slot Named(std::string_view name) {
    const auto& fields = duckdb::StructType::GetChildTypes(whole_.type);
    const auto has_name = [&](const auto& field) { return absl::EqualsIgnoreCase(field.first, name); };
    if (next_ < fields.size() && has_name(fields[next_])) return Next();
    return At(std::ranges::find_if(fields, has_name) - fields.begin());
  }

  void Finish() const {
    if (std::ranges::contains(given_, false)) Fail("it lacks a field; write NULL for one without a value");
  }

 private:
  Slot At(size_t index) {
    if (index == given_.size()) Fail("it has a field that the struct lacks");
    if (given_[index]) Fail("it has a field twice");
    given_[index] = true;
    next_ = index + 1;
    return {duckdb::StructType::GetChildType(whole_.type, index),
            *duckdb::StructVector::GetEntries(whole_.vector)[index], whole_.row};
  }

  const Slot whole_;
  std::vector<bool> given_;
  size_t next_ = 0;
};

// PostgreSQL's (1,,"a ""b"""). Empty if it has a space outside quotes, as only DuckDB's (1, a) does.
std::optional<std::vector<std::optional<std::string>>> SplitComposite(std::string_view text) {
  if (!absl::ConsumePrefix(&text, "(") || !absl::ConsumeSuffix(&text, ")")) return std::nullopt;
  std::vector<std::optional<std::string>> fields(1);
  bool quoted = false;
  for (size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (!quoted && (absl::ascii_isspace(c) || c == '(' || c == ')')) return std::nullopt;
    if (!quoted && c == ',') {
      fields.emplace_back();
      continue;
    }
    std::string& field = fields.back() ? *fields.back() : fields.back().emplace();
    if (c == '\\' || (quoted && text.substr(at).starts_with("\"\""))) {
      if (++at == text.size()) FailSyntax();
      field += text[at];
    } else if (c == '"') {
      quoted = !quoted;
    } else {
      field += c;
    }
  }
  if (quoted) FailSyntax();
  return fields;
}

using Json = std::unique_ptr<yy::yyjson_doc, decltype([](yy::yyjson_doc* json) { yy::yyjson_doc_free(json); })>;

// Null if it is none. Numbers stay text, since they would otherwise pass through a double. It is walked only as
// deep as the type is.
Json ParseJson(std::string_view text) {
  const yy::yyjson_read_flag flags = yy::YYJSON_READ_NUMBER_AS_RAW | yy::YYJSON_READ_ALLOW_INF_AND_NAN |
                                     yy::YYJSON_READ_ALLOW_TRAILING_COMMAS | yy::YYJSON_READ_ALLOW_ANY_DEPTH;
  yy::yyjson_read_err failure{};
  Json json(yy::yyjson_read_opts(const_cast<char*>(text.data()), text.size(), flags, nullptr, &failure));
  if (failure.code == yy::YYJSON_READ_ERROR_MEMORY_ALLOCATION) throw std::bad_alloc();
  return json;
}

// Of the first value or key. Only its end is looked for, so it may not be valid.
size_t LengthOfJson(std::string_view text) {
  bool quoted = false;
  for (size_t at = 0, depth = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (quoted && c == '\\') ++at;
    if (c == '"') quoted = !quoted;
    if (quoted) continue;
    if (depth == 0 && std::string_view(",:]}").contains(c)) return at;
    if (c == '[' || c == '{') ++depth;
    if (c == ']' || c == '}') --depth;
  }
  FailSyntax();
}

// The keys and values of a valid array or object as they are written, which the parser does not keep. All are empty if
// the text is.
class Spellings {
 public:
  explicit Spellings(std::string_view text) : rest_(absl::StripLeadingAsciiWhitespace(text)) {}

  std::string_view Next() {
    if (rest_.empty()) return rest_;
    const std::string_view part = rest_.substr(1, LengthOfJson(rest_.substr(1)));
    rest_.remove_prefix(1 + part.size());
    return part;
  }

  std::string_view NextAfterKey() {
    Next();
    return Next();
  }

 private:
  std::string_view rest_;  // From the punctuation before the next.
};

// DuckDB writes their elements as they are, so that "12" is a string, and null is not NULL.
bool IsListOfJson(const LogicalType& type) {
  return type.id() == LogicalTypeId::LIST && duckdb::ListType::GetChildType(type).IsJSONType();
}

class Reader {
 public:
  explicit Reader(const RespellLeaf& respell) : respell_(respell) {}

  void ReadNested(std::string_view text, Slot slot) const {
    text = absl::StripAsciiWhitespace(text);
    if (IsSequence(slot.type) && text.starts_with('{')) return ReadArray(text, slot);
    if (slot.type.id() == LogicalTypeId::STRUCT) {
      if (const auto texts = SplitComposite(text)) {
        Fields fields(slot);
        for (const auto& field : *texts) ReadText(field, Grammar::kPostgres, fields.Next());
        return fields.Finish();
      }
    }
    if (const Json json = IsListOfJson(slot.type) ? Json() : ParseJson(text)) {
      return ReadJson(yy::yyjson_doc_get_root(json.get()), HasEmbeddedJson(slot.type) ? text : "", slot);
    }
    TakeNested(text, slot);
    if (!text.empty()) FailSyntax();
  }

 private:
  void ReadText(std::optional<std::string_view> text, Grammar grammar, Slot slot) const {
    if (!text) return slot.SetNull();
    if (slot.type.IsNested()) return ReadNested(*text, slot);
    const auto respelled =
        slot.type.id() == LogicalTypeId::BLOB ? RespellBytes(*text, grammar) : respell_(*text, slot.type);
    const std::string_view leaf = respelled ? *respelled : *text;
    duckdb::FlatVector::GetData<duckdb::string_t>(slot.vector)[slot.row] =
        duckdb::StringVector::AddString(slot.vector, leaf.data(), leaf.size());
  }

  static std::optional<std::string> RespellBytes(std::string_view text, Grammar grammar) {
    if (grammar == Grammar::kDuckDb || !text.contains('\\')) return std::nullopt;
    if (grammar == Grammar::kPostgres) {
      std::optional<std::string> respelled = FromHexOrOctalBytes(text);
      if (!respelled) Fail("bytes are written as \\x and then only hex digits");
      return respelled;
    }
    std::optional<std::string> respelled = FromPostgresBytes(text);
    if (IsAmbiguousBytes(text)) {
      Fail("PostgreSQL and DuckDB write different bytes like that in JSON; write \\x before each byte");
    }
    return std::ranges::any_of(text, absl::ascii_isupper) ? std::nullopt : respelled;
  }

  void ReadArray(std::string_view text, Slot slot) const {
    const LogicalType& element = slot.type.id() == LogicalTypeId::LIST ? duckdb::ListType::GetChildType(slot.type)
                                                                       : duckdb::ArrayType::GetChildType(slot.type);
    Elements elements(slot);
    for (const auto& each : SplitArray(text, IsSequence(element))) ReadText(each, Grammar::kPostgres, elements.Add());
    elements.Finish();
  }

  void ReadJson(yy::yyjson_val* value, std::string_view spelling, Slot slot) const {
    const auto text_of = [](yy::yyjson_val* string) {
      return std::string_view(yy::yyjson_is_raw(string) ? yy::yyjson_get_raw(string) : yy::yyjson_get_str(string),
                              yy::yyjson_get_len(string));
    };
    if (slot.type.IsJSONType() && !spelling.empty()) return ReadText(EmbeddedJsonAt(spelling), Grammar::kJson, slot);
    if (yy::yyjson_is_null(value)) return slot.SetNull();
    if (yy::yyjson_is_str(value) ? !slot.type.IsJSONType() : yy::yyjson_is_raw(value) && !slot.type.IsNested()) {
      return ReadText(text_of(value), Grammar::kJson, slot);
    }
    if (!slot.type.IsNested()) {
      const std::unique_ptr<char, void (*)(void*)> written(yy::yyjson_val_write(value, 0, nullptr), std::free);
      if (!written) throw std::bad_alloc();
      return ReadText(written.get(), Grammar::kJson, slot);
    }
    if (IsSequence(slot.type) ? !yy::yyjson_is_arr(value) : !yy::yyjson_is_obj(value)) Fail("it is nested otherwise");
    Spellings spellings(spelling);
    if (IsSequence(slot.type)) {
      Elements elements(slot);
      yy::yyjson_arr_iter each = yy::yyjson_arr_iter_with(value);
      while (yy::yyjson_val* element = yy::yyjson_arr_iter_next(&each)) {
        ReadJson(element, spellings.Next(), elements.Add());
      }
      return elements.Finish();
    }
    yy::yyjson_obj_iter each = yy::yyjson_obj_iter_with(value);
    if (slot.type.id() == LogicalTypeId::STRUCT) {
      Fields fields(slot);
      while (yy::yyjson_val* key = yy::yyjson_obj_iter_next(&each)) {
        ReadJson(yy::yyjson_obj_iter_get_val(key), spellings.NextAfterKey(), fields.Named(text_of(key)));
      }
      return fields.Finish();
    }
    Elements entries(slot);
    while (yy::yyjson_val* key = yy::yyjson_obj_iter_next(&each)) {
      Fields entry(entries.Add());
      ReadText(text_of(key), Grammar::kJson, entry.Next());
      ReadJson(yy::yyjson_obj_iter_get_val(key), spellings.NextAfterKey(), entry.Next());
    }
  }

  // The rest is DuckDB's grammar: [1, 'a, b'], {'x': NULL}, (1, 2) and {k=v}. Each takes its text from `rest`.
  static bool Take(std::string_view& rest, char mark) {
    rest = absl::StripLeadingAsciiWhitespace(rest);
    return absl::ConsumePrefix(&rest, {&mark, 1});
  }

  static void Expect(std::string_view& rest, char mark) {
    if (!Take(rest, mark)) FailSyntax();
  }

  static void TakeParts(std::string_view& rest, char closing, const auto& take_part) {
    if (Take(rest, closing)) return;
    do {
      take_part();
    } while (Take(rest, ','));
    Expect(rest, closing);
  }

  // It escapes nothing else, so any other backslash comes from JSON or Python, and means something else.
  static std::string TakeQuoted(std::string_view& rest) {
    std::string text;
    for (size_t at = 1; at < rest.size(); ++at) {
      if (rest[at] == rest[0]) {
        rest.remove_prefix(at + 1);
        return text;
      }
      if (rest[at] == '\\') {
        ++at;
        if (at == rest.size() || !std::string_view("\\'\"").contains(rest[at])) break;
      }
      text += rest[at];
    }
    FailSyntax();
  }

  // Empty for NULL.
  static std::optional<std::string> TakeScalar(std::string_view& rest, char end) {
    rest = absl::StripLeadingAsciiWhitespace(rest);
    if (rest.starts_with('\'') || rest.starts_with('"')) return TakeQuoted(rest);
    size_t at = 0;
    for (size_t depth = 0; at < rest.size() && (depth > 0 || rest[at] != end); ++at) {
      if (std::string_view("[{(").contains(rest[at])) ++depth;
      if (std::string_view("]})").contains(rest[at]) && depth-- == 0) break;
    }
    const std::string_view text = absl::StripTrailingAsciiWhitespace(rest.substr(0, at));
    rest.remove_prefix(at);
    if (text.empty()) FailSyntax();
    return absl::EqualsIgnoreCase(text, "null") ? std::nullopt : std::optional<std::string>(text);
  }

  void TakeValue(std::string_view& rest, char end, Slot slot) const {
    rest = absl::StripLeadingAsciiWhitespace(rest);
    if (slot.type.IsNested() && !rest.empty() && std::string_view("[{(").contains(rest[0]))
      return TakeNested(rest, slot);
    ReadText(TakeScalar(rest, end), Grammar::kDuckDb, slot);
  }

  void TakeJson(std::string_view& rest, Slot slot) const {
    rest = absl::StripLeadingAsciiWhitespace(rest);
    if (rest.starts_with('\'') || rest.starts_with("NULL")) return TakeValue(rest, ',', slot);
    const std::string_view text = rest.substr(0, LengthOfJson(rest));
    rest.remove_prefix(text.size());
    ReadText(text, Grammar::kJson, slot);
  }

  void TakeNested(std::string_view& rest, Slot slot) const {
    if (IsSequence(slot.type)) {
      Expect(rest, '[');
      Elements elements(slot);
      TakeParts(rest, ']', [&] {
        IsListOfJson(slot.type) ? TakeJson(rest, elements.Add()) : TakeValue(rest, ',', elements.Add());
      });
      return elements.Finish();
    }
    if (slot.type.id() == LogicalTypeId::MAP) {
      Expect(rest, '{');
      Elements entries(slot);
      return TakeParts(rest, '}', [&] {
        Fields entry(entries.Add());
        const Slot key = entry.Next();
        TakeValue(rest, '=', key);
        if (duckdb::FlatVector::IsNull(key.vector, key.row)) Fail("a map's key is NULL");
        Expect(rest, '=');
        TakeValue(rest, ',', entry.Next());
      });
    }
    Fields fields(slot);
    if (Take(rest, '(')) {
      TakeParts(rest, ')', [&] { TakeValue(rest, ',', fields.Next()); });
      return fields.Finish();
    }
    Expect(rest, '{');
    TakeParts(rest, '}', [&] {
      const Slot field = fields.Named(TakeScalar(rest, ':').value_or("null"));
      Expect(rest, ':');
      TakeValue(rest, ',', field);
    });
    fields.Finish();
  }

  const RespellLeaf& respell_;
};

}  // namespace

LogicalType WithTextLeaves(const LogicalType& type) {
  return duckdb::TypeVisitor::VisitReplace(
      type, [](const LogicalType& part) { return part.IsNested() ? part : LogicalType::VARCHAR; });
}

void ReadNestedText(std::string_view text, const LogicalType& type, const RespellLeaf& respell, Vector& leaves,
                    duckdb::idx_t row) {
  Reader(respell).ReadNested(text, {type, leaves, row});
}

std::optional<std::string> FromPostgresBytes(std::string_view text) {
  if (!absl::ConsumePrefix(&text, "\\x")) return std::nullopt;
  std::string bytes;
  // White space may stand between the pairs of digits.
  for (const std::string_view digits : absl::StrSplit(text, absl::ByAnyChar(" \t\r\n"))) {
    std::string more;
    if (!absl::HexStringToBytes(digits, &more)) return std::nullopt;
    bytes += more;
  }
  return duckdb::Blob::ToString(duckdb::string_t(bytes));
}

std::optional<std::string> FromHexOrOctalBytes(std::string_view text) {
  if (text.starts_with("\\x")) return FromPostgresBytes(text);
  constexpr size_t kOctalDigits = 3;
  std::string bytes;
  while (!text.empty()) {
    auto byte = static_cast<uint8_t>(text.front());
    text.remove_prefix(1);
    if (byte == '\\' && !absl::ConsumePrefix(&text, "\\")) {
      const std::string_view digits = text.substr(0, kOctalDigits);
      const auto [end, error] = std::from_chars(digits.begin(), digits.end(), byte, 8);
      if (error != std::errc() || std::cmp_not_equal(end - digits.begin(), kOctalDigits)) return std::nullopt;
      text.remove_prefix(kOctalDigits);
    }
    bytes += static_cast<char>(byte);
  }
  return duckdb::Blob::ToString(duckdb::string_t(bytes));
}

Vector WithBytesAsText(Vector& values, duckdb::idx_t count) {
  const LogicalType type = duckdb::TypeVisitor::VisitReplace(values.GetType(), [](const LogicalType& part) {
    return part.id() == LogicalTypeId::BLOB ? LogicalType::VARCHAR : part;
  });
  Vector texts(type, count);
  duckdb::VectorOperations::DefaultCast(values, texts, count);
  MendAmbiguousBytes(texts, count, values.GetType());
  return texts;
}

}  // namespace varve::pgtypes
