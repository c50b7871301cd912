#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "coordinator/services/copy_locations.h"
#include "coordinator/services/export_sweeper.h"
#include "load/support/ordered_tasks.h"

namespace varve::coordinator {

// Where one export goes: a new object, or an empty folder, whose key ends in a slash. For one thread.
class ExportTarget {
 public:
  // Throws 42501 outside the allowed folders, and 58P02 if something is there already. `ending` is that of the parts.
  ExportTarget(const CopyLocations& locations, ExportSweeper& sweeper, std::string_view location, std::string ending);
  // Deletes what an unfinished export has stored, or leaves that to the sweeper.
  ~ExportTarget();

  bool is_folder() const { return location_.key.empty() || location_.key.ends_with('/'); }
  std::string url() const { return location_.ToString(); }
  // Uploads the next part while the caller goes on, and then removes it.
  void Add(const std::filesystem::path& file, std::string_view subfolder = "");
  // The same, for any file of a folder.
  void AddAs(const std::string& name, const std::filesystem::path& file);
  void AwaitUploads();
  // `scratch_dir` is for the marker.
  void Finish(const std::filesystem::path& scratch_dir);

 private:
  void Claim();

  static constexpr size_t kUploadsAtOnce = 4;

  const Location location_;
  const std::string ending_;
  const std::shared_ptr<store::ObjectStore> bucket_;
  ExportSweeper& sweeper_;
  ExportRemains remains_;
  bool is_finished_ = false;
  ThreadPool threads_ = ThreadPool::ForTransfers(kUploadsAtOnce);
  std::optional<load::OrderedTasks<void>> uploads_{std::in_place, threads_, kUploadsAtOnce, UINT64_MAX};
};

}  // namespace varve::coordinator
