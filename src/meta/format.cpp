#include "meta/format.h"

#include <fmt/ranges.h>
#include <zstd.h>

#include <bit>
#include <charconv>

#include "base/error.h"
#include "base/hash.h"
#include "catalog/stored_messages.h"

namespace varve::meta {
namespace {

// Raise it once in each release that stores a new field or rule. Earlier formats differ only in lacking some, so an
// absent field must mean what those releases did.
constexpr uint8_t kFormatVersion = 6;
// Seals and markers are compared by their bytes, and have not changed.
constexpr uint8_t kFormatOfSeals = 2;
constexpr size_t kHeaderBytes = 1 + sizeof(uint64_t);
constexpr int kCompressionLevel = 1;
// A block of zstd takes at least 4 bytes, and gives at most 128 KiB.
constexpr uint64_t kBestCompression = 32 << 10;

std::string Header(std::string_view payload, uint8_t format = kFormatVersion) {
  static_assert(std::endian::native == std::endian::little);
  const auto checksum = std::bit_cast<std::array<char, sizeof(uint64_t)>>(HashBytes(payload));
  return static_cast<char>(format) + std::string(checksum.begin(), checksum.end());
}

std::string Seal(std::string payload, uint8_t format = kFormatVersion) {
  payload.insert(0, Header(payload, format));
  return payload;
}

Error Damaged(std::string_view what) { return Error(sqlstate::kCorrupt, "a metadata {} is damaged", what); }

std::string_view Unseal(std::string_view bytes, std::string_view what) {
  if (!bytes.empty() && static_cast<uint8_t>(bytes[0]) > kFormatVersion) {
    throw Error(sqlstate::kNotSupported, "a metadata {} has format {}, but this release reads only up to {}", what,
                static_cast<uint8_t>(bytes[0]), kFormatVersion);
  }
  const std::string_view payload = bytes.substr(std::min(bytes.size(), kHeaderBytes));
  if (bytes.empty() || bytes[0] == 0 || !bytes.starts_with(Header(payload, bytes[0]))) throw Damaged(what);
  return payload;
}

std::string Compress(std::string_view bytes) {
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), kCompressionLevel);
  VARVE_CHECK(!ZSTD_isError(size));
  frame.resize(size);
  return frame;
}

std::string Decompress(std::string_view frame) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > INT32_MAX || size > frame.size() * kBestCompression) throw Damaged("checkpoint");
  std::string bytes(size, '\0');
  if (ZSTD_decompress(bytes.data(), size, frame.data(), frame.size()) != size) throw Damaged("checkpoint");
  return bytes;
}

template <typename Message>
Message Parse(std::string_view payload, std::string_view what) {
  Message message;
  if (!message.ParseFromString(payload)) throw Damaged(what);
  return message;
}

}  // namespace

Error HistoryIsGone(Slot slot) {
  return {sqlstate::kCorrupt, "the store no longer has the slot {} that this node has read", slot};
}

std::string WitnessPrefixOf(size_t replica) { return fmt::format("{}{}-", kWitnessPrefix, replica); }

std::string WitnessPrefixOf(size_t replica, std::string_view folder_id) {
  return fmt::format("{}{}_", WitnessPrefixOf(replica), folder_id);
}

std::string TakenAddressKey(std::span<const std::string> replicas, size_t index) {
  return fmt::format("{}{:016x}-{}", kTakenAddressPrefix, HashBytes(fmt::to_string(fmt::join(replicas, ","))), index);
}

std::string PartKey(Slot slot, uint64_t writer, size_t part) {
  return fmt::format("{}-{:016x}-{}", NumberedKey(kPartPrefix, slot), writer, part);
}

std::string NumberedKey(std::string_view prefix, uint64_t number) { return fmt::format("{}{:020}", prefix, number); }

uint64_t KeyNumber(std::string_view prefix, std::string_view key) {
  const std::string_view digits = key.substr(std::min(key.size(), prefix.size()));
  uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number);
  return NumberedKey(prefix, number) == key ? number : 0;
}

std::string EncodeCommands(std::span<const pb::Submission* const> submissions) {
  pb::SlotCommands commands;
  for (const pb::Submission* submission : submissions) {
    commands.add_command_ids(submission->id());
    commands.mutable_batch()->add_commands(submission->command());
  }
  return catalog::Serialized(commands);
}

std::string EncodeSlot(const pb::Slot& slot, std::string_view more_commands) {
  return Seal(catalog::Serialized(slot).append(more_commands));
}

std::shared_ptr<const pb::Slot> DecodeSlot(std::string_view bytes) {
  const auto arena = std::make_shared<google::protobuf::Arena>();
  auto* slot = google::protobuf::Arena::Create<pb::Slot>(arena.get());
  if (!slot->ParseFromString(Unseal(bytes, "log slot"))) throw Damaged("log slot");
  return {arena, slot};
}

pb::SlotLink DecodeSlotLink(std::string_view bytes) {
  auto link = Parse<pb::SlotLink>(Unseal(bytes, "log slot"), "log slot");
  if (bytes[0] == 1) link.clear_proposer_seed();  // The checkpoints of that format list no proposers.
  return link;
}

std::string EncodeManifest(const pb::Manifest& manifest) { return Seal(catalog::Serialized(manifest)); }

pb::Manifest DecodeManifest(std::string_view bytes) {
  auto manifest = Parse<pb::Manifest>(Unseal(bytes, "checkpoint"), "checkpoint");
  catalog::RequireKnownFields(manifest);
  return manifest;
}

std::string EncodePart(std::span<const catalog::Blob> blobs) {
  pb::Part part;
  for (const catalog::Blob& blob : blobs) part.add_blobs(*blob);
  return Seal(Compress(catalog::Serialized(part)));
}

pb::Part DecodePart(std::string_view bytes) {
  return Parse<pb::Part>(Decompress(Unseal(bytes, "checkpoint")), "checkpoint");
}

std::string EncodeIdleTime(const pb::IdleTime& time) { return Seal(catalog::Serialized(time)); }

pb::IdleTime DecodeIdleTime(std::string_view bytes) { return Parse<pb::IdleTime>(Unseal(bytes, "note"), "note"); }

std::string EncodeMarker() { return Seal("", kFormatOfSeals); }

std::string EncodeSeal(uint64_t slot_hash) { return Seal(fmt::format("{:016x}", slot_hash), kFormatOfSeals); }

}  // namespace varve::meta
