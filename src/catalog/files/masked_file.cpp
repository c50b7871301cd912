#include "catalog/files/masked_file.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <utility>

#include "catalog/files/file_checksums.h"

namespace varve::catalog {
namespace {

// It is followed by a varint for each position: the number of live rows since the one before.
constexpr std::string_view kMaskMagic = "VMK1";

}  // namespace

pb::DataFile Unmasked(pb::DataFile entry) {
  entry.set_id(DataId(entry));
  entry.set_row_count(StoredRows(entry));
  entry.clear_mask();
  entry.clear_except();
  return entry;
}

pb::DataFile MaskObject(const pb::DataFile& entry) {
  pb::DataFile object;
  object.set_id(entry.id());
  object.set_bytes(entry.mask().bytes());
  object.set_footer_bytes(entry.mask().bytes());
  object.set_footer_checksum(entry.mask().checksum());
  return object;
}

pb::DataFile WithMask(pb::DataFile entry, FileId id, std::string_view mask, uint64_t dead_rows) {
  entry = Unmasked(std::move(entry));
  pb::DataFile::Mask& described = *entry.mutable_mask();
  described.set_data_id(entry.id());
  described.set_dead_rows(dead_rows);
  described.set_bytes(mask.size());
  described.set_checksum(ChecksumOf(mask));
  entry.set_id(id);
  entry.set_row_count(entry.row_count() - dead_rows);
  return entry;
}

std::string EncodeMask(std::span<const uint32_t> positions) {
  std::string mask(kMaskMagic);
  {
    google::protobuf::io::StringOutputStream stream(&mask);
    google::protobuf::io::CodedOutputStream out(&stream);
    for (uint32_t next = 0; const uint32_t position : positions) {
      out.WriteVarint32(position - std::exchange(next, position + 1));
    }
  }
  return mask;
}

std::vector<uint32_t> DecodeMask(const pb::DataFile& entry, std::string_view mask) {
  if (!Matches(mask, entry.mask().checksum()) || !mask.starts_with(kMaskMagic)) {
    throw Damaged(entry, "it does not match its checksum");
  }
  mask.remove_prefix(kMaskMagic.size());
  google::protobuf::io::CodedInputStream in(reinterpret_cast<const uint8_t*>(mask.data()),
                                            static_cast<int>(mask.size()));
  std::vector<uint32_t> positions(entry.mask().dead_rows());
  uint64_t next = 0;
  for (uint32_t& position : positions) {
    uint32_t gap = 0;
    if (!in.ReadVarint32(&gap) || next + gap >= StoredRows(entry))
      throw Damaged(entry, "it does not fit its data file");
    position = next + gap;
    next = position + 1;
  }
  return positions;
}

}  // namespace varve::catalog
