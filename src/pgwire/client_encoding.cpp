#include "pgwire/client_encoding.h"

#include <absl/strings/ascii.h>
#include <unicode/ucnv.h>
#include <unicode/ucnv_cb.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <map>

#include "base/text.h"
#include "pgtypes/oids.h"

namespace varve::pgwire {
namespace {

namespace oid = pgtypes::oid;
using pgtypes::AppendInt;
using pgtypes::FieldReader;
using pgtypes::Format;

constexpr std::string_view kUntranslatable = "22P05";
constexpr char kDataRow = 'D';
// Each supported encoding has one byte for a character, and UTF-8 at most this many for the same one.
constexpr size_t kMostUtf8Bytes = 3;

// ICU's own callbacks would drop invisible characters, such as a zero-width space, without a word.
void OnLackingCharacter(const void* substitute, UConverterFromUnicodeArgs* arguments, const UChar*, int32_t, UChar32,
                        UConverterCallbackReason reason, UErrorCode* status) {
  if (substitute == nullptr || reason > UCNV_IRREGULAR) return;
  *status = U_ZERO_ERROR;
  ucnv_cbFromUWriteBytes(arguments, static_cast<const char*>(substitute), 1, 0, status);
}

// The version byte of a jsonb is the same in every encoding.
bool IsText(pgtypes::TypeOid type) {
  using namespace oid;
  return IsOpen(type) || std::ranges::contains(std::array{kText, kVarchar, kBpchar, kName, kChar, kJson, kJsonb}, type);
}

// Takes a value after its length from `reader`, and appends it likewise.
void ConvertSized(FieldReader& reader, std::string& out, const auto& convert) {
  const std::optional<std::string> value = reader.Sized();
  if (!value) return AppendInt(out, pgtypes::kNullLength);
  pgtypes::AppendSized(out, [&] { out += convert(*value); });
}

// Applies `convert` to the text in a value of any type.
std::string ConvertValue(const std::string& bytes, pgtypes::TypeOid type, Format format, const auto& convert) {
  if (pgtypes::OnTheWire(format) != Format::kBinary || IsText(type)) return convert(bytes);
  const auto element = pgtypes::ElementOid(type);
  if (!element || !IsText(*element)) return bytes;
  // An array starts with its number of dimensions, flags, the elements' type, and two numbers for each dimension.
  FieldReader reader(bytes, sqlstate::kInvalidBinary);
  const size_t dimensions = FieldReader(reader).Int<uint32_t>();
  std::string array(reader.Bytes((3 + 2 * dimensions) * sizeof(int32_t)));
  while (!FieldReader(reader).Rest().empty()) ConvertSized(reader, array, convert);
  return array;
}

class EncodedRows : public pgtypes::Rows {
 public:
  EncodedRows(ClientEncoding encoding, std::unique_ptr<pgtypes::Rows> rows)
      : encoding_(std::move(encoding)), rows_(std::move(rows)), columns_(rows_->columns()) {
    for (pgtypes::ResultColumn& column : columns_) column.name = encoding_.Encode(column.name);
  }

  const std::vector<pgtypes::ResultColumn>& columns() const override { return columns_; }
  size_t Encode(size_t limit, std::span<const Format> formats, std::string& out) override {
    return encoding_.EncodeRows(*rows_, limit, formats, out);
  }

