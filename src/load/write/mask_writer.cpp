#include "load/write/mask_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/files/masked_file.h"
#include "load/write/file_writer.h"

namespace varve::load {
namespace {

constexpr size_t kMostAtOnce = 64;
constexpr uint64_t kMostBytesAtOnce = 32 << 20;

}  // namespace

MaskWriter::MaskWriter(WriteResources& resources, std::filesystem::path scratch_dir)
    : resources_(resources),
      scratch_dir_(std::move(scratch_dir)),
      tasks_(resources.uploaders, kMostAtOnce, kMostBytesAtOnce) {}

void MaskWriter::Add(catalog::pb::DataFile entry, std::vector<uint32_t> positions, catalog::FileId id, Done done) {
  while (tasks_.full()) FinishOldest();
  const uint64_t bytes = (entry.mask().dead_rows() + positions.size()) * sizeof(uint32_t);
  waiting_.push_back(std::move(done));
  tasks_.Submit(bytes, [this, id, entry = std::move(entry), positions = std::move(positions)]() mutable {
    return Write(entry, std::move(positions), id);
  });
}

void MaskWriter::Finish() {
  while (!tasks_.empty()) FinishOldest();
}

std::vector<uint32_t> MaskWriter::Read(const catalog::pb::DataFile& entry) const {
  return catalog::DecodeMask(entry,
                             resources_.store->GetRange(catalog::DataKey(entry.id()), {0, entry.mask().bytes()}));
}

void MaskWriter::FinishOldest() {
  waiting_.front()(tasks_.TakeOldest());
  waiting_.pop_front();
}

catalog::pb::NewFile MaskWriter::Write(const catalog::pb::DataFile& entry, std::vector<uint32_t> positions,
                                       catalog::FileId id) const {
  if (entry.has_mask()) {
    const auto earlier = positions.insert_range(positions.end(), Read(entry));
    std::ranges::inplace_merge(positions, earlier);
  }
  if (std::ranges::adjacent_find(positions) != positions.end()) {
    throw Error(sqlstate::kInternal, "internal error: a change names a row that was deleted already");
  }
  const std::string mask = catalog::EncodeMask(positions);
  catalog::pb::NewFile masked;
  *masked.mutable_file() = catalog::WithMask(entry, id, mask, positions.size());
  Show(masked.file(), mask);
  resources_.store->Put(catalog::DataKey(id), mask);
  return masked;
}

// So that the first query after the commit need not wait for the store.
void MaskWriter::Show(const catalog::pb::DataFile& entry, std::string_view mask) const try {
  if (!resources_.on_file) return;
  const std::filesystem::path path = scratch_dir_ / fmt::format("mask-{}", entry.id());
  File content(path, O_RDWR | O_CREAT | O_TRUNC);
  std::filesystem::remove(path);
  content.Write(mask);
  resources_.on_file({entry, std::move(content), {{0, mask.size()}}});
} catch (const std::exception& error) {
  spdlog::warn("cannot warm the owners of mask {}: {}", entry.id(), error.what());
}

}  // namespace varve::load
