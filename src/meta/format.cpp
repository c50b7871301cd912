#include "meta/format.h"

#include <zstd.h>

#include <bit>
#include <charconv>

#include "base/error.h"
#include "base/hash.h"

namespace varve::meta {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kHeaderBytes = 1 + sizeof(uint64_t);
constexpr int kCompressionLevel = 1;

std::string Header(std::string_view payload) {
  static_assert(std::endian::native == std::endian::little);
  const auto checksum = std::bit_cast<std::array<char, sizeof(uint64_t)>>(HashBytes(payload));
  return static_cast<char>(kFormatVersion) + std::string(checksum.begin(), checksum.end());
}

std::string Seal(std::string payload) {
  payload.insert(0, Header(payload));
  return payload;
}

Error Damaged(std::string_view what) { return Error(sqlstate::kCorrupt, "a metadata {} is damaged", what); }

std::string_view Unseal(std::string_view bytes, std::string_view what) {
  if (!bytes.empty() && static_cast<uint8_t>(bytes[0]) > kFormatVersion) {
    throw Error(sqlstate::kNotSupported, "a metadata {} has format {}, but this release reads only up to {}", what,
                static_cast<uint8_t>(bytes[0]), kFormatVersion);
  }
  const std::string_view payload = bytes.substr(std::min(bytes.size(), kHeaderBytes));
  if (!bytes.starts_with(Header(payload))) throw Damaged(what);
  return payload;
}

std::string Compress(std::string_view bytes) {
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), kCompressionLevel);
  VARVE_CHECK(!ZSTD_isError(size));
  frame.resize(size);
  return frame;
}

// The frame has passed the object's checksum.
std::string Decompress(std::string_view frame) {
  std::string bytes(ZSTD_getFrameContentSize(frame.data(), frame.size()), '\0');
  VARVE_CHECK(ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) == bytes.size());
  return bytes;
}

}  // namespace

std::string NumberedKey(std::string_view prefix, uint64_t number) { return fmt::format("{}{:020}", prefix, number); }

uint64_t KeyNumber(std::string_view prefix, std::string_view key) {
  const std::string_view digits = key.substr(std::min(key.size(), prefix.size()));
  uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  return NumberedKey(prefix, number) == key ? number : 0;
}

std::string EncodeSlot(const pb::Slot& slot) { return Seal(slot.SerializeAsString()); }

pb::Slot DecodeSlot(std::string_view bytes) {
  pb::Slot slot;
  if (!slot.ParseFromString(Unseal(bytes, "log slot"))) throw Damaged("log slot");
  return slot;
}

// The catalog stays outside the protobuf message, which could hold no more than 2 GB.
std::string EncodeCheckpoint(const Checkpoint& checkpoint) {
  pb::CheckpointTrailer trailer;
  trailer.set_slot_hash(checkpoint.slot_hash);
  trailer.mutable_replicas()->Assign(checkpoint.replicas.begin(), checkpoint.replicas.end());
  return Seal(Compress(checkpoint.catalog.Save()) + trailer.SerializeAsString());
}

Checkpoint DecodeCheckpoint(std::string_view bytes) {
  const std::string_view payload = Unseal(bytes, "checkpoint");
  const size_t frame_bytes = ZSTD_findFrameCompressedSize(payload.data(), payload.size());
  pb::CheckpointTrailer trailer;
  if (ZSTD_isError(frame_bytes) || !trailer.ParseFromString(payload.substr(frame_bytes))) throw Damaged("checkpoint");
  return {.slot_hash = trailer.slot_hash(),
          .replicas = {trailer.replicas().begin(), trailer.replicas().end()},
          .catalog = catalog::Catalog::Load(Decompress(payload.substr(0, frame_bytes)))};
}

std::string EncodeMarker() { return Seal(""); }

}  // namespace varve::meta
