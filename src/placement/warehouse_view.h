#pragma once

#include <span>
#include <string>
#include <vector>

#include "placement/directory_client.h"
#include "placement/rendezvous.h"

namespace varve::placement {

// Some workers, and how files are placed on them.
class WorkerSet {
 public:
  void Add(const pb::Member& worker);
  bool Has(const std::string& name) const;
  WorkerSet Without(const std::string& name) const;
  // Null if there is no worker.
  const pb::Member* OwnerOf(catalog::FileId file) const;

  std::span<const pb::Member> members() const { return members_; }
  std::span<const WorkerSeed> seeds() const { return seeds_; }

 private:
  std::vector<pb::Member> members_;
  std::vector<WorkerSeed> seeds_;
};

// One warehouse in a roster, perhaps in the middle of a resize.
struct WarehouseView {
  static WarehouseView Of(const Roster& roster, const std::string& warehouse);

  WorkerSet serving;  // Ready or draining: the owners before the resize.
  WorkerSet staying;  // Ready or warming: the owners after it.
  size_t listed = 0;
  size_t wanted = 0;  // The warehouse's size.

  size_t draining() const { return listed - staying.members().size(); }
};

// The addresses of the workers other than `self` that may have cached what `self` lacks of a file, likeliest first.
// `predecessors` were serving when `self` joined, and are listed oldest first.
std::vector<std::string> OtherHolders(catalog::FileId file, const std::string& self, const WarehouseView& view,
                                      const WorkerSet& predecessors);

}  // namespace varve::placement
