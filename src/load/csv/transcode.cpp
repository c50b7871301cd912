#include "load/csv/transcode.h"

#include <unicode/ucnv.h>

#include <algorithm>
#include <array>

#include "base/files.h"
#include "base/text.h"

namespace varve::load {
namespace {

constexpr size_t kBufferBytes = 1 << 20;
constexpr size_t kPivotCharacters = 4096;

icu::LocalUConverterPointer Open(const std::string& name) {
  std::string known = Lowercase(name);
  if (known.starts_with("win") && !known.starts_with("windows")) known.replace(0, 3, "windows");
  const bool is_name = !known.empty() && known.find_first_of("/\\,") == std::string::npos;  // And no path of ICU's.
  UErrorCode status = is_name ? U_ZERO_ERROR : U_ILLEGAL_ARGUMENT_ERROR;
  icu::LocalUConverterPointer converter(ucnv_open(known.c_str(), &status));
  ucnv_setToUCallBack(converter.getAlias(), UCNV_TO_U_CALLBACK_STOP, nullptr, nullptr, nullptr, &status);
  if (U_FAILURE(status)) throw Error(sqlstate::kInvalidParameter, "\"{}\" is no encoding such as windows-1252", name);
  return converter;
}

// ICU has IBM's tables for some encodings, such as SJIS, and those alone make the bytes 1A, 1C and 7F change places.
bool RotatesControls(const std::string& encoding) {
  std::array<UChar, 4> text{};
  UErrorCode status = U_ZERO_ERROR;
  ucnv_toUChars(Open(encoding).getAlias(), text.data(), text.size(), "\x1a\x1c\x7f", 3, &status);
  return text == std::array<UChar, 4>{0x1c, 0x7f, 0x1a};
}

char RotatedBack(char c) { return c == '\x1c' ? '\x1a' : c == '\x7f' ? '\x1c' : c == '\x1a' ? '\x7f' : c; }

}  // namespace

void CheckEncoding(const std::string& name) { Open(name); }

void Transcode(const std::filesystem::path& from, const std::string& encoding, const std::filesystem::path& to,
               const Cancellation& cancel) {
  const auto decoder = Open(encoding);
  const auto encoder = Open("utf-8");
  const bool is_rotated = RotatesControls(encoding);
  const File input(from, O_RDONLY);
  File output = File::Scratch(to);
  std::string bytes;
  std::string text(kBufferBytes, '\0');
  std::array<UChar, kPivotCharacters> pivot{};
  UChar* pivot_from = pivot.data();
  UChar* pivot_to = pivot.data();
  uint64_t line = 1;
  for (uint64_t offset = 0, size = input.Size(); offset < size; offset += bytes.size()) {
    cancel.ThrowIfCanceled();
    bytes.resize(std::min<uint64_t>(kBufferBytes, size - offset));
    input.ReadAt(offset, bytes);
    const char* next = bytes.data();
    for (UErrorCode status = U_BUFFER_OVERFLOW_ERROR; status == U_BUFFER_OVERFLOW_ERROR;) {
      char* end = text.data();
      status = U_ZERO_ERROR;
      ucnv_convertEx(encoder.getAlias(), decoder.getAlias(), &end, text.data() + text.size(), &next,
                     bytes.data() + bytes.size(), pivot.data(), &pivot_from, &pivot_to, pivot.data() + pivot.size(),
                     /*reset=*/false, /*flush=*/offset + bytes.size() == size, &status);
      line += std::count(text.data(), end, '\n');
      if (U_FAILURE(status) && status != U_BUFFER_OVERFLOW_ERROR) {
        line += std::count(pivot_from, pivot_to, u'\n');
        throw Error(sqlstate::kBadFile, "line {} is not text in the encoding {}", line, encoding);
      }
      if (is_rotated) std::transform(text.data(), end, text.data(), RotatedBack);
      output.Write({text.data(), end});
    }
  }
}

}  // namespace varve::load
