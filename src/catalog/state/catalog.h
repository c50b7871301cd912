#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/time.h"
#include "catalog/blobs.h"
#include "catalog/command.pb.h"
#include "catalog/ids.h"

namespace varve::catalog {

class Users;
struct State;

// What the log means: a deterministic state machine without I/O or clocks. Not thread-safe, but a copy shares the bulk
// of the data and is independent, so another thread can save it while the original moves on.
class Catalog {
 public:
  Catalog();
  Catalog(const Catalog& other);
  Catalog(Catalog&& other) noexcept;
  Catalog& operator=(Catalog other) noexcept;
  ~Catalog();

  // Saving and loading copy none of the bulk. Whoever stores the blobs must keep their order and notice damage.
  static Catalog Load(const Blobs& blobs);
  Blobs Save() const;

  // `slot` must be slot() + 1. One outcome for each command. It throws only if the log cannot be followed, and the
  // catalog is then of no further use: 0A000 for a command of a newer release, and 55000 as replay/expired_room.h says.
  std::vector<pb::Outcome> Apply(Slot slot, const pb::Batch& batch);

  // For a copy that starts a new database: closes all leases, and drops every derived file and each past
  // version that has no tag.
  void ForgetAllButPresent();
  // For a restore, whose log goes on after `slot`. From now on earlier versions without a tag are refused, even of a
  // table that has not changed since, and so are the times from this copy until that log's first timestamp.
  void BeginAtPresent(Slot slot);

  Slot slot() const;
  Version version() const;
  // Every later commit gets a later timestamp.
  Timestamp time() const;
  uint64_t rounds() const;
  // All zero until the first configure command.
  const pb::Settings& settings() const;
  std::shared_ptr<const Users> users() const;
  std::vector<pb::Warehouse> warehouses() const;
  // Grows with every change of the warehouses.
  uint64_t warehouse_revision() const;
  bool IsOpen(LeaseId lease) const;

  // Those of all tables at the newest version.
  std::vector<pb::DataFile> LiveFiles() const;
  // These are the files that a backup needs.
  std::vector<pb::DataFile> LiveAndTaggedFiles() const;

  // Whether a collect command has work to do.
  bool has_more_garbage() const;
  // Files to delete from the store and then to forget.
  std::vector<FileId> Condemned(size_t limit) const;
  // Whether an object found in the store may be deleted. Once true it stays true, so a lagging catalog is safe to ask.
  bool MaySweep(FileId file) const;

  const State& state() const { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

}  // namespace varve::catalog
