// The functions of bytea, and those that make it of text or text of it.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "sql/dialect/by_row.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;

constexpr size_t kBytesInLineOfBase64 = 57;

// (bytes, format)
std::string Encode(Row row) {
  const std::string format = absl::AsciiStrToLower(row.Text(1));
  if (format == "hex") return absl::BytesToHexString(row.Text(0));
  std::string text;
  if (format == "base64") {
    for (const auto line : row.Text(0) | std::views::chunk(kBytesInLineOfBase64)) {
      text += absl::Base64Escape(std::string_view(line)) + (line.size() == kBytesInLineOfBase64 ? "\n" : "");
    }
    return text;
  }
  if (format != "escape") throw Error(sqlstate::kInvalidParameter, "encode knows hex, base64 and escape");
  for (const char byte : row.Text(0)) {
    const bool is_plain = byte != 0 && absl::ascii_isascii(byte);
    text += is_plain ? std::string(byte == '\\' ? 2 : 1, byte) : fmt::format("\\{:03o}", static_cast<uint8_t>(byte));
  }
  return text;
}

// (text, format)
std::string Decode(Row row) {
  const std::string format = absl::AsciiStrToLower(row.Text(1));
  if (format != "hex" && format != "base64") {
    throw Error(sqlstate::kNotSupported, "decode knows hex and base64; for escape, cast the text to bytea");
  }
  std::string digits(row.Text(0));
  std::erase_if(digits, absl::ascii_isspace);
  std::string bytes;
  if (format == "hex" ? absl::HexStringToBytes(digits, &bytes) : absl::Base64Unescape(digits, &bytes)) return bytes;
  throw Error(sqlstate::kInvalidParameter, "\"{:.60}\" is not valid {}", row.Text(0), format);
}

// Calls `function` instead, if the only argument has that type.
Bound ResolveFor(const LogicalType& type, const char* function, ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1 || arguments[0]->return_type != type) return nullptr;
  return BindCall(connection, function, std::move(arguments));
}

// The digest of bytes is bytes. Only DuckDB takes a column of text, and gives its digest in hexadecimal.
Bound ResolveSha256(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  Bound& bytes = arguments[0];
  const bool is_quoted = IsText(bytes->return_type) && bytes->type == duckdb::ExpressionType::VALUE_CONSTANT;
  if (!is_quoted && bytes->return_type != LogicalType::BLOB) return nullptr;
  return BindCall(connection, "unhex",
                  BindCall(connection, "sha256", BindCast(connection, std::move(bytes), LogicalType::BLOB)));
}

constexpr const char* kMacros = R"sql(
CREATE MACRO pg_in_utf8(x, charset) AS CASE WHEN upper(charset) IN ('UTF8', 'UTF-8', 'UNICODE') THEN x
  WHEN charset IS NOT NULL THEN error('convert_to and convert_from know only UTF8') END;
CREATE MACRO convert_to(x, charset) AS pg_in_utf8(encode(x), charset);
CREATE MACRO convert_from(x, charset) AS pg_in_utf8(decode(x), charset);
)sql";

}  // namespace

void AddByteFunctions(Rules& rules) {
  const LogicalType text = LogicalType::VARCHAR;
  const LogicalType bytes = LogicalType::BLOB;
  rules.AddMacros(kMacros);
  rules.Add(ByRow("encode", {bytes, text}, text, &Encode));
  rules.Add(ByRow("decode", {text, text}, bytes, &Decode));
  rules.Add(Replacing("octet_length"), std::bind_front(ResolveFor, text, "strlen"));
  rules.Add(Replacing("length"), std::bind_front(ResolveFor, bytes, "octet_length"));
  rules.Add(Replacing("sha256"), ResolveSha256);
}

}  // namespace varve::sql::dialect
