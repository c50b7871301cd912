#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/ids.h"
#include "catalog/write.pb.h"

// A mask is an immutable object that lists all deleted positions of one data file. A table has a masked file as an
// entry of its own, under the mask's ID.
//
// So an entry's ID names its live rows for ever, and keys whatever is computed from them. Bytes are named by DataId:
// placement, the cache and footers. Statistics, positions and the birth version are the data file's.
namespace varve::catalog {

inline FileId DataId(const pb::DataFile& entry) { return entry.has_mask() ? entry.mask().data_id() : entry.id(); }
// With the deleted ones.
inline uint64_t StoredRows(const pb::DataFile& entry) { return entry.row_count() + entry.mask().dead_rows(); }

// The entry for all rows of its data file.
pb::DataFile Unmasked(pb::DataFile entry);
// Its mask, as a file that has only a footer.
pb::DataFile MaskObject(const pb::DataFile& entry);
// The entry for the same data file under the mask with that ID and content.
pb::DataFile WithMask(pb::DataFile entry, FileId id, std::string_view mask, uint64_t dead_rows);

// The positions ascend.
std::string EncodeMask(std::span<const uint32_t> positions);
// Throws XX001 unless `mask` is the entry's.
std::vector<uint32_t> DecodeMask(const pb::DataFile& entry, std::string_view mask);

}  // namespace varve::catalog
