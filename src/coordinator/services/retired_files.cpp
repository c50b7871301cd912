#include "coordinator/services/retired_files.h"

#include "catalog/state/catalog.h"
#include "catalog/state/state.h"
#include "worker/protocol/handover.pb.h"
#include "worker/protocol/services.h"

namespace varve::coordinator {
namespace {

constexpr Duration kShortestLife = 1s;
// Listing the files takes at most one part in so many of the time.
constexpr int kLifeOverListing = 200;
// A list of more would take too much memory, so then no file counts as retired.
constexpr uint64_t kMostFiles = 200'000;

uint64_t CountFiles(const catalog::Catalog& catalog) {
  uint64_t count = 0;
  for (const catalog::TableHistory& history : catalog.state().tables.all() | std::views::values) {
    if (const auto table = history.At(catalog.version())) count += table->file_count();
  }
  return count;
}

}  // namespace

void RetiredFiles::Serve(net::Server& server) {
  server.ServeCalls(worker::kRetiredFilesService, std::bind_front(&RetiredFiles::Answer, this));
}

std::string RetiredFiles::Answer(const std::string& request) {
  worker::pb::FileIds asked;
  if (!asked.ParseFromString(request)) throw Error(sqlstate::kProtocolViolation, "malformed list of files");
  worker::pb::FileIds retired;
  const std::lock_guard lock(mutex_);
  if (Now() >= fresh_until_) Refresh();
  for (const catalog::FileId file : asked.ids()) {
    if (fates_.IsSettled(file) && !current_.contains(file)) retired.add_ids(file);
  }
  return retired.SerializeAsString();
}

void RetiredFiles::Refresh() {
  const Instant began = Now();
  const catalog::Catalog catalog = meta_.CopyCatalog();
  if (catalog.slot() == 0) throw Error(sqlstate::kUnavailable, "this coordinator has not read the catalog yet");
  if (catalog.slot() == slot_) return;
  fates_ = {};  // Until the list is complete, no file is settled.
  current_.clear();
  if (CountFiles(catalog) <= kMostFiles) {
    for (const catalog::pb::DataFile& file : catalog.LiveFiles()) current_.insert(file.id());
    for (const auto& set : catalog.state().derived->sets() | std::views::values) {
      for (const auto& part : set->parts | std::views::values) {
        for (const catalog::FileId file : catalog::ObjectsOf(part->stored)) current_.insert(file);
      }
    }
    fates_ = catalog.state().files;
  }
  slot_ = catalog.slot();
  fresh_until_ = Now() + std::max(kShortestLife, kLifeOverListing * (Now() - began));
}

}  // namespace varve::coordinator
