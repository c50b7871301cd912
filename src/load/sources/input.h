#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "pgtypes/copy_format.h"

namespace varve::load {

// A user's file, already on the local disk.
struct InputFile {
  std::filesystem::path path;
  std::string name;  // As the user knows it. Its ending tells the format, and its folders may give columns.
};

// Work on the first files of a load, begun while the rest arrive.
class HeadStart {
 public:
  virtual ~HeadStart() = default;
  // All the files that are whole so far. They must outlive this.
  virtual void Offer(std::span<const InputFile> files) = 0;
};

class Rejects;
namespace iceberg {
struct Share;
}

// How to read all the files of one load.
struct InputOptions {
  pgtypes::CopyFormat format;
  std::vector<std::string> columns;  // Those that the fields fill, in order. By default a header says, or else all.
  std::string time_zone;             // Of times that name none; UTC if empty.
  bool is_share = false;             // The load has other files too.
  std::shared_ptr<HeadStart> head_start;          // From Loader::StartEarly, for these files.
  Rejects* rejects = nullptr;                     // If set, it takes the rows that cannot be loaded.
  std::shared_ptr<const iceberg::Share> iceberg;  // If the files are data files of an Iceberg table.
};

// Takes what the user should know of a load that succeeds.
using Notify = std::function<void(std::string notice)>;

}  // namespace varve::load