 private:
  const ClientEncoding encoding_;
  const std::unique_ptr<pgtypes::Rows> rows_;
  std::vector<pgtypes::ResultColumn> columns_;
};

}  // namespace

std::string ClientEncoding::NameOf(std::string_view spelling) {
  static const std::map<std::string, std::string_view> names = {
      {"utf8", kUtf8},        {"unicode", kUtf8},     {"sqlascii", kUtf8},       {"latin1", "LATIN1"},
      {"iso88591", "LATIN1"}, {"win1252", "WIN1252"}, {"windows1252", "WIN1252"}};
  std::string squeezed = Lowercase(spelling);
  std::erase_if(squeezed, [](char c) { return !absl::ascii_isalnum(c); });
  if (const auto found = names.find(squeezed); found != names.end()) return std::string(found->second);
  throw Error(sqlstate::kNotSupported, "client_encoding can only be UTF8, LATIN1 or WIN1252, not \"{}\"", spelling);
}

void ClientEncoding::Use(std::string_view name) {
  if (name == name_) return;
  name_ = name;
  converter_.reset();
  if (name == kUtf8) return;
  UErrorCode status = U_ZERO_ERROR;
  converter_.reset(ucnv_open(name == "LATIN1" ? "ISO-8859-1" : "windows-1252", &status), ucnv_close);
  VARVE_CHECK(U_SUCCESS(status));
}

std::string ClientEncoding::ReadText(FieldReader& reader) const {
  if (is_utf8()) return reader.Text();
  const std::string_view bytes = reader.Bytes(FieldReader(reader).Rest().find('\0'));
  reader.Bytes(1);
  return Decode(bytes);
}

void ClientEncoding::Decode(pgtypes::Parameter& parameter) const {
  if (is_utf8() || !parameter.bytes) return;
  parameter.bytes = ConvertValue(*parameter.bytes, parameter.type, parameter.format,
                                 [this](std::string_view bytes) { return Decode(bytes); });
}

std::string ClientEncoding::Decode(std::string_view bytes) const {
  std::string text(kMostUtf8Bytes * bytes.size(), '\0');
  UErrorCode status = U_ZERO_ERROR;
  text.resize(
      ucnv_toAlgorithmic(UCNV_UTF8, converter_.get(), text.data(), text.size(), bytes.data(), bytes.size(), &status));
  if (U_FAILURE(status)) throw Error(sqlstate::kInvalidEncoding, "invalid byte sequence for encoding \"{}\"", name_);
  return text;
}

std::optional<std::string> ClientEncoding::TryEncode(std::string_view text, bool lossily) const {
  if (is_utf8() || text.empty()) return std::string(text);
  std::string bytes(text.size(), '\0');
  UErrorCode status = U_ZERO_ERROR;
  ucnv_setFromUCallBack(converter_.get(), OnLackingCharacter, lossily ? "?" : nullptr, nullptr, nullptr, &status);
  bytes.resize(
      ucnv_fromAlgorithmic(converter_.get(), UCNV_UTF8, bytes.data(), bytes.size(), text.data(), text.size(), &status));
  return U_FAILURE(status) ? std::nullopt : std::optional(std::move(bytes));
}

std::string ClientEncoding::Encode(std::string_view text) const {
  if (auto bytes = TryEncode(text, false)) return std::move(*bytes);
  throw Error(kUntranslatable, "\"{:.60}\" has a character with no equivalent in the encoding {}", text, name_);
}

std::string ClientEncoding::EncodeLossily(std::string_view text) const {
  if (is_utf8() && std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; })) return std::string(text);
  // A message may quote half a character, which some drivers cannot get past.
  std::string valid;
  icu::UnicodeString::fromUTF8(text).findAndReplace(u"\uFFFD", u"?").toUTF8String(valid);
  return TryEncode(valid, true).value();
}

size_t ClientEncoding::EncodeRows(pgtypes::Rows& rows, size_t limit, std::span<const Format> formats,
                                  std::string& out) const {
  if (is_utf8()) return rows.Encode(limit, formats, out);
  std::string messages;
  const size_t count = rows.Encode(limit, formats, messages);
  const auto encode = [this](std::string_view text) { return Encode(text); };
  for (FieldReader rest(messages); !FieldReader(rest).Rest().empty();) {
    const auto type = rest.Int<char>();
    FieldReader body(rest.Bytes(rest.Int<uint32_t>() - sizeof(uint32_t)));
    pgtypes::AppendMessage(out, type, [&] {
      if (type != kDataRow) return void(out += body.Rest());
      out += body.Bytes(sizeof(int16_t));
      for (size_t i = 0; i < formats.size(); ++i) {
        ConvertSized(body, out, [&](const std::string& value) {
          return ConvertValue(value, rows.columns()[i].type, formats[i], encode);
        });
      }
    });
  }
  return count;
}

std::unique_ptr<pgtypes::Rows> ClientEncoding::Encoded(std::unique_ptr<pgtypes::Rows> rows) const {
  return is_utf8() ? std::move(rows) : std::make_unique<EncodedRows>(*this, std::move(rows));
}

}  // namespace varve::pgwire
