#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/cancel.h"
#include "meta/client.h"
#include "placement/directory_client.h"

namespace varve::coordinator {

// A session's temporary tables are ordinary ones in a schema of its own, whose name tells the coordinator's process.
// This gives out the names, and drops the schemas that no session has any more.
class TemporarySchemas {
 public:
  // In use while a copy lives.
  using Name = std::shared_ptr<const std::string>;

  // Call it before the others.
  void set_incarnation(uint64_t incarnation) { incarnation_ = incarnation; }

  // Thread-safe.
  Name NewName();
  // For one thread.
  void DropAbandoned(meta::Client& meta, const placement::Roster& roster, const Cancellation& cancel);
  // What DropAbandoned commits, given all objects. Free of I/O.
  std::vector<catalog::pb::Operation> Sweep(const std::vector<catalog::TableDefinition>& objects,
                                            const placement::Roster& roster, Instant now);

 private:
  // How long a coordinator has been missed is kept in the comment of one of its schemas, so that restarts do not set
  // it back. It is added up from spans that one process measured, so that no two clocks are compared.
  struct Absence {
    Duration recorded{};
    Instant since;     // When this process first saw that record.
    Duration noted{};  // What it last tried to record since. A full store may have refused that.
  };

  bool IsUnused(const std::string& own_schema);

  uint64_t incarnation_ = 0;
  std::mutex mutex_;
  uint64_t last_number_ = 0;
  std::map<std::string, std::weak_ptr<const std::string>> own_;
  std::map<std::string, Absence> absences_;  // By the prefix of a coordinator that is not listed.
};

}  // namespace varve::coordinator
