#include "pgtypes/bytes.h"

#include <utf8_validity.h>

namespace varve::pgtypes {

void CheckText(std::string_view text) {
  if (text.contains('\0') || !utf8_range::IsStructurallyValid(text)) {
    throw Error(sqlstate::kInvalidEncoding, "invalid byte sequence for encoding \"UTF8\"");
  }
}

std::string_view FieldReader::Bytes(size_t count) {
  if (count > rest_.size()) throw Error(code_, "a message or binary value ends too early");
  const std::string_view bytes = rest_.substr(0, count);
  rest_.remove_prefix(count);
  return bytes;
}

std::optional<std::string> FieldReader::Sized() {
  const auto length = Int<int32_t>();
  if (length == kNullLength) return std::nullopt;
  return std::string(Bytes(static_cast<uint32_t>(length)));
}

std::string FieldReader::Text() {
  const std::string_view text = Bytes(rest_.find('\0'));
  rest_.remove_prefix(1);
  CheckText(text);
  return std::string(text);
}

void FieldReader::ExpectEnd() const {
  if (!rest_.empty()) throw Error(code_, "a message or binary value has {} bytes too many", rest_.size());
}

}  // namespace varve::pgtypes
