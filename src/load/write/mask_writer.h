#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <vector>

#include "catalog/ids.h"
#include "catalog/write.pb.h"
#include "load/support/ordered_tasks.h"

namespace varve::load {

struct WriteResources;

// Puts masks in the store, many at a time. For one thread.
class MaskWriter {
 public:
  using Done = std::function<void(catalog::pb::NewFile)>;

  MaskWriter(WriteResources& resources, std::filesystem::path scratch_dir);

  // The new mask has the entry's deleted positions and these, which ascend and are live. `done` gets the entry under
  // it, on this thread, by the end of Finish.
  void Add(catalog::pb::DataFile entry, std::vector<uint32_t> positions, catalog::FileId id, Done done);
  void Finish();
  // The deleted positions of a masked entry.
  std::vector<uint32_t> Read(const catalog::pb::DataFile& entry) const;

 private:
  catalog::pb::NewFile Write(const catalog::pb::DataFile& entry, std::vector<uint32_t> positions,
                             catalog::FileId id) const;
  void Show(const catalog::pb::DataFile& entry, std::string_view mask) const;
  void FinishOldest();

  WriteResources& resources_;
  const std::filesystem::path scratch_dir_;
  std::deque<Done> waiting_;
  OrderedTasks<catalog::pb::NewFile> tasks_;
};

}  // namespace varve::load
