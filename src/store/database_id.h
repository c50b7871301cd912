#pragma once

#include <mutex>
#include <string>

#include "store/object_store.h"

namespace varve::store {

// A random name for the database in `store`, which the first caller draws. File IDs and log slots start over in every
// new database, so whatever a node keeps on its disk must be tied to this. Throws 57P03 if the store is unavailable.
std::string DatabaseId(ObjectStore& store);
bool HasDatabaseId(ObjectStore& store);

// Whether the store answers a read before this thread's CancelScope ends.
bool Answers(ObjectStore& store);

// The database that a process keeps data of. Thread-safe.
class CachedDatabase {
 public:
  // Gives the DatabaseId that the first call has found.
  std::string Adopt(ObjectStore& store);
  // Throws XX001 if the store no longer has the one that was adopted.
  void RequireIn(ObjectStore& store);

 private:
  std::mutex mutex_;
  std::string id_;
};

}  // namespace varve::store
