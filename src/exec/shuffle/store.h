#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "exec/shuffle/shuffle.pb.h"

namespace varve::exec {

struct ShuffleStoreOptions {
  std::filesystem::path dir;
  uint64_t memory_bytes = 0;
  std::optional<uint64_t> disk_bytes;  // By default half of the most that has been found free.
};

// The shuffled rows that a worker holds: in memory while they fit, otherwise on its disk, with checksums. Thread-safe.
class ShuffleStore {
 public:
  using OutputId = uint64_t;
  class Segment;
  // A segment has its share of the store's bounds for as long as it exists, which must not be longer than the store.
  using Output = std::vector<std::shared_ptr<const Segment>>;

  explicit ShuffleStore(ShuffleStoreOptions options);

  // Throws 53100 if the disk has no room either. Spares go to the disk, where they have half as much room of their own.
  std::shared_ptr<const Segment> Add(uint64_t query, pb::SegmentLayout layout, std::string data, bool is_spare = false);
  // Lets others read it until it is taken. Gives its ID and its stored and spilled bytes.
  pb::KeptOutput Publish(Output output);
  // Empty if it is not here.
  Output Take(OutputId id);
  bool Has(OutputId id) const;

  // A ReplyHeader and slices (slice.h), up to a bounded size. These two throw 57P03 if an output is missing or damaged.
  std::string Read(const pb::SliceRequest& request) const;
  pb::SegmentCopy Copy(const pb::SegmentRequest& request) const;

  static std::string DataOf(const Segment& segment);

  uint64_t memory_bytes() const;
  uint64_t disk_bytes() const;

 private:
  enum class Room { kMemory, kDisk, kSpares };

  Room Reserve(uint64_t query, uint64_t bytes, bool is_spare);
  void MeasureDisk();
  void Return(uint64_t query, uint64_t bytes, Room room);
  Output Find(OutputId id) const;
  OutputId NewId();

  const ShuffleStoreOptions options_;
  mutable std::mutex mutex_;
  OutputId last_id_;  // Starts at random, so that no other worker or earlier process has the same ones.
  uint64_t memory_bytes_ = 0;
  uint64_t disk_bytes_ = 0;
  uint64_t spare_bytes_ = 0;
  uint64_t disk_room_ = options_.disk_bytes.value_or(0);
  std::map<uint64_t, uint64_t> memory_of_query_;
  std::map<OutputId, Output> outputs_;  // Last, because its segments use the rest.
};

}  // namespace varve::exec
