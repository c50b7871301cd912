#include "meta/own_objects.h"

#include <algorithm>
#include <array>
#include <regex>

#include "base/error.h"
#include "catalog/files/late_checksums.h"
#include "meta/format.h"

namespace varve::meta {
namespace {

constexpr uint64_t kComparedBytes = 64;

struct Landmark {
  std::string key_start;
  std::regex content_start;
};

}  // namespace

std::optional<std::string> FolderOfPossibleOwner(std::string_view key) {
  const std::string from_root = fmt::format("/{}", key);
  const size_t data = from_root.rfind(fmt::format("/{}", catalog::kDataPrefix));
  if (data != std::string::npos && catalog::FileOfKey(key.substr(data))) return std::string(key.substr(0, data));

  const std::string_view name = key.substr(from_root.rfind('/'));
  const size_t meta = from_root.rfind("/meta/");
  const bool lies_at_top = name == kCopySourceKey || name == "complete" ||
                           (name == "database-id" && !from_root.ends_with("/meta/database-id"));
  if (lies_at_top) return std::string(key.substr(0, key.size() - name.size()));
  if (meta != std::string::npos && !name.contains('.')) return std::string(key.substr(0, meta));
  return std::nullopt;
}

bool HoldsDatabase(store::ObjectStore& bucket, const std::string& folder) {
  static const std::regex kFormatByte("^[\x01-\x08]");
  static const auto kLandmarks = std::to_array<Landmark>({
      {kCopySourceKey, std::regex(R"(^([0-9a-f]{32}$|\d+ \d+($| \d{20}\n)))")},
      {"meta/database-id", std::regex("^1 [0-9a-f]{32}$")},
      {fmt::format("{}0", kSlotPrefix), kFormatByte},
      {fmt::format("{}0", kMarkerPrefix), kFormatByte},
  });
  return std::ranges::any_of(kLandmarks, [&](const Landmark& landmark) {
    return std::ranges::any_of(bucket.List(folder + landmark.key_start, "", 1), [&](const store::ObjectInfo& object) {
      const std::string start = bucket.GetRange(object.key, {0, std::min(object.bytes, kComparedBytes)});
      return std::regex_search(start, landmark.content_start);
    });
  });
}

}  // namespace varve::meta
