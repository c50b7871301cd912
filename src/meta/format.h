#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "catalog/state/catalog.h"
#include "meta/ancestry.h"
#include "meta/meta.pb.h"

namespace varve::meta {

using catalog::Slot;

// Keys under one prefix sort as their numbers do.
inline constexpr std::string_view kSlotPrefix = "meta/log/";
// A small object that says that a slot exists, or the loss of the newest would go unnoticed. These sort before the
// slots, so that a copy of a running store has no seal without its slot.
inline constexpr std::string_view kSealPrefix = "meta/acknowledged/";
inline constexpr std::string_view kMarkerPrefix = "meta/truncated/";
inline constexpr std::string_view kCheckpointPrefix = "meta/checkpoints/";
inline constexpr std::string_view kPartPrefix = "meta/parts/";
// The notice that ends the term of that number.
inline constexpr std::string_view kTakeOverPrefix = "meta/take-overs/";
// The mark of an address that a take-over has taken from a replica, which may start again.
inline constexpr std::string_view kTakenAddressPrefix = "meta/taken-addresses/";
inline constexpr std::string_view kWitnessPrefix = "meta/replicas/";
inline constexpr const char* kReserveKey = "meta/reserve";
inline constexpr const char* kIdleTimeKey = "meta/idle-time";
// A backup or a restore writes this first. It names where the copy comes from.
inline constexpr const char* kCopySourceKey = "copied-from";

std::string WitnessPrefixOf(size_t replica);
// Of the processes that ran in one folder.
std::string WitnessPrefixOf(size_t replica, std::string_view folder_id);
std::string TakenAddressKey(std::span<const std::string> replicas, size_t index);
std::string PartKey(Slot slot, uint64_t writer, size_t part);
std::string NumberedKey(std::string_view prefix, uint64_t number);
// 0 for a key that NumberedKey did not make.
uint64_t KeyNumber(std::string_view prefix, std::string_view key);

// The time in which one set of replicas has the store.
struct Term {
  // The replicas of 0.2.0 look for any notice past their last slot, so they find one with this number.
  static constexpr Slot kOfEarlierRelease = UINT64_MAX;

  std::vector<std::string> replicas;  // None in a new or restored database.
  Slot number = kOfEarlierRelease;    // That of the slot which began it.
  Duration read_lease{};
  Duration longest_read_lease{};  // A replica that is cut off may not have heard of a shorter one.

  bool IsUpgradedBy(const std::vector<std::string>& next) const {
    return number == kOfEarlierRelease && replicas == next;
  }
};

using ClockOrigins = google::protobuf::RepeatedPtrField<pb::ClockOrigin>;

// Everything that the log up to catalog.slot() means.
struct Checkpoint {
  uint64_t slot_hash = 0;
  Term term;
  catalog::Catalog catalog;
  Ancestry ancestry;
  ClockOrigins clock_origins;
};

// For a node that has read a slot which is not in the store's history.
Error HistoryIsGone(Slot slot);

// For EncodeSlot.
std::string EncodeCommands(std::span<const pb::Submission* const> submissions);

// Each object is a format version byte, a checksum of the rest, and its content. Decoding throws XX001 for
// damaged bytes and 0A000 for a newer format.
std::string EncodeSlot(const pb::Slot& slot, std::string_view more_commands = {});
std::shared_ptr<const pb::Slot> DecodeSlot(std::string_view bytes);
pb::SlotLink DecodeSlotLink(std::string_view bytes);
std::string EncodeManifest(const pb::Manifest& manifest);
pb::Manifest DecodeManifest(std::string_view bytes);
std::string EncodePart(std::span<const catalog::Blob> blobs);
pb::Part DecodePart(std::string_view bytes);
std::string EncodeIdleTime(const pb::IdleTime& time);
pb::IdleTime DecodeIdleTime(std::string_view bytes);
std::string EncodeMarker();
// It has the hash, since another history can have a slot of the same number.
std::string EncodeSeal(uint64_t slot_hash);

// Calls `decode`, and adds the object's key to its errors.
auto Decoding(std::string_view key, const auto& decode) try { return decode(); } catch (const Error& error) {
  throw error.Reworded("{}: {}", key, error.what());
}

}  // namespace varve::meta
