#pragma once

#include <functional>
#include <set>
#include <span>

#include "base/time.h"
#include "coordinator/choice/sample.h"
#include "coordinator/upkeep/sample.pb.h"
#include "meta/client.h"
#include "store/object_store.h"

namespace varve::coordinator {

// Keeps each table's latest samples in one object, so that they outlast coordinators, and all choose from the same.
// Samples only guide choices: a race between two writers loses a few, and damage loses them all. Calls block on the
// store.
class SamplePool {
 public:
  static constexpr int kKeptSamples = 6000;

  struct Addition {
    std::span<const Sample> samples;
    Duration waited{};  // For sampled queries.
    bool is_of_owner = false;
    uint64_t total_at_rest = 0;
  };

  SamplePool(store::ObjectStore& store, const meta::Client& meta) : store_(store), meta_(meta) {}

  // Gives the whole pool. A full store gets nothing, or DROP would find no room.
  pb::PooledSamples Add(catalog::TableId table, const Addition& addition) const;
  // When a sample was last added, or else when this was first asked.
  Timestamp LastRead(catalog::TableId table) const;
  // It calls `live_tables` after listing, so a new table's samples are safe. Gives the tables that have samples.
  std::set<catalog::TableId> KeepOnly(const std::function<std::set<catalog::TableId>()>& live_tables) const;

 private:
  pb::PooledSamples Read(catalog::TableId table) const;

  store::ObjectStore& store_;
  const meta::Client& meta_;
};

// Whether enough samples for a choice have come since the pool had that total.
bool HasNewsSince(const pb::PooledSamples& pooled, uint64_t total);
// Whether it is so new that it will soon have many times its samples.
bool IsYoung(const pb::PooledSamples& pooled);
std::vector<Sample> SamplesIn(const pb::PooledSamples& pooled);

}  // namespace varve::coordinator
