#include "coordinator/write/export_target.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/crypto.h"
#include "base/error.h"
#include "store/retry.h"

namespace varve::coordinator {
namespace {

constexpr const char* kStarted = "_STARTED";
constexpr const char* kSuccess = "_SUCCESS";
constexpr Duration kClaimLimit = 30s;

Error Taken(const Location& location) {
  return {"58P02", "{} is in use, and COPY replaces nothing; choose a new name", location.ToString()};
}

}  // namespace

ExportTarget::ExportTarget(const CopyLocations& locations, std::string_view location, std::string ending)
    : location_(Location::Parse(location)), ending_(std::move(ending)), bucket_(locations.OpenForExport(location_)) {
  // A console makes an empty folder as an object of the folder's own name.
  for (const store::ObjectInfo& object : bucket_->List(location_.key, "", 2)) {
    if (is_folder() != (object.key == location_.key)) throw Taken(location_);
  }
  if (is_folder()) Claim();
}

// Of two exports that both found the folder empty, one gets it.
void ExportTarget::Claim() {
  const std::string key = location_.key + kStarted;
  const std::string claim = fmt::format("{:016x}\n", RandomId());
  for (store::Retries retries(kClaimLimit, kClaimLimit); bucket_->Create(key, claim) != store::CreateOutcome::kCreated;
       retries.PauseOrGiveUp("it does not take " + key)) {
    const std::optional<std::string> stored = bucket_->Get(key);
    if (stored == claim) break;
    if (stored) throw Taken(location_);
  }
  unfinished_.push_back(key);
}

ExportTarget::~ExportTarget() {
  uploads_.reset();
  // The claim goes last.
  std::ranges::reverse(unfinished_);
  try {
    bucket_->Delete(unfinished_);
  } catch (const std::exception& error) {
    spdlog::warn("an unfinished export stays in {}: {}", location_.ToString(), error.what());
  }
}

void ExportTarget::Add(const std::filesystem::path& file) {
  while (uploads_->full() || uploads_->oldest_is_done()) uploads_->TakeOldest();
  std::string key = location_.key;
  if (is_folder()) key = unfinished_.emplace_back(fmt::format("{}part-{:06}{}", key, parts_++, ending_));
  uploads_->Submit(0, [this, key, file] {
    bucket_->PutFile(key, file);
    std::filesystem::remove(file);
  });
}

void ExportTarget::Finish() {
  while (!uploads_->empty()) uploads_->TakeOldest();
  // A marker whose reply is lost may still land, so from here on the parts stay.
  unfinished_.clear();
  if (is_folder()) bucket_->Put(location_.key + kSuccess, "");
}

}  // namespace varve::coordinator
