#include "load/sources/stream_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <nlohmann/json.hpp>

#include <map>
#include <ranges>

#include "base/error.h"
#include "load/sources/folders.h"

namespace varve::load {
namespace {

// Such a batch also lists the parts of all earlier ones.
constexpr std::string_view kCompacted = ".compact";

std::string_view NameOf(std::string_view path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

std::string PossibleStreamLogOf(std::string_view path) {
  const std::string_view name = NameOf(path);
  if (!name.starts_with("part-")) return "";
  return std::string(AbovePartitions(absl::StripSuffix(path, name))).append(kStreamLog);
}

void RefuseUncommittedParts(std::span<const std::string> parts, std::span<const std::string> log,
                            const std::function<std::string(const std::string&)>& read) {
  std::map<uint64_t, std::string> batches;
  for (const std::string& path : log) {
    if (uint64_t number = 0; absl::SimpleAtoi(absl::StripSuffix(NameOf(path), kCompacted), &number))
      batches[number] = path;
  }
  // The names have a UUID, and the folder may have been moved.
  std::map<std::string_view, std::string_view> unlisted;
  for (const std::string& part : parts) unlisted[NameOf(part)] = part;
  for (const std::string& batch : batches | std::views::values | std::views::reverse) {
    for (const std::string_view line : absl::StrSplit(read(batch), '\n')) {
      const auto entry = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
      if (entry.contains("path") && entry["path"].is_string()) unlisted.erase(NameOf(entry["path"].get<std::string>()));
    }
    if (unlisted.empty() || batch.ends_with(kCompacted)) break;
  }
  if (unlisted.empty()) return;
  throw Error("55000",
              "{} is not in the log of Spark's stream, in {}, so another part may have its rows too; wait until its "
              "batch is committed, or delete it if that failed",
              unlisted.begin()->second, kStreamLog);
}

}  // namespace varve::load
