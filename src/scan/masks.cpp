#include "scan/masks.h"

#include <array>

#include "catalog/files/masked_file.h"
#include "scan/file_bytes.h"

namespace varve::scan {

Positions::Positions(std::vector<uint32_t> ascending)
    : all_(std::move(ascending)), blocks_(all_.empty() ? 0 : all_.back() / kBlockRows + 1) {
  for (const uint32_t position : all_) blocks_[position / kBlockRows] = true;
}

std::span<const uint32_t> Positions::Within(uint64_t first, uint64_t count) const {
  return {std::ranges::lower_bound(all_, first), std::ranges::lower_bound(all_, first + count)};
}

bool LiveRows::MayBeWithin(uint64_t first, uint64_t count) const {
  const std::span<const uint32_t> gone = dead ? dead->Within(first, count) : std::span<const uint32_t>();
  return only ? !std::ranges::includes(gone, only->Within(first, count)) : gone.size() < count;
}

columns::Unit Unmasked(columns::Unit unit) {
  unit.file = catalog::Unmasked(std::move(unit.file));
  return unit;
}

PositionsPtr Masks::Get(const catalog::pb::DataFile& entry, const std::shared_ptr<cache::ReadContext>& reads) {
  if (!entry.has_mask()) return nullptr;
  if (PositionsPtr known = decoded_.Find(entry.id())) return known;
  const memory::WorkingFor shared(memory::kNobody);
  const cache::Found stored = FileBytes(chunks_, catalog::MaskObject(entry), reads).ReadFooter();
  auto positions = std::make_shared<const Positions>(catalog::DecodeMask(entry, stored.bytes));
  decoded_.Insert(entry.id(), positions, positions->bytes());
  return positions;
}

LiveRows Masks::LiveRowsOf(const catalog::pb::DataFile& entry, const std::shared_ptr<cache::ReadContext>& reads) {
  VARVE_CHECK(!entry.has_except() || entry.except().has_mask());
  return {Get(entry, reads), Get(entry.except(), reads)};
}

void Masks::Prefetch(const catalog::pb::DataFile& entry, const std::shared_ptr<cache::ReadContext>& reads) {
  if (entry.has_except()) Prefetch(entry.except(), reads);
  if (!entry.has_mask() || decoded_.Find(entry.id())) return;
  chunks_.FetchNow(std::array{cache::ChunkId{entry.id(), {0, entry.mask().bytes()}}}, reads);
}

}  // namespace varve::scan
