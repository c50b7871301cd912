#include "coordinator/write/export_target.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/crypto.h"
#include "base/error.h"
#include "base/files.h"
#include "load/sources/export_markers.h"
#include "store/retry.h"

namespace varve::coordinator {
namespace {

using load::kStarted;
using load::kSuccess;

constexpr Duration kClaimLimit = 30s;

Error Taken(const Location& location) {
  return {"58P02", "{} is in use, and COPY replaces nothing; choose a new name", location.ToString()};
}

}  // namespace

ExportTarget::ExportTarget(const CopyLocations& locations, ExportSweeper& sweeper, std::string_view location,
                           std::string ending)
    : location_(Location::Parse(location)),
      ending_(std::move(ending)),
      bucket_(locations.OpenForExport(location_)),
      sweeper_(sweeper),
      remains_{bucket_, {locations, location_}} {
  // A console makes an empty folder as an object of the folder's own name.
  for (const store::ObjectInfo& object : bucket_->List(location_.key, "", 2)) {
    if (is_folder() != (object.key == location_.key)) throw Taken(location_);
  }
  if (!is_folder()) return;
  remains_.rest.RequireOver();
  Claim();
}

// Of two exports that both found the folder empty, one gets it.
void ExportTarget::Claim() try {
  const std::string& key = remains_.claim_key = location_.key + kStarted;
  const std::string& claim = remains_.claim = fmt::format("{:016x}\n", RandomId());
  for (store::Retries retries(kClaimLimit, kClaimLimit); bucket_->Create(key, claim) != store::CreateOutcome::kCreated;
       retries.PauseOrGiveUp("it does not take " + key)) {
    const std::optional<std::string> stored = bucket_->Get(key);
    if (stored == claim) break;
    if (stored) throw Taken(location_);
  }
} catch (const Error& error) {
  if (error.code().starts_with("57")) sweeper_.Add(remains_);
  throw;
}

ExportTarget::~ExportTarget() {
  uploads_.reset();
  if (is_finished_ || !is_folder()) return;
  try {
    const auto has_put = [](const ExportRemains::Object& object) { return object.open.has_put; };
    if (std::ranges::none_of(remains_.objects, has_put)) {
      remains_.Remove();
      remains_.objects.clear();  // An earlier PUT of the claim may still land.
    }
  } catch (const std::exception& error) {
    spdlog::warn("cannot yet delete an unfinished export in {}: {}", location_.ToString(), error.what());
  }
  sweeper_.Add(std::move(remains_));
}

void ExportTarget::Add(const std::filesystem::path& file, std::string_view subfolder) {
  AddAs(is_folder() ? fmt::format("{}part-{:06}{}", subfolder, remains_.objects.size(), ending_) : "", file);
}

// The next export to a folder may lack any of this one's names, so a late PUT could add to it. Only an upload in parts
// can be called back.
void ExportTarget::AddAs(const std::string& name, const std::filesystem::path& file) {
  std::string key = location_.key + name;
  if (location_.bucket.size() + key.size() >= Location::kLongestKey) {
    throw Error(sqlstate::kLimitExceeded, "the name {:.100}... is too long for the store", key);
  }
  while (uploads_->full() || uploads_->oldest_is_done()) uploads_->TakeOldest();
  uploads_->Submit(0, [this, &object = remains_.objects.emplace_back(std::move(key)), file] {
    if (!bucket_->CreateFile(object.key, file, /*always_in_parts=*/is_folder(), object.open)) {
      object.open = {};
      throw Taken(location_);
    }
    object.is_stored = true;
    std::filesystem::remove(file);
  });
}

void ExportTarget::AwaitUploads() {
  while (!uploads_->empty()) uploads_->TakeOldest();
}

void ExportTarget::Finish(const std::filesystem::path& scratch_dir) try {
  AwaitUploads();
  if (is_folder()) {
    const File marker(scratch_dir / kSuccess, O_WRONLY | O_CREAT | O_TRUNC);
    AddAs(kSuccess, scratch_dir / kSuccess);
    AwaitUploads();
  }
  is_finished_ = true;
} catch (const Error& error) {
  uploads_.reset();
  // A folder is emptied again. A single object is not: it is there, or may yet arrive.
  if (is_folder() || remains_.objects.empty() || error.code() != sqlstate::kCanceled) throw;
  const ExportRemains::Object& object = remains_.objects.front();
  if (!object.is_stored && !object.open.has_put && object.open.uploads.empty()) throw;
  throw Error(sqlstate::kOutcomeUnknown, "the export was canceled on its way to the store; {} may appear whole",
              location_.ToString());
}

}  // namespace varve::coordinator
