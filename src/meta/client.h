#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/cancel.h"
#include "catalog/checkpoint.pb.h"
#include "catalog/snapshot.h"
#include "catalog/state/pin_registry.h"
#include "meta/committed.h"
#include "meta/standing.h"
#include "net/address.h"
#include "store/object_store.h"

namespace varve::meta {

// A backup holds its lease under this name. Every other lease has the name of a coordinator.
inline constexpr const char* kBackupHolder = "backup";

struct ClientOptions {
  std::string name;
  std::vector<net::Address> replicas;
  std::string secret;
  // If set, hears of most files that collection deletes. It must be quick.
  std::function<void(std::span<const catalog::FileId>)> on_deleted;
};

using catalog::PinInfo;
using catalog::PinScope;

// Names the files of one write. When it is destroyed, those that no commit named are given up and swept, which is
// safe also when the commit's outcome is unknown.
class Upload {
 public:
  virtual ~Upload() = default;
  // Thread-safe. Waits for a lease, and throws 57P03 if none can be opened.
  virtual catalog::FileId NewFileId() = 0;
};

// A coordinator's view of the metadata service: it follows the log, holds a lease and pins snapshots.
// Thread-safe. Calls block for a bounded time, or until canceled. Snapshots and uploads must not outlive it.
class Client {
 public:
  Client(ClientOptions options, std::shared_ptr<store::ObjectStore> store);
  ~Client();

  // A snapshot that includes every write acknowledged before the call. What it gives is safe from collection until it
  // is released. Throws 57P03 without a majority.
  std::shared_ptr<catalog::Snapshot> Pin(std::string holder, PinScope scope, const Cancellation& cancel);

  // The same, also while the store takes no writes. Then there is no lease, and what it gives is not safe until there
  // is.
  std::shared_ptr<catalog::Snapshot> PinEvenUnleased(std::string holder, PinScope scope, const Cancellation& cancel);

  // Does not block. Derived files hold at every version, so any state of their registry will do.
  std::shared_ptr<const catalog::DerivedFiles> PinDerived();

  // Throws 40003 if the write may yet commit; after any other error it never will.
  Committed Commit(const catalog::pb::Write& write, const Cancellation& cancel);

  std::unique_ptr<Upload> BeginUpload();

  // Whether a majority of the replicas has been silent or away for a while, in which case another coordinator may do
  // better.
  bool IsCutOff() const;
  // Whether it is reading the catalog from the store, or finding out whether a replica has the same store.
  bool IsBusyWithStore() const;

  // If so, the room that is left is the log's alone.
  bool IsStoreFull() const;

  // Throws why it has stopped following the log, if it has.
  void ThrowIfFailed() const;
  Standing standing() const;
  // These are the open leases and the last one's number, as far as this process has applied the log.
  catalog::pb::SavedLeases Leases() const;

  // As far as this process has applied the log, which a majority has.
  catalog::Catalog CopyCatalog() const;

  // One entry for each version that a live snapshot has pinned.
  std::vector<PinInfo> Pins() const;

 private:
  struct State;
  class LeasedUpload;
  std::unique_ptr<State> state_;
};

}  // namespace varve::meta
