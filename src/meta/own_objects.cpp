#include "meta/own_objects.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <string>

#include "base/error.h"
#include "catalog/files/late_checksums.h"
#include "meta/backup.h"
#include "meta/format.h"

namespace varve::meta {

bool IsStoredByDatabase(std::string_view key) {
  const size_t data = key.rfind(catalog::kDataPrefix);
  if (data != std::string_view::npos && catalog::FileOfKey(key.substr(data))) return true;

  const std::string_view name = key.substr(key.rfind('/') + 1);
  const std::string folder = fmt::format("/{}", key.substr(0, key.size() - name.size()));
  const auto lies_in = [&](std::string_view prefix) { return folder.ends_with(fmt::format("/{}", prefix)); };
  if (name == "database-id" || name == kCopySourceKey) return true;
  if (name == "complete") return lies_in(fmt::format("{}/", kBackupFolder));
  const std::array folders = {kSlotPrefix,     kMarkerPrefix,  kCheckpointPrefix, kPartPrefix,
                              kTakeOverPrefix, kWitnessPrefix, kSealPrefix};
  return name.size() >= NumberedKey("", 0).size() &&
         std::ranges::all_of(name, [](char c) { return absl::ascii_isxdigit(c) || c == '-'; }) &&
         std::ranges::any_of(folders, lies_in);
}

}  // namespace varve::meta
