#include "catalog/ids.h"

#include <charconv>

#include "base/error.h"
#include "base/hash.h"

namespace varve::catalog {
namespace {

constexpr uint64_t kMaxFileNumber = (uint64_t{1} << kFileNumberBits) - 1;

uint64_t NumberAfter(std::string_view text, char separator) {
  const std::string_view rest = text.substr(text.rfind(separator) + 1);
  uint64_t number = 0;
  std::from_chars(rest.data(), rest.data() + rest.size(), number);
  return number;
}

}  // namespace

FileId MakeFileId(LeaseId lease, uint64_t number) {
  VARVE_CHECK(lease <= kMaxLease && number <= kMaxFileNumber);
  return lease << kFileNumberBits | number;
}

std::string DataKey(FileId file) {
  return fmt::format("{}{:02x}/{}-{}.parquet", kDataPrefix, MixBits(file) >> 56, LeaseOf(file), file & kMaxFileNumber);
}

std::optional<FileId> ParseDataKey(std::string_view key) {
  const FileId file = NumberAfter(key, '/') << kFileNumberBits | NumberAfter(key, '-');
  return DataKey(file) == key ? std::optional(file) : std::nullopt;
}

}  // namespace varve::catalog
